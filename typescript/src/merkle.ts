// The Merkle tree of a block's payments, and of a payment's transfers.
import { concatHex, type Hash, sha256 } from "viem";

import { createArrayDecoder, decodeHash } from "./decode.js";

const maxTreeDepth = 32;

export const decodeSiblings = createArrayDecoder(decodeHash, 0, maxTreeDepth);

/** Returns the root of the RFC 9162 tree of leafCount leaves that has leaf at index. siblings run from the leaf to the root. */
export function foldPath(leaf: Hash, index: number, leafCount: number, siblings: Hash[]): Hash {
  if (index >= leafCount) throw new Error(`the count is ${leafCount}, expected more than the index ${index}`);
  const sibling = siblings.at(-1);
  if (leafCount === 1 && sibling === undefined) return leaf;
  if (leafCount === 1 || sibling === undefined) throw new Error("the number of siblings is not the depth of the leaf");
  const leftCount = 2 ** (31 - Math.clz32(leafCount - 1));
  const lowerSiblings = siblings.slice(0, -1);
  return sha256(concatHex(index < leftCount
    ? [foldPath(leaf, index, leftCount, lowerSiblings), sibling]
    : [sibling, foldPath(leaf, index - leftCount, leafCount - leftCount, lowerSiblings)]));
}
