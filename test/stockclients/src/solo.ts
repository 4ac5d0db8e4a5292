// Sends the signed payments of its arguments while one producer is left, and waits for each in another way.
// It prints a line when every wait has begun, and fails if a client reports a failure.
import assert from "node:assert/strict";
import { JsonRpcProvider } from "ethers";
import { type Hex, createWalletClient, http, publicActions } from "viem";

const pollingInterval = 100;
const [rpcUrl, ...payments] = process.argv.slice(2);

// Each promise resolves when one wait has reached the last call of its first round of polling.
const firstRounds: Promise<void>[] = [];
function expectFirstRound(): () => void {
  let notify = () => {};
  firstRounds.push(new Promise((resolve) => (notify = resolve)));
  return notify;
}

function createProvider(lastMethod: string): JsonRpcProvider {
  const provider = new JsonRpcProvider(rpcUrl, undefined, { pollingInterval });
  const notify = expectFirstRound();
  let hasSentLastMethod = false;
  void provider.on("debug", ({ action, payload }: { action: string; payload?: unknown }) => {
    if (action === "receiveRpcResult" && hasSentLastMethod) notify();
    hasSentLastMethod ||= action === "sendRpcPayload" && JSON.stringify(payload).includes(lastMethod);
  });
  return provider;
}

async function waitWithEthersProvider(payment: string): Promise<boolean> {
  const provider = createProvider("eth_getTransactionReceipt");
  const { hash } = await provider.broadcastTransaction(payment);
  return (await provider.waitForTransaction(hash))?.status === 1;
}

async function waitWithEthersResponse(payment: string): Promise<boolean> {
  const response = await createProvider("eth_getBlockByNumber").broadcastTransaction(payment);
  return (await response.wait())?.status === 1;
}

async function waitWithViem(payment: string): Promise<boolean> {
  const notify = expectFirstRound();
  // Without retries, one refusal fails the test.
  const transport = http(rpcUrl, {
    retryCount: 0,
    onFetchRequest: (_, { body }) => (String(body).includes("eth_getBlockByNumber") ? notify() : undefined),
  });
  const client = createWalletClient({ transport, pollingInterval }).extend(publicActions);
  const hash = await client.sendRawTransaction({ serializedTransaction: payment as Hex });
  return (await client.waitForTransactionReceipt({ hash })).status === "success";
}

const outcomes = Promise.all([waitWithEthersProvider, waitWithEthersResponse, waitWithViem].map((wait, index) => wait(payments[index])));
await Promise.race([outcomes, Promise.all(firstRounds)]);
console.log("waiting");
assert.deepEqual(await outcomes, [true, true, true]);
process.exit(0);
