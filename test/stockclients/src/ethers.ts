import assert from "node:assert/strict";
import { JsonRpcProvider, Wallet, WebSocketProvider, ZeroHash, hexlify, toUtf8Bytes } from "ethers";
import { BlockRecorder, payUntilInputEnds, privateKey, rpcUrl, wsUrl } from "./environment.js";

// By default ethers caches a nonce for 250 ms, which is longer than a payment takes here.
const provider = new JsonRpcProvider(rpcUrl, undefined, { cacheTimeout: -1 });
const wallet = new Wallet(privateKey, provider);
const to = Wallet.createRandom().address;

const blocks = new BlockRecorder();
await new WebSocketProvider(wsUrl).on("block", (blockNumber: number) => blocks.record(blockNumber));

// Each payment reads its nonce from another gateway than the one that took the payment before it.
let paymentCount = 0n;
await payUntilInputEnds(async () => {
  paymentCount++;
  return (await wallet.sendTransaction({ to, value: 1n })).hash;
});

// Send each transaction type, and poll for the receipts.
const data = hexlify(toUtf8Bytes("invoice 42"));
const responses = [
  await wallet.sendTransaction({ to, value: 10n, type: 0 }),
  await wallet.sendTransaction({ to, value: 10n, type: 1, accessList: [{ address: to, storageKeys: [ZeroHash] }] }),
  await wallet.sendTransaction({ to, value: 10n, data }),
];
const receipts = await Promise.all(responses.map((response) => response.wait()));
assert.deepEqual(
  receipts.map((receipt) => [receipt?.type, receipt?.status]),
  [0, 1, 2].map((type) => [type, 1]),
);

// Read the history.
const receipt = receipts[2]!;
const block = (await provider.getBlock(receipt.blockHash, true))!;
assert.equal(block.number, receipt.blockNumber);
assert.equal(block.getPrefetchedTransaction(receipt.hash).data, data);
assert.equal(receipt.fee, receipt.gasUsed * block.baseFeePerGas!);
assert.equal((await receipt.getTransaction()).from, wallet.address);
assert.ok((await receipt.confirmations()) >= 1);
assert.equal(await provider.getBalance(to), paymentCount + 30n);
assert.equal(await provider.getCode(to), "0x");
assert.equal(await provider.getTransactionReceipt(ZeroHash), null);

// Each refusal gets ethers' own error code.
await Promise.all([
  assert.rejects(wallet.sendTransaction({ to, value: 99n, nonce: 0 }), { code: "NONCE_EXPIRED" }),
  assert.rejects(Wallet.createRandom(provider).sendTransaction({ to, value: 1n }), { code: "INSUFFICIENT_FUNDS" }),
  assert.rejects(provider.send("eth_sign", []), { code: "UNSUPPORTED_OPERATION" }),
]);

await blocks.checkThrough(receipt.blockNumber);
process.exit(0);
