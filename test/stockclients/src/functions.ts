// The functions of the reserved addresses, as a user would copy them from the manual.
import type { Hex } from "viem";
import { privateKey } from "./environment.js";

export const authorityAddress = "0x5a5a000000000000000000000000000000000001";
export const holdsAddress = "0x5a5a000000000000000000000000000000000002";

export const signatures = [
  "function freeze(address account)",
  "function unfreeze(address account)",
  "function isFrozen(address account) view returns (bool)",
  "function moveFrozenFunds(address from, address to, address asset)",
  "function createAsset(string name, string symbol, uint8 decimals, address issuer)",
  "event AssetCreated(address indexed asset, string symbol)",
  "function mint(address to, uint256 amount)",
  "function burn(uint256 amount)",
  "function authorize(bytes32 id, address payee, address asset, uint256 amount, uint64 expiresAt)",
  "function capture(address payer, bytes32 id, uint256 amount)",
  "function release(address payer, bytes32 id)",
  "function getHold(address payer, bytes32 id) view returns (address payee, address asset, uint256 amount, uint64 expiresAt)",
  "event HoldExpired(address indexed payer, bytes32 indexed id, address indexed payee, uint256 amount)",
] as const;

export const [authorityKey, ...unusedKeys] = privateKey.split(",") as [Hex, ...Hex[]];

/** Returns the key of a funded wallet that nothing else uses. */
export const takeKey = (): Hex => unusedKeys.pop()!;

export const getUnixTime = (): number => Math.floor(Date.now() / 1000);

/** Runs all cases at once, and exits with status 1 if one fails. */
export async function runCases(cases: Record<string, () => Promise<void>>): Promise<never> {
  let status = 0;
  await Promise.all(Object.entries(cases).map(([name, run]) => run().catch((error) => {
    console.error(`${name}: ${String(error?.stack ?? error).slice(0, 3000)}`);
    status = 1;
  })));
  process.exit(status);
}
