// Joins a proof with the signed transaction that it names. A proof alone shows neither receiver nor amount.
import {
  type Address, type Client, getAddress, type Hash, type Hex, isHex, keccak256, parseTransaction, recoverTransactionAddress, type TransactionSerialized,
} from "viem";

import type { Genesis } from "./genesis.js";
import { InvalidProofError, type ProvenPosition, verifyProof } from "./proof.js";

/** Reports that the node has no proof: the payment is unknown, void or rejected. */
export class NoProofError extends Error {
  override readonly name = "NoProofError";
}

/** A payment whose every field is proven. Addresses have their EIP-55 checksums. */
export interface ProvenPayment extends ProvenPosition {
  from: Address;
  to: Address;
  value: bigint;
  memo: Hex;
  /** The inputs of verifyPayment. Store both to show the payment to others later. */
  proof: unknown;
  rawTransaction: Hex;
}

/** Verifies, offline, that proof proves the signed transaction rawTransaction. Throws InvalidProofError otherwise. */
export async function verifyPayment(genesis: Genesis, proof: unknown, rawTransaction: Hex): Promise<ProvenPayment> {
  if (!isHex(rawTransaction) || rawTransaction.length % 2 !== 0) throw new InvalidProofError("rawTransaction is not whole bytes in hex");
  const position = verifyProof(genesis, proof, keccak256(rawTransaction));
  const { chainId, to, value = 0n, data = "0x" } = parseTransaction(rawTransaction);
  if (chainId !== genesis.chainId || !to) {
    throw new InvalidProofError(`transaction ${position.hash} has chainId ${chainId} and receiver ${to}, expected a transfer on chain ${genesis.chainId}`);
  }
  const from = await recoverTransactionAddress({ serializedTransaction: rawTransaction as TransactionSerialized });
  return { ...position, from, to: getAddress(to), value, memo: data, proof, rawTransaction };
}

type ProofMethod = { Method: "zanzibar_getPaymentProof" | "eth_getRawTransactionByHash"; Parameters: [Hash]; ReturnType: unknown };

/**
 * Fetches a preconfirmed or final payment and its proof through a viem client, and verifies both, so the result needs no
 * trust in the gateway. Throws NoProofError, InvalidProofError, or the client's error if the node cannot answer.
 */
export async function provePayment(client: Pick<Client, "request">, genesis: Genesis, hash: Hash): Promise<ProvenPayment> {
  // The proof comes first, because a node may wait for the payment to be confirmed before it answers.
  const proof = await client.request<ProofMethod>({ method: "zanzibar_getPaymentProof", params: [hash] });
  if (proof === null) throw new NoProofError(`payment ${hash} has no proof: it is unknown, void or rejected`);
  const rawTransaction = await client.request<ProofMethod>({ method: "eth_getRawTransactionByHash", params: [hash] });
  if (!isHex(rawTransaction) || keccak256(rawTransaction) !== hash.toLowerCase()) {
    throw new InvalidProofError(`the node did not send the transaction with hash ${hash}`);
  }
  return verifyPayment(genesis, proof, rawTransaction);
}
