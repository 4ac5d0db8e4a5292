import assert from "node:assert/strict";
import {
  BaseError,
  BlockNotFoundError,
  FeeCapTooLowError,
  InsufficientFundsError,
  IntrinsicGasTooLowError,
  NonceTooHighError,
  NonceTooLowError,
  TransactionReceiptNotFoundError,
  createPublicClient,
  createWalletClient,
  defineChain,
  http,
  publicActions,
  stringToHex,
  webSocket,
  zeroHash,
} from "viem";
import { generatePrivateKey, privateKeyToAccount, privateKeyToAddress } from "viem/accounts";
import {
  BlockRecorder,
  isLogDown,
  payUntilInputEnds,
  privateKey,
  rpcUrl,
  wsUrl,
} from "./environment.js";

const chain = defineChain({
  id: await createPublicClient({ transport: http(rpcUrl) }).getChainId(),
  name: "Zanzibar",
  nativeCurrency: { name: "Unit", symbol: "UNIT", decimals: 18 },
  rpcUrls: { default: { http: [rpcUrl], webSocket: [wsUrl] } },
});
const account = privateKeyToAccount(privateKey);
// Without retries, one refusal fails the test.
const transport = http(rpcUrl, { retryCount: 0 });
const client = createWalletClient({ account, chain, transport }).extend(publicActions);
const to = privateKeyToAddress(generatePrivateKey());

const blocks = new BlockRecorder();
createPublicClient({ chain, transport: webSocket() }).watchBlockNumber({
  onBlockNumber: (blockNumber) => blocks.record(Number(blockNumber)),
  onError: (error) => assert.fail(error),
});

// Send and wait. Each promised position must become final.
const promises: { transactionHash: `0x${string}`; blockNumber: bigint; transactionIndex: number }[] = [];
await payUntilInputEnds(async () => {
  const receipt = await client.sendTransactionSync({ to, value: 1n });
  assert.equal(receipt.status, "success");
  const { confirmation } = receipt as { confirmation?: string };
  assert.equal(receipt.blockHash === zeroHash, confirmation === "preconfirmed");
  assert.ok(confirmation === "final" || (confirmation === "preconfirmed" && !isLogDown), confirmation);
  promises.push(receipt);
  return receipt.transactionHash;
});

// Send each transaction type, and poll for the receipts.
const data = stringToHex("invoice 42");
const hashes = [
  await client.sendTransaction({ to, value: 10n, type: "legacy" }),
  await client.sendTransaction({ to, value: 10n, type: "eip2930", accessList: [{ address: to, storageKeys: [zeroHash] }] }),
  await client.sendTransaction({ to, value: 10n, data }),
];
const receipts = await Promise.all(hashes.map((hash) => client.waitForTransactionReceipt({ hash })));
assert.deepEqual(
  receipts.map((receipt) => receipt.type),
  ["legacy", "eip2930", "eip1559"],
);
for (const promise of promises) {
  const receipt = await client.getTransactionReceipt({ hash: promise.transactionHash });
  assert.deepEqual([receipt.blockNumber, receipt.transactionIndex], [promise.blockNumber, promise.transactionIndex]);
}

// Read the history.
const receipt = receipts[2];
const block = await client.getBlock({ blockHash: receipt.blockHash, includeTransactions: true });
assert.equal(block.number, receipt.blockNumber);
assert.equal(block.transactions[receipt.transactionIndex].input, data);
assert.equal(block.baseFeePerGas, receipt.effectiveGasPrice);
assert.equal((await client.getTransaction({ hash: hashes[2] })).from, account.address.toLowerCase());
assert.equal(await client.getBalance({ address: to }), BigInt(promises.length) + 30n);
assert.equal(await client.getCode({ address: to }), undefined);
assert.deepEqual(await client.getLogs({ address: to }), []);
assert.equal((await client.getFeeHistory({ blockCount: 2, rewardPercentiles: [50] })).baseFeePerGas.length, 3);

// Each refusal becomes viem's own error class.
async function assertFailure(call: Promise<unknown>, errorClass: new (...args: never[]) => Error): Promise<void> {
  await assert.rejects(call, (error: BaseError) => error.walk((cause) => cause instanceof errorClass) !== null);
}
const nonce = await client.getTransactionCount({ address: account.address, blockTag: "pending" });
const unfundedAccount = privateKeyToAccount(generatePrivateKey());
await Promise.all([
  assertFailure(client.sendTransaction({ to, value: 99n, nonce: 0 }), NonceTooLowError),
  assertFailure(client.sendTransaction({ to, nonce: nonce + 5 }), NonceTooHighError),
  assertFailure(client.sendTransaction({ account: unfundedAccount, to, value: 1n }), InsufficientFundsError),
  assertFailure(client.sendTransaction({ to, gas: 20_000n }), IntrinsicGasTooLowError),
  assertFailure(client.sendTransaction({ to, maxFeePerGas: 1n, maxPriorityFeePerGas: 0n }), FeeCapTooLowError),
  assertFailure(client.getTransactionReceipt({ hash: zeroHash }), TransactionReceiptNotFoundError),
  assertFailure(client.getBlock({ blockNumber: 1n << 40n }), BlockNotFoundError),
]);

await blocks.checkThrough(Number(receipt.blockNumber));
process.exit(0);
