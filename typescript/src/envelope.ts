// The parts of a viem chain that sign envelopes. The format is Tempo's transaction type 0x76, which viem implements.
import { type Address, type Chain, isAddress, maxUint256, zeroAddress } from "viem";
import { readContract } from "viem/actions";
import { Transaction } from "viem/tempo";
import { tempoLocalnet } from "viem/tempo/chains";

import { nonceAbi, nonceAddress } from "./contracts.js";

type PrepareHook = Extract<NonNullable<Chain["prepareTransactionRequest"]>, readonly unknown[]>;

const [prepareTempoRequest, prepareOptions] = tempoLocalnet.prepareTransactionRequest as PrepareHook;

/** Returns request with a bigint in place of a nonceKey that is a number or a string of digits. */
function convertNonceKey<Request extends object>(request: Request): Request {
  const { nonceKey } = request as { nonceKey?: number | string | bigint };
  if (typeof nonceKey !== "number" && (typeof nonceKey !== "string" || nonceKey === "expiring")) return request;
  if (typeof nonceKey === "number" && !Number.isSafeInteger(nonceKey)) {
    throw new TypeError(`nonceKey is the number ${nonceKey}, expected a safe integer or a bigint`);
  }
  return { ...request, nonceKey: BigInt(nonceKey) };
}

type EnvelopeFields = {
  account?: Address | { nonceManager?: unknown };
  to?: unknown;
  value?: unknown;
  data?: unknown;
  calls?: readonly { to?: unknown }[];
  feePayer?: unknown;
  nonceKey?: unknown;
  validAfter?: number;
  validBefore?: number;
};

/** Tempo's serializer would pay a missing receiver's money to the zero address, and drop a transfer beside calls. */
function checkReceivers({ to, value, data, calls }: EnvelopeFields): void {
  if (calls && (to ?? value ?? data) !== undefined) throw new TypeError("give either calls, or to, value and data");
  for (const [index, call] of (calls ?? [{ to }]).entries()) {
    if (typeof call.to === "string" && isAddress(call.to) && call.to !== zeroAddress) continue;
    throw new TypeError(`${calls ? `calls[${index}].` : ""}to is ${JSON.stringify(call.to)}, ` +
      "expected an address other than zero, in lower case or with a valid checksum");
  }
}

const maxExpiringNonceSeconds = 300;

/** Returns the nonceKey of an envelope, or undefined if Tempo's hook may select an expiring nonce. */
function selectNonceKey({ account, feePayer, nonceKey, validAfter = 0, validBefore }: EnvelopeFields): unknown {
  const now = Date.now() / 1000;
  const isTooLong = validBefore !== undefined && validBefore > Math.max(now, validAfter) + maxExpiringNonceSeconds;
  if (isTooLong && (nonceKey === "expiring" || nonceKey === maxUint256)) {
    throw new TypeError(`validBefore is ${validBefore}, expected at most ${maxExpiringNonceSeconds} s ahead with an expiring nonce`);
  }
  const hasNonceManager = typeof account === "object" && account.nonceManager !== undefined;
  const needsSequence = isTooLong || (validBefore === undefined && validAfter > now) || (hasNonceManager && !feePayer);
  return nonceKey ?? (needsSequence ? 0n : undefined);
}

/**
 * Checks the receivers, and differs from Tempo's hook in two more ways. It leaves a plain transfer alone, where Tempo's turns concurrent ones into
 * envelopes, which a chain refuses until it activates them. And it reads the next nonce of a nonce key, where Tempo's
 * signs 0.
 */
const prepareRequest: PrepareHook[0] = async (given, options) => {
  let request = convertNonceKey(given);
  if (!Transaction.isTempo(request)) return request;
  if (options.phase === "beforeFillTransaction") {
    checkReceivers(request as EnvelopeFields);
    const selectedKey = selectNonceKey(request as EnvelopeFields);
    if (selectedKey !== undefined) request = Object.assign({}, request, { nonceKey: selectedKey });
  }
  const { account, from, nonce, nonceKey } = request as typeof request & { from?: Address; nonceKey?: unknown };
  const sender = typeof account === "string" ? account : (account?.address ?? from);
  const hasSequence = typeof nonceKey === "bigint" && nonceKey !== 0n && nonceKey !== maxUint256;
  if (options.phase === "beforeFillTransaction" && hasSequence && nonce === undefined && sender) {
    const next = await readContract(options.client, {
      address: nonceAddress, abi: nonceAbi, functionName: "getNonce", args: [sender, nonceKey], blockTag: "pending",
    });
    return prepareTempoRequest?.({ ...request, nonce: Number(next) }, options);
  }
  return prepareTempoRequest?.(request, options);
};

const { block, transaction, transactionRequest } = tempoLocalnet.formatters;

export const envelopeConfig = {
  formatters: { block, transaction, transactionRequest },
  serializers: tempoLocalnet.serializers as NonNullable<Chain["serializers"]>,
  prepareTransactionRequest: [prepareRequest, prepareOptions] as PrepareHook,
};
