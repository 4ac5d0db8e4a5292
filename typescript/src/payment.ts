// Joins a proof with the signed transaction that it names. The proof of a plain transfer shows neither receiver nor amount.
import {
  type Address, type Client, getAddress, type Hash, type Hex, isHex, keccak256, parseTransaction, recoverTransactionAddress, type TransactionSerialized,
  zeroAddress,
} from "viem";

import { refreshConfigChanges } from "./changes.js";
import { createObjectDecoder, decodeBoolean, decodeHash, decodeString, decodeUint64, isRecord } from "./decode.js";
import type { Genesis } from "./genesis.js";
import { findMemos } from "./memo.js";
import { InvalidProofError, type ProvenPosition, verifyCommitments, verifyProof } from "./proof.js";
import { addRetryAfter } from "./retryafter.js";
import { describePlainTransfer, describeTransfers, type PaymentContent } from "./transfers.js";

const envelopeType = "0x76";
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
export interface ProvenPayment extends Omit<ProvenPosition, "transfers">, PaymentContent {
  /** The zero address if to is. Each of transfers has its own. */
  from: Address;
  /** The inputs of verifyPayment. Store both. rawTransaction is "0x" if the proof alone shows the transfers. */
  proof: unknown;
  rawTransaction: Hex;
}

/** Verifies, offline, that proof proves the signed transaction rawTransaction. Throws InvalidProofError otherwise. */
export async function verifyPayment(genesis: Genesis, proof: unknown, rawTransaction: Hex): Promise<ProvenPayment> {
  if (!isHex(rawTransaction) || rawTransaction.length % 2 !== 0) throw new InvalidProofError("rawTransaction is not whole bytes in hex");
  const hash = rawTransaction === "0x" ? readClaim(proof).transactionHash : keccak256(rawTransaction);
  const verified = rawTransaction === "0x"
    ? verifyProof(genesis, proof, hash)
    : settleMemo(verifyCommitments(genesis, proof, hash), findMemos(rawTransaction)?.signed);
  const { transfers, ...position } = verified;
  if (transfers) return describeProvenTransfers(verified, proof, rawTransaction);
  if (rawTransaction === "0x") throw new InvalidProofError("the proof of a plain transfer needs its rawTransaction");
  const { chainId, to, value = 0n, data = "0x" } = parseTransaction(rawTransaction);
  if (chainId !== genesis.chainId || !to) {
    throw new InvalidProofError(`transaction ${position.hash} has chainId ${chainId} and receiver ${to}, expected a transfer on chain ${genesis.chainId}`);
  }
  const from = await recoverTransactionAddress({ serializedTransaction: rawTransaction as TransactionSerialized });
  const content = describePlainTransfer({ from, to: getAddress(to), value, memo: data });
  return { ...position, ...content, from, proof, rawTransaction };
}

/** Clears isMemoUnproven in a result of verifyCommitments. signedMemo is absent for an envelope, whose memo is right. */
function settleMemo({ isMemoUnproven, ...position }: ProvenPosition, signedMemo?: Hex): ProvenPosition {
  if (!isMemoUnproven || !signedMemo) return position;
  return { ...position, transfers: (position.transfers ?? []).map((transfer) => ({ ...transfer, memo: signedMemo })) };
}

function describeProvenTransfers({ transfers = [], ...position }: ProvenPosition, proof: unknown, rawTransaction: Hex): ProvenPayment {
  const content = describeTransfers(transfers);
  const from = content.to === zeroAddress ? zeroAddress : transfers[0]!.from;
  return { ...position, ...content, from, proof, rawTransaction };
}

function readClaim(proof: unknown): { transactionHash: Hash; blockNumber: bigint } {
  try {
    return decodeClaim(typeof proof === "string" ? JSON.parse(proof.trim()) : proof, "proof");
  } catch (cause) {
    throw new InvalidProofError(`invalid proof: ${cause instanceof Error ? cause.message : String(cause)}`, { cause });
  }
}

const decodeClaim = createObjectDecoder({ transactionHash: decodeHash, blockNumber: decodeUint64 });

type ProofMethod = {
  Method: "zanzibar_getPaymentProof" | "eth_getRawTransactionByHash" | "eth_getTransactionByHash" | "zanzibar_getTransactionStatus";
  Parameters: [Hash];
  ReturnType: unknown;
};

const decodeStatus = createObjectDecoder({ status: decodeString, finalHeight: decodeUint64, hasQuorum: decodeBoolean });

/**
 * Fetches a preconfirmed or final payment and its proof through a viem client, and verifies both, so the result needs no
 * trust in the gateway. Throws NoProofError, InvalidProofError, or another error if no node can answer: then try again.
 * It also gives genesis the configuration changes that several gateways report, so that it refuses replaced keys.
 * Without that list it throws NoConfigChangesError.
 *
 * Behind a load balancer each call may reach another gateway, which may be behind or frozen. So a missing answer is
 * requested again, and NoProofError needs a node whose final height advances during the call.
 */
export async function provePayment(client: Pick<Client, "request">, genesis: Genesis, hash: Hash): Promise<ProvenPayment> {
  const requestOnClient = addRetryAfter(client.request);
  const request = (method: ProofMethod["Method"]) => requestOnClient<ProofMethod>({ method, params: [hash] });
  const startTime = performance.now();
  let proof: unknown = null;
  const refreshChanges = async () => refreshConfigChanges(client, genesis, readClaim(proof).blockNumber);
  let baseline: { finalHeight: bigint; time: number } | undefined;
  for (; performance.now() - startTime < proofTimeoutMilliseconds; await new Promise((resolve) => setTimeout(resolve, retryDelayMilliseconds))) {
    // The proof comes first, because a node may wait for the payment to be confirmed before it answers.
    proof ??= await request("zanzibar_getPaymentProof");
    if (isRecord(proof) && proof.transfers !== undefined) {
      await refreshChanges();
      const payment = await verifyPayment(genesis, proof, "0x");
      if (payment.hash !== hash.toLowerCase()) {
        throw new InvalidProofError(`the node sent the proof of ${payment.hash}, expected ${hash}`);
      }
      if (!payment.isMemoUnproven) return payment;
      // A private node hides the signed bytes of an envelope from its receiver. Nothing proves that type, so the memo
      // stays unproven.
      const transaction = await request("eth_getTransactionByHash");
      if (isRecord(transaction) && transaction.redacted === true && transaction.type === envelopeType) return payment;
    }
    const [rawTransaction] = proof === null
      ? [null]
      : await Promise.all([request("eth_getRawTransactionByHash"), refreshChanges()]);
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
