// Reads the payments of the arguments, and their full blocks, as a stranger's program would.
import assert from "node:assert/strict";
import { JsonRpcProvider } from "ethers";
import { createPublicClient, defineChain, type Hash, http } from "viem";
import { tempoLocalnet } from "viem/tempo/chains";

const [url, ...hashes] = process.argv.slice(2) as [string, ...Hash[]];
const plain = createPublicClient({ transport: http(url) });
const chain = defineChain({
  id: await plain.getChainId(), name: "Zanzibar", nativeCurrency: { name: "Unit", symbol: "UNIT", decimals: 18 },
  rpcUrls: { default: { http: [url] } }, formatters: tempoLocalnet.formatters,
});
const withEnvelopes = createPublicClient({ chain, transport: http() });
const provider = new JsonRpcProvider(url);

for (const hash of hashes) {
  const { blockNumber, transactionIndex } = await plain.getTransactionReceipt({ hash });
  for (const client of [plain, withEnvelopes as unknown as typeof plain]) {
    assert.equal((await client.getTransaction({ hash })).hash, hash);
    const block = await client.getBlock({ blockNumber, includeTransactions: true });
    assert.equal(block.transactions[transactionIndex].hash, hash);
  }
  assert.equal((await provider.getTransaction(hash))?.hash, hash);
  assert.equal((await provider.getTransactionReceipt(hash))?.hash, hash);
  assert.equal((await provider.getBlock(blockNumber, true))?.prefetchedTransactions[transactionIndex].hash, hash);
}
provider.destroy();
