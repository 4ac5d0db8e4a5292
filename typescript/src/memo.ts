// A block of protocol version 2 commits to other bytes than the memo of transferWithMemo in a transaction of type 0 to
// 2. A leaf does not show the type, so only the signed transaction proves the memo of a payment of that shape.
import { fromRlp, type Hash, type Hex, keccak256, size, slice, toFunctionSelector, zeroAddress } from "viem";

import { computeLeaf, type decodeTransfers } from "./transfers.js";

type Transfers = ReturnType<typeof decodeTransfers>;

const memoByteCount = 32;
const memoArgumentOffset = 68;
const selector = toFunctionSelector("transferWithMemo(address,uint256,bytes32)");
const firstListByte = 0xc0;
/** The index of the calldata among the fields of a transaction, by its type. */
const calldataIndexes = [5, 6, 7];

/** Reports whether transfers discloses one transfer of an asset with a memo, and its payment has no other. */
export function mayHaveWrongMemo({ count, disclosed: [first] = [] }: Transfers): boolean {
  return count === 1 && first !== undefined && first.asset !== zeroAddress && size(first.memo ?? "0x") === memoByteCount;
}

/** Returns the memo and the bytes that version 2 records for it, if transaction is such a call of type 0 to 2. */
export function findMemos(transaction: Hex): { signed: Hex; version2: Hex } | undefined {
  const firstByte = Number(slice(transaction, 0, 1));
  const isLegacy = firstByte >= firstListByte;
  const calldataIndex = calldataIndexes[isLegacy ? 0 : firstByte];
  if (calldataIndex === undefined) return undefined;
  const input = fromRlp(isLegacy ? transaction : slice(transaction, 1))[calldataIndex];
  if (typeof input !== "string" || !input.startsWith(selector)) return undefined;
  const calldata = input as Hex;
  if (size(calldata) < memoArgumentOffset + memoByteCount) return undefined;
  const version2Offset = size(transaction) - size(calldata) + memoArgumentOffset;
  return {
    signed: slice(calldata, memoArgumentOffset, memoArgumentOffset + memoByteCount),
    version2: slice(transaction, version2Offset, version2Offset + memoByteCount).toLowerCase() as Hex,
  };
}

/** Is computeLeaf, after it has checked transfers.transaction and the memo against each other. */
export function computeCommittedLeaf(hash: Hash, transfers: Transfers | undefined): Hash {
  if (transfers?.transaction === undefined) return computeLeaf(hash, transfers);
  const actualHash = keccak256(transfers.transaction);
  if (actualHash !== hash) throw new Error(`transfers.transaction has the hash ${actualHash}, expected ${hash}`);
  const memos = findMemos(transfers.transaction);
  const [first, ...others] = transfers.disclosed ?? [];
  if (!memos || !first) return computeLeaf(hash, transfers);
  if (first.memo !== memos.signed) throw new Error("transfers.disclosed[0].memo is not the memo of transfers.transaction");
  try {
    return computeLeaf(hash, transfers);
  } catch {
    return computeLeaf(hash, { ...transfers, disclosed: [{ ...first, memo: memos.version2 }, ...others] });
  }
}
