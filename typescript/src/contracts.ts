// The addresses and the functions that the chain runs natively. docs/payment-types.md has their rules.
import { parseAbi } from "viem";

export const nonceAddress = "0x4e4F4E4345000000000000000000000000000000";
export const authorityAddress = "0x5a5a000000000000000000000000000000000001";
export const holdsAddress = "0x5a5a000000000000000000000000000000000002";

export const nonceAbi = parseAbi(["function getNonce(address account, uint256 nonceKey) view returns (uint64)"]);
