import { type Address, type Chain, defineChain, defineTransactionReceipt, getAddress } from "viem";

import { envelopeConfig } from "./envelope.js";
import { decodeListedTransfers, type Transfer } from "./transfers.js";

export type ZanzibarChainOptions = {
  /** The chain ID, which the operator publishes. */
  id: number;
  /** The HTTP or HTTPS URL of a gateway or a load balancer. The chain uses the path /wallet below it. */
  url: string;
  /** The address token, on a private node. To renew tokens, set the transport's Authorization header instead. */
  token?: string;
  name?: string;
  nativeCurrency?: Chain["nativeCurrency"];
};

/** The fields that Zanzibar adds to a receipt. */
export type ReceiptExtension = {
  confirmation: "preconfirmed" | "provisional" | "final";
  /** Is set if an earlier call had the same bytes, which are paid once. */
  duplicate?: true;
  /** These two are absent for a plain transfer. transfers has those that the caller may read. */
  feePayer?: Address;
  transfers?: Transfer[];
};

function formatReceiptExtension({ confirmation, duplicate, feePayer, transfers }: ReceiptExtension): ReceiptExtension {
  return {
    confirmation,
    ...(duplicate && { duplicate }),
    ...(feePayer && { feePayer: getAddress(feePayer) }),
    ...(transfers && { transfers: decodeListedTransfers(transfers, "receipt.transfers") }),
  };
}

const formatters = {
  ...envelopeConfig.formatters,
  transactionReceipt: defineTransactionReceipt({ format: formatReceiptExtension }),
};

export type ZanzibarChain = Omit<Chain, "formatters"> & { formatters: typeof formatters };

const blockIntervalMilliseconds = 1000;
const receiptPollMilliseconds = 250;

/** Returns a viem chain whose clients sign envelopes, read the pending state, and download no payments of others. */
export function defineZanzibarChain(options: ZanzibarChainOptions): ZanzibarChain {
  const url = new URL(options.url);
  if (url.protocol !== "http:" && url.protocol !== "https:") {
    throw new TypeError(`url has the protocol ${url.protocol}, expected http: or https:`);
  }
  url.pathname = url.pathname.replace(/(\/wallet)?\/?$/, "/wallet");
  if (options.token) url.searchParams.set("token", options.token);
  return defineChain({
    id: options.id,
    name: options.name ?? "Zanzibar",
    nativeCurrency: options.nativeCurrency ?? { name: "Unit", symbol: "UNIT", decimals: 18 },
    rpcUrls: { default: { http: [url.href], webSocket: [url.href.replace(/^http/, "ws")] } },
    blockTime: blockIntervalMilliseconds,
    // This makes "pending" the default block tag.
    experimental_preconfirmationTime: receiptPollMilliseconds,
    // viem would search full blocks for another payment with the same nonce, and return that one's receipt.
    supportsTransactionReplacementDetection: false,
    ...envelopeConfig,
    formatters,
  });
}
