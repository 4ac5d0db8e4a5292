// A merchant against a running devnet. The Go test in test/typescript bundles it, and runs it in Node and in a browser.
import { createWalletClient, type Hash, type Hex, http, stringToHex } from "viem";
import { privateKeyToAccount } from "viem/accounts";

import { followPayments, parseGenesis, provePayment } from "../src/index.js";
import { checkFields, checkVectors } from "./vectors.js";

interface Settings {
  genesis: object;
  /** The test kills the first gateway on request. The last one serves the calls. */
  gatewayURLs: string[];
  privateKey: Hex;
}

/** Pays, follows and proves, until it has seen both kinds of proof and a payment after a failover. Returns a summary. */
export async function runMerchant(controlURL: string): Promise<string> {
  const vectorCount = await checkVectors(await (await fetch(`${controlURL}/vectors`)).json());
  const settings: Settings = await (await fetch(`${controlURL}/settings`)).json();
  const genesis = parseGenesis(settings.genesis);
  const wallet = createWalletClient({ account: privateKeyToAccount(settings.privateKey), transport: http(settings.gatewayURLs.at(-1)) });
  const transfer = { to: "0x1000000000000000000000000000000000000002", value: 10n ** 20n + 1n } as const;
  const memo = stringToHex("invoice 42");
  const provenStatuses = new Set<string>();
  let failoverCount = 0;
  let finalCount = 0;
  let pendingHash: Hash | undefined;

  for await (const event of followPayments({ urls: settings.gatewayURLs, addresses: [wallet.account.address], onFailover: () => failoverCount++ })) {
    if (event.type === "payment") {
      const expected = { ...transfer, hash: pendingHash, from: wallet.account.address, blockNumber: event.blockNumber, transactionIndex: event.transactionIndex };
      checkFields("event", event, { ...expected, memo });
      const payment = await provePayment(wallet, genesis, event.hash);
      checkFields("proven payment", payment, { ...expected, memo });
      provenStatuses.add(payment.status);
      if (event.status !== "final") continue;
      pendingHash = undefined;
      if (++finalCount === 1) await fetch(`${controlURL}/kill`, { method: "POST" });
      else if (provenStatuses.size === 2 && failoverCount > 0) break;
    }
    pendingHash ??= await wallet.sendTransaction({ chain: null, ...transfer, data: memo });
  }
  return `${vectorCount} vectors; proved ${[...provenStatuses].sort().join(" and ")}`;
}
