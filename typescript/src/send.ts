import {
  type Address,
  BaseError,
  type Chain,
  type Client,
  type Hex,
  type LocalAccount,
  maxUint256,
  type RpcRequestError,
  type TransactionReceipt,
  type TransactionSerializable,
  type Transport,
  zeroAddress,
} from "viem";
import { prepareTransactionRequest, sendRawTransactionSync } from "viem/actions";
import { Transaction } from "viem/tempo";
import type { ReceiptExtension } from "./chain.js";
import { ManagedNonce } from "./nonces.js";
import { findRefusal, getRetryAfterMilliseconds } from "./retryafter.js";

export type PaymentReceipt = TransactionReceipt & ReceiptExtension;

export type SendOptions = {
  /** How long to repeat the payment while its outcome is open. The default is 60 s. */
  timeoutMilliseconds?: number | undefined;
};

/** A transfer of the native asset with the memo data, or a call of the address to. */
export type PaymentCall = { to: Address; value?: bigint | undefined; data?: Hex | undefined };

export type PaymentRequest = SendOptions & (PaymentCall | { calls: readonly PaymentCall[] }) & {
  /** The payment executes only in a block with validAfter <= timestamp < validBefore, in seconds since 1970. */
  validAfter?: number;
  validBefore?: number;
  /** A nonce sequence of its own, or "expiring" for no order at all. */
  nonceKey?: bigint | number | "expiring";
  /** Signs too, and pays the fee. */
  feePayer?: LocalAccount;
  /** Is awaited before the first send. Store the bytes here, and give them to sendSignedPayment after a crash. */
  onSigned?: (serializedTransaction: Hex) => unknown;
};

/** The payment may still execute. Sign no second one: give serializedTransaction to sendSignedPayment. */
export class OutcomeUnknownError extends Error {
  override name = "OutcomeUnknownError";

  constructor(
    readonly serializedTransaction: Hex,
    lastError: unknown,
  ) {
    // The last error is only quoted, because its code would tell a caller that the payment was not taken.
    const details = lastError instanceof BaseError ? lastError.details : String(lastError);
    super(`the outcome of the payment is unknown (${details}); send the same bytes again`);
  }
}

const defaultTimeoutMilliseconds = 60_000;
/** Ends within the default timeout, so that a refused payment with an expiring nonce gets its verdict. */
const defaultValiditySeconds = 45;
const retryDelayMilliseconds = 250;
const envelopeFields = ["calls", "validAfter", "validBefore", "nonceKey", "feePayer"];
const codeInvalid = -32000;
const codeNonceGap = 6;
/** A refusal that can end is repeated once, because the funds may be in transit. */
const refusalCountBeforeCancellation = 2;

type SigningClient = Client<Transport, Chain, LocalAccount>;
type PreparedRequest = TransactionSerializable & { nonceKey?: bigint; feePayer?: LocalAccount };

/**
 * Fills a payment, signs it once and repeats it as sendSignedPayment does, which takes two round trips in all. If a
 * node refuses the signed bytes for a reason that can end, it spends their nonce on a transfer of zero, for one fee.
 */
export async function sendPayment(
  client: SigningClient,
  { onSigned, timeoutMilliseconds, ...payment }: PaymentRequest,
): Promise<PaymentReceipt> {
  const { account, chain } = client;
  if (chain.serializers?.transaction === undefined && envelopeFields.some((name) => name in payment)) {
    throw new TypeError("the client's chain would drop calls, validBefore and the like: use defineZanzibarChain");
  }
  if ("to" in payment && payment.to === zeroAddress) throw new TypeError("to is the zero address, which nobody owns");
  if (payment.nonceKey === "expiring" || (payment.feePayer && payment.nonceKey === undefined)) {
    payment.validBefore ??= Math.max(Math.floor(Date.now() / 1000), payment.validAfter ?? 0) + defaultValiditySeconds;
  }
  const deadlineSeconds = (Date.now() + (timeoutMilliseconds ?? defaultTimeoutMilliseconds)) / 1000;
  if (payment.validAfter !== undefined && payment.validAfter > deadlineSeconds) {
    throw new RangeError(`not yet valid: validAfter is ${payment.validAfter}, ` +
      `expected at most ${Math.floor(deadlineSeconds)}, at which timeoutMilliseconds ends`);
  }
  const request = await prepareRequest(client, payment);
  // The nonce is consumed after the fill, so that a declined fill leaves no gap.
  const hasNonce = "nonce" in payment && payment.nonce !== undefined;
  const managedNonce = account.nonceManager && !request.nonceKey && !hasNonce
    ? await ManagedNonce.consume(account.nonceManager, client, { address: account.address, chainId: chain.id })
    : undefined;
  if (managedNonce) request.nonce = managedNonce.value;
  const cancelPayment = createCanceller(client, request);
  let isNonceUsed = false;
  let refusalCount = 0;
  let cancelledRefusal: unknown;
  const handleRefusal = async (error: unknown, refusal: RpcRequestError): Promise<void> => {
    if (refusal.code === codeNonceGap) return managedNonce?.reportGap(Number(refusal.data));
    // validAfter is before the deadline, and the open block's timestamp is up to an interval behind the clock.
    if (refusal.details.startsWith("not yet valid")) return;
    // Only time cancels an expiring nonce.
    if (request.nonceKey === maxUint256 || ++refusalCount < refusalCountBeforeCancellation) return;
    cancelledRefusal = error;
    await cancelPayment();
  };
  try {
    const serializedTransaction = await signRequest(client, request);
    await onSigned?.(serializedTransaction);
    const receipt = await repeatSend(client, serializedTransaction, { timeoutMilliseconds }, handleRefusal);
    isNonceUsed = true;
    return receipt;
  } catch (error) {
    isNonceUsed = findRefusal(error)?.details.startsWith("nonce too low") ?? false;
    if (isNonceUsed) throw cancelledRefusal ?? error;
    if (!(error instanceof OutcomeUnknownError) && managedNonce?.hasSuccessor()) isNonceUsed = await cancelPayment();
    throw error;
  } finally {
    managedNonce?.close(isNonceUsed);
  }
}

