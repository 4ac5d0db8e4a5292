// The parts of a viem chain that sign envelopes. The format is Tempo's transaction type 0x76, which viem implements.
import { type Address, type Chain, maxUint256 } from "viem";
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

/**
 * Differs from Tempo's hook in two ways. It leaves a plain transfer alone, where Tempo's turns concurrent ones into
 * envelopes, which a chain refuses until it activates them. And it reads the next nonce of a nonce key, where Tempo's
 * signs 0.
 */
const prepareRequest: PrepareHook[0] = async (given, options) => {
  const request = convertNonceKey(given);
  if (!Transaction.isTempo(request)) return request;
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
