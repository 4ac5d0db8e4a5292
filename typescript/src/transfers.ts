// The transfers of a payment, as the APIs list them and as a proof discloses them.
import { type Address, encodePacked, getAddress, type Hash, type Hex, isAddressEqual, pad, sha256, zeroAddress } from "viem";

import { holdsAddress } from "./contracts.js";
import {
  createArrayDecoder, createBytesDecoder, createObjectDecoder, createOptionalDecoder, createQuantityDecoder,
  createStrictObjectDecoder, decodeAddress, decodeChecksumAddress, decodeHash, decodeMemo, decodeUint32,
} from "./decode.js";
import { decodeSiblings, foldPath } from "./merkle.js";
import { checkAscending } from "./signature.js";

const maxDisclosedCount = 2 ** 16;

/** One transfer of a payment. */
export interface Transfer {
  /** Counts all transfers of the payment, also those that the reader may not see. */
  index: number;
  from: Address;
  to: Address;
  /** The zero address for the native asset. */
  asset: Address;
  value: bigint;
  /** The payer's text, so escape it wherever it is shown. */
  memo: Hex;
}

/** What a payment has moved. */
export interface PaymentContent {
  /** The transfers that the reader may see. A plain transfer has one. */
  transfers: Transfer[];
  /** These repeat the transfer if there is only one, of the native asset. Else they are the zero address, 0 and "0x". */
  to: Address;
  value: bigint;
  memo: Hex;
}

export function describePlainTransfer({ from, to, value, memo }: Omit<Transfer, "index" | "asset">): PaymentContent {
  return { to, value, memo, transfers: [{ index: 0, from, to, asset: zeroAddress, value, memo }] };
}

export function describeTransfers(transfers: Transfer[]): PaymentContent {
  const [first] = transfers;
  const isLikePlain = transfers.length === 1 && first?.asset === zeroAddress && !isAddressEqual(first.from, holdsAddress);
  const { to, value, memo } = isLikePlain ? first : { to: zeroAddress, value: 0n, memo: "0x" } as const;
  return { to, value, memo, transfers };
}

/**
 * Returns what a payment has paid to receiver in asset, by default the native one, less what it has taken from it.
 * Money that enters or leaves a hold does not count, since it stays the payer's. With memo, only the transfers with that
 * memo pay, so that a payment which names several orders counts once. An asset's memo is padded to 32 bytes.
 * An unproven memo matches none.
 */
export function computeReceived(
  { transfers, isMemoUnproven }: Pick<PaymentContent, "transfers"> & { isMemoUnproven?: true },
  receiver: Address,
  asset: Address = zeroAddress,
  memo?: Hex,
): bigint {
  const expectedMemo = memo && memo !== "0x" && asset !== zeroAddress ? pad(memo, { dir: "right" }) : memo;
  let received = 0n;
  for (const transfer of transfers.filter((candidate) => isAddressEqual(candidate.asset, asset))) {
    if ([transfer.from, transfer.to].some((party) => isAddressEqual(party, holdsAddress))) continue;
    const hasMemo = expectedMemo === undefined ||
      (!isMemoUnproven && transfer.memo.toLowerCase() === expectedMemo.toLowerCase());
    if (hasMemo && isAddressEqual(transfer.to, receiver)) received += transfer.value;
    if (isAddressEqual(transfer.from, receiver)) received -= transfer.value;
  }
  return received;
}

export const decodeListedTransfers = createArrayDecoder(createObjectDecoder({
  index: decodeUint32, from: decodeChecksumAddress, to: decodeChecksumAddress,
  asset: (value, field) => decodeChecksumAddress(value ?? zeroAddress, field),
  value: createQuantityDecoder(256), memo: decodeMemo,
}), 0, maxDisclosedCount);

export const decodeTransfers = createStrictObjectDecoder({
  count: decodeUint32,
  root: decodeHash,
  transaction: createOptionalDecoder(createBytesDecoder()),
  disclosed: createOptionalDecoder(createArrayDecoder(createStrictObjectDecoder({
    index: decodeUint32, salt: decodeHash, from: decodeAddress, to: decodeAddress, asset: decodeAddress,
    value: createQuantityDecoder(256), memo: createOptionalDecoder(createBytesDecoder()), siblings: decodeSiblings,
  }), 1, maxDisclosedCount)),
});

type Transfers = ReturnType<typeof decodeTransfers>;

/** Returns the leaf of the payment with hash in its block, after it has checked each disclosed transfer. */
export function computeLeaf(hash: Hash, transfers: Transfers | undefined): Hash {
  if (!transfers) return hash;
  const { count, root, disclosed = [] } = transfers;
  checkAscending("the indexes of transfers.disclosed", disclosed.map(({ index }) => index));
  for (const { index, salt, from, to, asset, value, memo = "0x", siblings } of disclosed) {
    const leaf = sha256(encodePacked(
      ["string", "bytes32", "address", "address", "address", "uint256", "bytes32"],
      ["zanzibar transfer", salt, from, to, asset, value, sha256(memo)],
    ));
    if (foldPath(leaf, index, count, siblings) !== root) throw new Error(`the path of transfer ${index} does not lead to the root ${root}`);
  }
  return sha256(encodePacked(["string", "bytes32", "uint32", "bytes32"], ["zanzibar payment", hash, count, root]));
}

export function listProvenTransfers({ disclosed = [] }: Transfers): Transfer[] {
  return disclosed.map(({ index, from, to, asset, value, memo = "0x" }) => (
    { index, from: getAddress(from), to: getAddress(to), asset: getAddress(asset), value, memo }
  ));
}