async function prepareRequest(client: SigningClient, payment: object): Promise<PreparedRequest> {
  return (await prepareTransactionRequest(client, payment)) as PreparedRequest;
}

function signRequest({ account, chain }: SigningClient, request: PreparedRequest): Promise<Hex> {
  return account.signTransaction(request, { serializer: chain.serializers?.transaction });
}

/**
 * Returns a function that makes one attempt to spend the nonce of request, and reports whether it got a receipt. That
 * is no verdict on the payment: only "nonce too low" for its own bytes shows that the cancellation is final.
 */
function createCanceller(client: SigningClient, request: PreparedRequest): () => Promise<boolean> {
  const { nonce, nonceKey = 0n, feePayer } = request;
  // Without a nonceKey, viem may give an envelope an expiring nonce.
  const envelope = Transaction.isTempo({ ...request, account: client.account }) && { nonceKey, feePayer };
  const transfer = { to: client.account.address, value: 0n, nonce, ...envelope };
  let signing: Promise<Hex> | undefined;
  return async () => {
    try {
      if (signing === undefined) {
        // The signer is asked once, also if it refuses.
        signing = signRequest(client, await prepareRequest(client, transfer));
      }
      await sendRawTransactionSync(client, { serializedTransaction: await signing });
      return true;
    } catch {
      return false; // The outcome of the payment stays open.
    }
  };
}

/**
 * Repeats signed bytes, which an earlier call may have sent, until they are preconfirmed or final. It throws
 * OutcomeUnknownError, or viem's error if the payment can never execute.
 */
export function sendSignedPayment(
  client: Client,
  serializedTransaction: Hex,
  options: SendOptions = {},
): Promise<PaymentReceipt> {
  return repeatSend(client, serializedTransaction, options);
}

/**
 * Even the first request may be several attempts, behind a balancer, a fallback or a light gateway, and a paused
 * gateway can deliver its copy at any later time. So a refusal that can end only goes to handleRefusal.
 */
async function repeatSend(
  client: Client,
  serializedTransaction: Hex,
  options: SendOptions,
  handleRefusal?: (error: unknown, refusal: RpcRequestError) => Promise<void>,
): Promise<PaymentReceipt> {
  const deadline = Date.now() + (options.timeoutMilliseconds ?? defaultTimeoutMilliseconds);
  for (;;) {
    let failure: unknown = "the receipt is provisional";
    try {
      const receipt = (await sendRawTransactionSync(client, { serializedTransaction })) as PaymentReceipt;
      if (receipt.confirmation !== "provisional") return receipt;
    } catch (error) {
      failure = error;
    }
    const refusal = findRefusal(failure);
    if (refusal?.code === codeInvalid && isPermanent(refusal)) throw failure;
    if (Date.now() >= deadline) throw new OutcomeUnknownError(serializedTransaction, failure);
    if (refusal?.code === codeInvalid || refusal?.code === codeNonceGap) await handleRefusal?.(failure, refusal);
    const delayMilliseconds = getRetryAfterMilliseconds(failure) + retryDelayMilliseconds * (1 + Math.random());
    await new Promise((resolve) => setTimeout(resolve, delayMilliseconds));
  }
}

/** These refusals hold in every later state. The last ones are about the bytes that the sender has signed. */
const permanentRefusal = new RegExp(`^(${[
  "nonce too low", "expired", "invalid sender", "invalid envelope(?!: feePayerSignature)", "unsupported field",
  "intrinsic gas too low", "insufficient gas for floor", "max priority fee per gas higher", "oversized data",
  "contract creation", "only replay-protected", "nonce has max value", "rlp", "typed transaction too short",
].join("|")})`);

/** Any other refusal may end, such as a lack of funds or a freeze, and whoever holds a copy can then execute it. */
function isPermanent({ details }: RpcRequestError): boolean {
  return details.includes("permanently rejected") || permanentRefusal.test(details);
}
