// Times the TypeScript SDK as main.go does the Go SDK. Build typescript/ first.
// Usage: node measure.mjs URL OPERATOR_TOKEN GENESIS_FILE
import { readFileSync } from "node:fs";
import { createWalletClient, http, keccak256, toHex } from "../../typescript/node_modules/viem/_esm/index.js";
import { privateKeyToAccount } from "../../typescript/node_modules/viem/_esm/accounts/index.js";
import { defineZanzibarChain, parseGenesis, provePayment, sendPayment } from "../../typescript/build/src/index.js";

const paymentCount = 200;
const [url, token, genesisPath] = process.argv.slice(2);
const genesis = await parseGenesis(readFileSync(genesisPath, "utf8"));
const account = privateKeyToAccount(keccak256(toHex("zanzibar devnet wallet 1000")));
const chain = defineZanzibarChain({ id: 1234, url, token });
const client = createWalletClient({ account, chain, transport: http() });

const totals = { payment: { wall: 0, cpu: 0 }, proof: { wall: 0, cpu: 0 } };
async function measure(total, run) {
  const [startTime, startUsage] = [performance.now(), process.cpuUsage()];
  const result = await run();
  const usage = process.cpuUsage(startUsage);
  total.wall += (performance.now() - startTime) / paymentCount;
  total.cpu += (usage.user + usage.system) / 1000 / paymentCount;
  return result;
}
for (let index = 0; index < paymentCount; index++) {
  const receipt = await measure(totals.payment, () => sendPayment(client, { to: account.address, value: 1n }));
  await measure(totals.proof, () => provePayment(client, genesis, receipt.transactionHash));
}
for (const [name, { wall, cpu }] of Object.entries(totals)) {
  console.log(`${name}: ${wall.toFixed(1)} ms, and ${cpu.toFixed(1)} ms of CPU`);
}
