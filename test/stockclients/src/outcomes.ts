// Makes one payment for each case of its argument, with a default client, waits for it, and prints what the client reports.
import { inspect } from "node:util";
import { JsonRpcProvider, Wallet, WebSocketProvider } from "ethers";
import { type Hex, createWalletClient, http, publicActions, webSocket } from "viem";
import { privateKeyToAccount } from "viem/accounts";

interface Case {
  client: "viem" | "ethers";
  url: string;
  privateKey: Hex;
}

const receiver = "0x1111111111111111111111111111111111111111";

// The polls that ethers makes for each new block fail outside any promise that the caller holds.
const pollFailureHandlers = new Map<string, (error: unknown) => void>();
process.on("unhandledRejection", (error) => {
  const text = inspect(error, { depth: 6 });
  for (const [hash, reject] of pollFailureHandlers) if (text.includes(hash)) return reject(error);
  throw error;
});

async function payWithViem({ url, privateKey }: Case): Promise<void> {
  const transport = url.startsWith("ws") ? webSocket(url) : http(url);
  const wallet = createWalletClient({ account: privateKeyToAccount(privateKey), transport }).extend(publicActions);
  await wallet.waitForTransactionReceipt({ hash: await wallet.sendTransaction({ chain: null, to: receiver, value: 1n }) });
}

async function payWithEthers({ url, privateKey }: Case): Promise<void> {
  const provider = url.startsWith("ws") ? new WebSocketProvider(url) : new JsonRpcProvider(url);
  const response = await new Wallet(privateKey, provider).sendTransaction({ to: receiver, value: 1n });
  await Promise.race([response.wait(), new Promise((_, reject) => pollFailureHandlers.set(response.hash, reject))]);
}

/** viem keeps the node's error in cause, and ethers in error. */
interface ClientError {
  code?: unknown;
  cause?: ClientError;
  error?: ClientError;
}

function isOutcomeUnknown(error: ClientError | undefined): boolean {
  return error !== undefined && (error.code === -32002 || isOutcomeUnknown(error.cause ?? error.error));
}

async function reportOutcome(testCase: Case): Promise<string> {
  try {
    await (testCase.client === "viem" ? payWithViem : payWithEthers)(testCase);
    return "success";
  } catch (error) {
    return isOutcomeUnknown(error as ClientError) ? "unknown" : `failure: ${String(error).slice(0, 300)}`;
  }
}

console.log(JSON.stringify(await Promise.all((JSON.parse(process.argv[2]) as Case[]).map(reportOutcome))));
process.exit(0);
