// Makes equal purchases with default clients that share one key, and fails unless every reported success is paid.
// Arguments: the balancer's URL, and two private keys.
import assert from "node:assert/strict";
import { JsonRpcProvider, Wallet } from "ethers";
import { type Address, type Hex, createPublicClient, createWalletClient, http } from "viem";
import { generatePrivateKey, privateKeyToAccount, privateKeyToAddress } from "viem/accounts";

const [url, ethersKey, viemKey] = process.argv.slice(2) as [string, Hex, Hex];
const value = 5n;
const reader = createPublicClient({ transport: http(url) });

type Purchase = (to: Address) => Promise<unknown>;

/** Runs the workers at once. Each makes purchaseCount purchases, one after the other. */
async function checkPurchases(name: string, workers: Purchase[], purchaseCount: number): Promise<void> {
  const to = privateKeyToAddress(generatePrivateKey());
  let successCount = 0n;
  const errors = new Set<string>();
  await Promise.all(
    workers.map(async (purchase) => {
      for (let index = 0; index < purchaseCount; index++) {
        await purchase(to).then(
          () => successCount++,
          (error) => errors.add(error.error?.message ?? error.details ?? error.info?.error?.message ?? error.message),
        );
      }
    }),
  );
  const paidCount = (await reader.getBalance({ address: to, blockTag: "pending" })) / value;
  console.log(`${name}: ${successCount} successes, ${paidCount} paid`);
  if (successCount === 0n || successCount !== paidCount) process.exitCode = 1;
  for (const message of errors) assert.match(message, /^(already known|nonce too low)/);
}

function createEthersWorker(provider = new JsonRpcProvider(url)): Purchase {
  return (to) => new Wallet(ethersKey, provider).sendTransaction({ to, value });
}

function createViemWorker(method: "sendTransaction" | "sendTransactionSync"): Purchase {
  const client = createWalletClient({ account: privateKeyToAccount(viemKey), transport: http(url) });
  return (to) => client[method]({ chain: null, to, value });
}

const repeat = (count: number, create: () => Purchase) => Array.from({ length: count }, create);

async function checkEthers(): Promise<void> {
  await checkPurchases("ethers, sequential", [createEthersWorker()], 5);
  const shared = new JsonRpcProvider(url);
  await checkPurchases("ethers, one batch", repeat(5, () => createEthersWorker(shared)), 1);
  // The copies of one payment reach all gateways at once.
  const unbatched = new JsonRpcProvider(url, undefined, { batchMaxCount: 1 });
  await checkPurchases("ethers, several gateways", repeat(8, () => createEthersWorker(unbatched)), 3);
  await checkPurchases("ethers, three providers", repeat(3, () => createEthersWorker()), 2);
}

async function checkViem(): Promise<void> {
  for (const method of ["sendTransaction", "sendTransactionSync"] as const) {
    await checkPurchases(`viem ${method}, three clients`, repeat(3, () => createViemWorker(method)), 2);
  }
}

await Promise.all([checkEthers(), checkViem()]);
process.exit();
