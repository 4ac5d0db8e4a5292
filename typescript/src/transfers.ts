// The transfers that a proof discloses of a payment that is not a plain transfer.
import { type Address, encodePacked, getAddress, type Hash, sha256 } from "viem";

import {
  createArrayDecoder, createOptionalDecoder, createQuantityDecoder, createStrictObjectDecoder, decodeAddress, decodeHash, decodeUint32,
} from "./decode.js";
import { decodeSiblings, foldPath } from "./merkle.js";
import { checkAscending } from "./signature.js";

const maxDisclosedCount = 2 ** 16;

/** One transfer that a valid proof establishes. */
export interface ProvenTransfer {
  index: number;
  from: Address;
  to: Address;
  /** The zero address for the native asset. */
  asset: Address;
  value: bigint;
  /** The SHA-256 of the memo, which may be empty. */
  memoHash: Hash;
}

export const decodeTransfers = createStrictObjectDecoder({
  count: decodeUint32,
  root: decodeHash,
  disclosed: createOptionalDecoder(createArrayDecoder(createStrictObjectDecoder({
    index: decodeUint32, salt: decodeHash, from: decodeAddress, to: decodeAddress, asset: decodeAddress,
    value: createQuantityDecoder(256), memoHash: decodeHash, siblings: decodeSiblings,
  }), 1, maxDisclosedCount)),
});

type Transfers = ReturnType<typeof decodeTransfers>;

/** Returns the leaf of the payment with hash in its block, after it has checked each disclosed transfer. */
export function computeLeaf(hash: Hash, transfers: Transfers | undefined): Hash {
  if (!transfers) return hash;
  const { count, root, disclosed = [] } = transfers;
  checkAscending("the indexes of transfers.disclosed", disclosed.map(({ index }) => index));
  for (const { index, salt, from, to, asset, value, memoHash, siblings } of disclosed) {
    const leaf = sha256(encodePacked(
      ["string", "bytes32", "address", "address", "address", "uint256", "bytes32"],
      ["zanzibar transfer", salt, from, to, asset, value, memoHash],
    ));
    if (foldPath(leaf, index, count, siblings) !== root) throw new Error(`the path of transfer ${index} does not lead to the root ${root}`);
  }
  return sha256(encodePacked(["string", "bytes32", "uint32", "bytes32"], ["zanzibar payment", hash, count, root]));
}

export function listProvenTransfers({ disclosed = [] }: Transfers): ProvenTransfer[] {
  return disclosed.map(({ index, from, to, asset, value, memoHash }) => (
    { index, from: getAddress(from), to: getAddress(to), asset: getAddress(asset), value, memoHash }
  ));
}
