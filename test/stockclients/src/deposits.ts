// Listens for deposits with ethers and viem, both with their default settings, and pays one a second until standard
// input ends. It fails unless each listener has had each deposit once.
// Arguments: the URL to pay at, the authority's key, a payer's key, and the URLs to listen at.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { Contract, type ContractEventPayload, type EventLog, JsonRpcProvider, Wallet } from "ethers";
import { type Address, createPublicClient, erc20Abi, http } from "viem";

const [payUrl, authorityKey, payerKey, ...urls] = process.argv.slice(2);
const abi = [
  "function createAsset(string name, string symbol, uint8 decimals, address issuer)",
  "event AssetCreated(address indexed asset, string symbol)",
  "function mint(address to, uint256 amount)",
  "event Transfer(address indexed from, address indexed to, uint256 amount)",
];
const provider = new JsonRpcProvider(payUrl, undefined, { cacheTimeout: -1, pollingInterval: 100 });
const payer = new Wallet(payerKey, provider);
const authority = new Contract("0x5a5a000000000000000000000000000000000001", abi, new Wallet(authorityKey, provider));
const creation = await (await authority.createAsset("Deposit", "DEP", 2, payer)).wait();
const address = (creation.logs[0] as EventLog).args.asset as Address;
const merchant = Wallet.createRandom().address as Address;

const received = new Map<string, string[]>();
for (const url of urls) {
  const [ofEthers, ofViem]: string[][] = [[], []];
  received.set(`ethers at ${url}`, ofEthers).set(`viem at ${url}`, ofViem);
  const contract = new Contract(address, abi, new JsonRpcProvider(url));
  await contract.on(contract.filters.Transfer(null, merchant), (event: ContractEventPayload) => {
    ofEthers.push(event.log.transactionHash);
  });
  createPublicClient({ transport: http(url) }).watchContractEvent({
    address, abi: erc20Abi, eventName: "Transfer", args: { to: merchant }, fromBlock: BigInt(creation.blockNumber),
    onLogs: (logs) => ofViem.push(...logs.map((log) => log.transactionHash)),
  });
}

// Neither library says when its listener has started. It has once it gets a deposit.
const asset = new Contract(address, abi, payer);
const pay = async (): Promise<string> => (await (await asset.mint(merchant, 100n)).wait()).hash;
const paid: string[] = [];
while ([...received.values()].some((hashes) => hashes.length === 0)) paid.push(await pay());
const firstRequiredIndex = paid.length;
let hasInputEnded = false;
process.stdin.on("end", () => (hasInputEnded = true)).resume();
do {
  paid.push(await pay());
  console.log(paid.length);
} while (!hasInputEnded || paid.length < firstRequiredIndex + 6);

for (const [name, hashes] of received) {
  while (!hashes.includes(paid.at(-1)!)) await sleep(100);
  assert.ok(paid.indexOf(hashes[0]) < firstRequiredIndex, name);
  assert.deepEqual(hashes, paid.slice(paid.indexOf(hashes[0])), name);
}
process.exit(0);
