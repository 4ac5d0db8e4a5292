// Joins a proof with the signed transaction that it names. A proof alone shows neither receiver nor amount.
import {
  type Address, type Client, getAddress, type Hash, type Hex, isHex, keccak256, parseTransaction, recoverTransactionAddress, type TransactionSerialized,
} from "viem";

import { refreshConfigChanges } from "./changes.js";
import { createObjectDecoder, decodeBoolean, decodeString, decodeUint64 } from "./decode.js";
import type { Genesis } from "./genesis.js";
import { InvalidProofError, type ProvenPosition, verifyProof } from "./proof.js";

const retryDelayMilliseconds = 100;
/** The first statuses only set the height to exceed: they may come from gateways that froze at different heights. */
const baselineMilliseconds = 500;
/** Three of the longest block intervals. */
const proofTimeoutMilliseconds = 30_000;

/** Reports that there is no proof: the payment is unknown, void or rejected. */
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

type ProofMethod = {
  Method: "zanzibar_getPaymentProof" | "eth_getRawTransactionByHash" | "zanzibar_getTransactionStatus";
  Parameters: [Hash];
  ReturnType: unknown;
};

const decodeStatus = createObjectDecoder({ status: decodeString, finalHeight: decodeUint64, hasQuorum: decodeBoolean });

/**
 * Fetches a preconfirmed or final payment and its proof through a viem client, and verifies both, so the result needs no
 * trust in the gateway. Throws NoProofError, InvalidProofError, or another error if no node can answer: then try again.
 * It also gives genesis the configuration changes that several gateways report, so that it refuses replaced keys.
 *
 * Behind a load balancer each call may reach another gateway, which may be behind or frozen. So a missing answer is
 * requested again, and NoProofError needs a node whose final height advances during the call.
 */
export async function provePayment(client: Pick<Client, "request">, genesis: Genesis, hash: Hash): Promise<ProvenPayment> {
  const request = (method: ProofMethod["Method"]): Promise<unknown> => client.request<ProofMethod>({ method, params: [hash] });
  const startTime = performance.now();
  let proof: unknown = null;
  let baseline: { finalHeight: bigint; time: number } | undefined;
  for (; performance.now() - startTime < proofTimeoutMilliseconds; await new Promise((resolve) => setTimeout(resolve, retryDelayMilliseconds))) {
    // The proof comes first, because a node may wait for the payment to be confirmed before it answers.
    proof ??= await request("zanzibar_getPaymentProof");
    const [rawTransaction] = proof === null
      ? [null]
      : await Promise.all([request("eth_getRawTransactionByHash"), refreshConfigChanges(client, genesis)]);
    if (rawTransaction !== null) {
      if (!isHex(rawTransaction) || keccak256(rawTransaction) !== hash.toLowerCase()) {
        throw new InvalidProofError(`the node did not send the transaction with hash ${hash}`);
      }
      return verifyPayment(genesis, proof, rawTransaction);
    }
    // A random choice keeps a round-robin balancer from passing each kind of call to the same gateway every time.
    if (Math.random() < 0.5) continue;
    const { status, finalHeight, hasQuorum } = decodeStatus(await request("zanzibar_getTransactionStatus"), "status");
    baseline ??= { finalHeight, time: performance.now() };
    const isCurrent = hasQuorum && finalHeight > baseline.finalHeight && performance.now() - baseline.time >= baselineMilliseconds;
    if (status === "rejected" || (isCurrent && (status === "unknown" || status === "void"))) {
      throw new NoProofError(`payment ${hash} has no proof: it is ${status}`);
    }
    if (finalHeight > baseline.finalHeight) baseline.finalHeight = finalHeight;
  }
  throw new Error(`no node sent the proof and the transaction of payment ${hash} within ${proofTimeoutMilliseconds} ms`);
}
