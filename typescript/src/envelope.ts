// The parts of a viem chain that sign envelopes. The format is Tempo's transaction type 0x76, which viem implements.
import { type Address, type Chain, type Hex, maxUint256 } from "viem";
import { readContract } from "viem/actions";
import { Transaction } from "viem/tempo";
import { tempoLocalnet } from "viem/tempo/chains";

import { nonceAbi, nonceAddress } from "./contracts.js";

type PrepareHook = Extract<NonNullable<Chain["prepareTransactionRequest"]>, readonly unknown[]>;

const [prepareTempoRequest, prepareOptions] = tempoLocalnet.prepareTransactionRequest as PrepareHook;

/**
 * Differs from Tempo's hook in two ways. It leaves a plain transfer alone, where Tempo's turns concurrent ones into
 * envelopes, which a chain refuses until it activates them. And it reads the next nonce of a nonce key, where Tempo's
 * signs 0.
 */
const prepareRequest: PrepareHook[0] = async (request, options) => {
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

export function hasExpiringNonce(serializedTransaction: Hex): boolean {
  if (!serializedTransaction.startsWith("0x76")) return false;
  return Transaction.deserialize(serializedTransaction as `0x76${string}`).nonceKey === maxUint256;
}

const { block, transaction, transactionRequest } = tempoLocalnet.formatters;

export const envelopeConfig = {
  formatters: { block, transaction, transactionRequest },
  serializers: tempoLocalnet.serializers as NonNullable<Chain["serializers"]>,
  prepareTransactionRequest: [prepareRequest, prepareOptions] as PrepareHook,
};
