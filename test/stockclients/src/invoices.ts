// Pays invoices with default ethers and viem until standard input ends. Like many programs, it signs again after a
// plain failure. It fails if an invoice was paid twice or not at all, or if a client saw a failure.
// Arguments: a gateway's URL for the final check, the balancer's URL, and one private key for each payer.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { JsonRpcProvider, Wallet } from "ethers";
import { type Address, type Hex, createPublicClient, createWalletClient, http, publicActions } from "viem";
import { generatePrivateKey, privateKeyToAccount, privateKeyToAddress } from "viem/accounts";

const [checkUrl, url, ...keys] = process.argv.slice(2) as [string, string, ...Hex[]];
// ethers must not sign with the nonce that it has cached for its previous payment.
const pauseMilliseconds = 300;

type Pay = (to: Address) => Promise<unknown>;

// The payers of one process share a provider, and with it the cached block number that ethers reads beside a send.
const provider = new JsonRpcProvider(url);

function createPayer(key: Hex, index: number): Pay {
  const wallet = new Wallet(key, provider);
  const client = createWalletClient({ account: privateKeyToAccount(key), transport: http(url) }).extend(publicActions);
  const payers: Pay[] = [
    (to) => wallet.sendTransaction({ to, value: 1n }),
    (to) => client.sendTransactionSync({ chain: null, to, value: 1n }),
    (to) => wallet.sendTransaction({ to, value: 1n }),
    (to) => client.sendTransaction({ chain: null, to, value: 1n }),
    async (to) => (await wallet.sendTransaction({ to, value: 1n })).wait(),
    async (to) => {
      const hash = await client.sendTransaction({ chain: null, to, value: 1n });
      return client.waitForTransactionReceipt({ hash });
    },
  ];
  return payers[index % payers.length];
}

/** Reports whether an error of either client has the code -32002 or 4, which forbid a second signature. */
function isOutcomeOpen(error: any): boolean {
  return error != null && ([-32002, 4].includes(error.code) || isOutcomeOpen(error.error ?? error.cause));
}

const invoices: { to: Address; isOpen: boolean }[] = [];
const failures: string[] = [];
let hasInputEnded = false;
process.stdin.on("end", () => (hasInputEnded = true)).resume();

async function payInvoices(pay: Pay): Promise<void> {
  while (!hasInputEnded) {
    const invoice = { to: privateKeyToAddress(generatePrivateKey()), isOpen: false };
    invoices.push(invoice);
    for (let isDone = false; !isDone; await sleep(pauseMilliseconds * (1 + Math.random()))) {
      try {
        await pay(invoice.to);
        isDone = true;
      } catch (error: any) {
        isDone = invoice.isOpen = isOutcomeOpen(error);
        if (!isDone) failures.push(error.details ?? error.message.slice(0, 300));
      }
    }
    console.log(invoice.to);
  }
}

await Promise.all(keys.map((key, index) => payInvoices(createPayer(key, index))));

const reader = createPublicClient({ transport: http(checkUrl, { batch: true }) });
const balances = await Promise.all(invoices.map(({ to }) => reader.getBalance({ address: to, blockTag: "pending" })));
const summary = {
  paidTwiceCount: balances.filter((balance) => balance > 1n).length,
  unpaidCount: balances.filter((balance, index) => balance === 0n && !invoices[index].isOpen).length,
  failures: [...new Set(failures)],
};
console.error(`${invoices.length} invoices, ${invoices.filter(({ isOpen }) => isOpen).length} with an open outcome`);
assert.deepEqual(summary, { paidTwiceCount: 0, unpaidCount: 0, failures: [] });
process.exit(0);
