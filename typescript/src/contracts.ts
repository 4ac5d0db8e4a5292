// The addresses and the functions that the chain runs natively. docs/payment-types.md has their rules.
import { erc20Abi, parseAbi } from "viem";

export const nonceAddress = "0x4e4F4E4345000000000000000000000000000000";
export const authorityAddress = "0x5a5a000000000000000000000000000000000001";
export const holdsAddress = "0x5a5a000000000000000000000000000000000002";

export const nonceAbi = parseAbi(["function getNonce(address account, uint256 nonceKey) view returns (uint64 nonce)"]);

export const authorityAbi = parseAbi([
  "function freeze(address account)",
  "function unfreeze(address account)",
  "function moveFrozenFunds(address from, address to, address asset)",
  "function createAsset(string name, string symbol, uint8 decimals, address issuer) returns (address asset)",
  "function isFrozen(address account) view returns (bool)",
  "event Frozen(address indexed account)",
  "event Unfrozen(address indexed account)",
  "event FrozenFundsMoved(address indexed from, address indexed to, address indexed asset, uint256 amount)",
  "event AssetCreated(address indexed asset, string symbol)",
]);

export const assetAbi = [...erc20Abi, ...parseAbi([
  "function issuer() view returns (address)",
  "function transferWithMemo(address to, uint256 amount, bytes32 memo)",
  "function mint(address to, uint256 amount)",
  "function burn(uint256 amount)",
  "event TransferWithMemo(address indexed from, address indexed to, uint256 amount, bytes32 indexed memo)",
])] as const;

export const holdsAbi = parseAbi([
  "function authorize(bytes32 id, address payee, address asset, uint256 amount, uint64 expiresAt)",
  "function capture(address payer, bytes32 id, uint256 amount)",
  "function release(address payer, bytes32 id)",
  "function getHold(address payer, bytes32 id) view returns (address payee, address asset, uint256 amount, uint64 expiresAt)",
  "event HoldAuthorized(address indexed payer, bytes32 indexed id, address indexed payee, address asset, uint256 amount, uint64 expiresAt)",
  "event HoldCaptured(address indexed payer, bytes32 indexed id, address indexed payee, uint256 amount)",
  "event HoldReleased(address indexed payer, bytes32 indexed id, address indexed payee, uint256 amount)",
  "event HoldExpired(address indexed payer, bytes32 indexed id, address indexed payee, uint256 amount)",
]);
