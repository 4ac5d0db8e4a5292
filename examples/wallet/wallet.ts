// A wallet on stock viem: it pays, shows the preconfirmation, and waits for the final receipt.
// Usage: npm start -- [GATEWAY_URL...]
import { createWalletClient, fallback, http, keccak256, publicActions, stringToHex } from "viem";
import { privateKeyToAccount } from "viem/accounts";

const gatewayUrls = process.argv.length > 2 ? process.argv.slice(2) : ["http://127.0.0.1:8545"];

function getDevnetAccount(index: number) {
  return privateKeyToAccount(keccak256(stringToHex(`zanzibar devnet wallet ${index}`)));
}

const wallet = createWalletClient({
  account: getDevnetAccount(2),
  // Sending the same signed bytes to another gateway never pays twice.
  transport: fallback(gatewayUrls.map((url) => http(url))),
  pollingInterval: 200,
}).extend(publicActions);

const receiver = getDevnetAccount(3).address;
const promised = await wallet.sendTransactionSync({
  chain: null,
  to: receiver,
  value: 1000n,
  data: stringToHex("invoice 42"),
});
// The confirmation is "preconfirmed", or "final" while the log is down.
const { confirmation } = promised as typeof promised & { confirmation: string };
console.log(`${confirmation}: ${promised.transactionHash} in block ${promised.blockNumber}, index ${promised.transactionIndex}`);

const receipt = await wallet.waitForTransactionReceipt({ hash: promised.transactionHash });
console.log(`final: block ${receipt.blockNumber}, index ${receipt.transactionIndex}`);
console.log(`balance of ${receiver}: ${await wallet.getBalance({ address: receiver })}`);
