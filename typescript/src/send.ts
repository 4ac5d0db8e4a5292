import {
  type Address,
  BaseError,
  type Chain,
  type Client,
  type Hex,
  type LocalAccount,
  type TransactionReceipt,
  type TransactionSerializable,
  type Transport,
} from "viem";
import { prepareTransactionRequest, sendRawTransactionSync } from "viem/actions";
import type { ReceiptExtension } from "./chain.js";
import { hasExpiringNonce } from "./envelope.js";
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
  nonceKey?: bigint | "expiring";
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

/** Fills a payment, signs it once and calls sendSignedPayment, which takes two round trips in all. */
export async function sendPayment(
  client: Client<Transport, Chain, LocalAccount>,
  { onSigned, timeoutMilliseconds, ...payment }: PaymentRequest,
): Promise<PaymentReceipt> {
  const { account, chain } = client;
  if (chain.serializers?.transaction === undefined && envelopeFields.some((name) => name in payment)) {
    throw new TypeError("the client's chain would drop calls, validBefore and the like: use defineZanzibarChain");
  }
  if (payment.nonceKey === "expiring" || (payment.feePayer && payment.nonceKey === undefined)) {
    payment.validBefore ??= Math.max(Math.floor(Date.now() / 1000), payment.validAfter ?? 0) + defaultValiditySeconds;
  }
  const request = await prepareTransactionRequest(client, { ...payment, nonceManager: account.nonceManager });
  const serializer = chain.serializers?.transaction;
  const serializedTransaction = await account.signTransaction(request as TransactionSerializable, { serializer });
  await onSigned?.(serializedTransaction);
  return repeatSend(client, serializedTransaction, { timeoutMilliseconds }, false);
}

/**
 * Repeats signed bytes, which an earlier call may have sent, until they are preconfirmed or final. It throws
 * OutcomeUnknownError, or viem's error if the payment is declined.
 */
export function sendSignedPayment(
  client: Client,
  serializedTransaction: Hex,
  options: SendOptions = {},
): Promise<PaymentReceipt> {
  return repeatSend(client, serializedTransaction, options, true);
}

async function repeatSend(client: Client, serializedTransaction: Hex, options: SendOptions, wasSent: boolean) {
  const deadline = Date.now() + (options.timeoutMilliseconds ?? defaultTimeoutMilliseconds);
  // A new payment takes the nonce of a refused one, which cancels that. An expiring nonce is cancelled only by time.
  for (let mayExecuteLater = wasSent || hasExpiringNonce(serializedTransaction); ; mayExecuteLater = true) {
    try {
      return (await sendRawTransactionSync(client, { serializedTransaction })) as PaymentReceipt;
    } catch (error) {
      if (isDeclined(error, mayExecuteLater)) throw error;
      if (Date.now() >= deadline) throw new OutcomeUnknownError(serializedTransaction, error);
      const delayMilliseconds = getRetryAfterMilliseconds(error) + retryDelayMilliseconds * (1 + Math.random());
      await new Promise((resolve) => setTimeout(resolve, delayMilliseconds));
    }
  }
}

/** These refusals hold in every later state. The last ones are about the bytes that the sender has signed. */
const permanentRefusal = new RegExp(`^(${[
  "nonce too low", "expired", "invalid sender", "invalid envelope(?!: feePayerSignature)", "unsupported field",
  "intrinsic gas too low", "insufficient gas for floor", "max priority fee per gas higher", "oversized data",
  "contract creation", "only replay-protected", "nonce has max value", "rlp", "typed transaction too short",
].join("|")})`);

/** Any other refusal may end, such as a lack of funds or a freeze, and whoever holds a copy can then execute it. */
function isDeclined(error: unknown, mayExecuteLater: boolean): boolean {
  const refusal = findRefusal(error);
  if (refusal === undefined || (refusal.code !== codeInvalid && refusal.code !== codeNonceGap)) return false;
  return !mayExecuteLater || refusal.details.includes("permanently rejected") || permanentRefusal.test(refusal.details);
}
