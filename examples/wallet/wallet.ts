// A wallet on stock viem: it pays, shows the preconfirmation, and waits until it is final.
// Usage: npm start -- [GATEWAY_URL...]
// On a private chain, set ZANZIBAR_TOKEN to a token for the sender's address.
import { setTimeout as sleep } from "node:timers/promises";
import { type BaseError, createWalletClient, fallback, type Hex, http, keccak256, publicActions, stringToHex } from "viem";
import { privateKeyToAccount } from "viem/accounts";

const gatewayUrls = process.argv.length > 2 ? process.argv.slice(2) : ["http://127.0.0.1:8545"];

const token = process.env.ZANZIBAR_TOKEN;
const fetchOptions = token ? { headers: { Authorization: `Bearer ${token}` } } : {};

type StatusMethod = {
  Method: "zanzibar_getTransactionStatus";
  Parameters: [Hex];
  ReturnType: { status: string; blockNumber: Hex; transactionIndex: Hex };
};

function getDevnetAccount(index: number) {
  return privateKeyToAccount(keccak256(stringToHex(`zanzibar devnet wallet ${index}`)));
}

const wallet = createWalletClient({
  account: getDevnetAccount(2),
  // At the path /wallet, blocks come without other people's payments.
  transport: fallback(gatewayUrls.map((url) => http(url.replace(/\/?$/, "/wallet"), { fetchOptions }))),
}).extend(publicActions);

// Behind `fallback`, an error describes only the last gateway: an earlier one may have taken the payment.
// So the wallet signs once and repeats those bytes, which can never pay twice. A real wallet stores them first.
async function sendUntilConfirmed(serializedTransaction: Hex) {
  for (const deadline = Date.now() + 60_000; ; await sleep(500)) {
    try {
      return await wallet.sendRawTransactionSync({ serializedTransaction });
    } catch (error) {
      const { code, details } = error as BaseError & { code?: number };
      if (code === -32000 && /^nonce too low|permanently rejected/.test(details)) {
        throw new Error(`declined (${details}); the payment will never execute, so it is safe to sign again`);
      }
      // Any other refusal may end, and a gateway that got an earlier attempt can still deliver its copy.
      if (code === -32000) {
        throw new Error(`declined (${details}) for now; sign no new payment, and send these bytes again: ${serializedTransaction}`);
      }
      // The error is only quoted, because its code would tell a caller that the payment was not taken.
      if (Date.now() > deadline) {
        throw new Error(`the outcome is unknown (${details}); sign no new payment, and send these bytes again: ${serializedTransaction}`);
      }
    }
  }
}

const receiver = getDevnetAccount(3).address;
const request = await wallet.prepareTransactionRequest({ chain: null, to: receiver, value: 1000n, data: stringToHex("invoice 42") });
const promised = await sendUntilConfirmed(await wallet.signTransaction({ ...request, chain: null }));
// The confirmation is "preconfirmed", or "final" while the log is down.
const { confirmation } = promised as typeof promised & { confirmation: string };
console.log(`${confirmation}: ${promised.transactionHash} in block ${promised.blockNumber}, index ${promised.transactionIndex}`);

// A read that fails says nothing about the payment, so it is repeated. Unlike a receipt, the status also shows a
// rejection: after a void, another payment of this key may take the nonce.
async function waitUntilFinal(hash: Hex) {
  for (const deadline = Date.now() + 60_000; Date.now() < deadline; await sleep(200)) {
    const answer = await wallet.request<StatusMethod>({ method: "zanzibar_getTransactionStatus", params: [hash] }).catch(() => undefined);
    if (answer?.status === "final") return answer;
    if (answer?.status === "rejected") throw new Error(`${hash} is rejected, and will never execute`);
  }
  throw new Error(`the outcome is unknown; sign no new payment, and ask for the status of ${hash}`);
}

const final = await waitUntilFinal(promised.transactionHash);
console.log(`final: block ${BigInt(final.blockNumber)}, index ${BigInt(final.transactionIndex)}`);
// The payment is made, so a refused read must not look like a failure that invites a second one.
console.log(`balance of ${receiver}: ${await wallet.getBalance({ address: receiver }).catch(() => "unavailable")}`);
