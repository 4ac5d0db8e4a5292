// Stock viem uses every payment type, with the three properties that it has for a Tempo chain.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import {
  type Address, createPublicClient, createWalletClient, defineChain, encodeFunctionData, erc20Abi, type Hex, http,
  keccak256, parseAbi, parseEventLogs, publicActions, stringToHex, webSocket, zeroAddress,
} from "viem";
import { generatePrivateKey, privateKeyToAccount, privateKeyToAddress } from "viem/accounts";
import { Account, Actions, Transaction } from "viem/tempo";
import { tempoLocalnet } from "viem/tempo/chains";
import { rpcUrl, wsUrl } from "./environment.js";
import { authorityAddress, authorityKey, getUnixTime, holdsAddress, runCases, signatures, takeKey } from "./functions.js";

const plain = createPublicClient({ transport: http(rpcUrl) });
const { formatters, serializers, prepareTransactionRequest } = tempoLocalnet;
const chain = defineChain({
  id: await plain.getChainId(), name: "Zanzibar", nativeCurrency: { name: "Unit", symbol: "UNIT", decimals: 18 },
  rpcUrls: { default: { http: [rpcUrl] } }, formatters, serializers, prepareTransactionRequest,
});
const abi = [...erc20Abi, ...parseAbi(signatures)] as const;
const blockTag = "pending";

const connect = <Signer extends Account.Account | ReturnType<typeof privateKeyToAccount>>(account: Signer) =>
  createWalletClient({ account, chain, transport: http() }).extend(publicActions);
const takeWallet = () => connect(privateKeyToAccount(takeKey()));
const createAddress = () => privateKeyToAddress(generatePrivateKey());
const getBalance = (address: Address) => plain.getBalance({ address, blockTag });
const getAssetBalance = (address: Address, owner: Address) =>
  plain.readContract({ address, abi, functionName: "balanceOf", args: [owner], blockTag });
const authority = connect(privateKeyToAccount(authorityKey));
const asAuthority = { address: authorityAddress, abi, nonceKey: "expiring" } as const;

async function createAsset(issuer: ReturnType<typeof takeWallet>, owner: Address, amount: bigint): Promise<Address> {
  const { logs } = await authority.writeContractSync({
    ...asAuthority, functionName: "createAsset", args: ["Test dollar", "USD", 2, issuer.account.address],
  });
  const { asset } = parseEventLogs({ abi, logs, eventName: "AssetCreated" })[0].args;
  await issuer.writeContractSync({ address: asset, abi, functionName: "mint", args: [owner, amount] });
  return asset;
}

await runCases({
  async "a sponsored split"() {
    const [funder, sponsor] = [takeWallet(), privateKeyToAccount(takeKey())];
    const buyer = connect(privateKeyToAccount(generatePrivateKey()));
    const [seller, courier] = [createAddress(), createAddress()];
    await funder.sendTransactionSync({ to: buyer.account.address, value: 1000n });
    const calls = [{ to: seller, value: 950n, data: stringToHex("order 7") }, { to: courier, value: 50n }];
    const tooMuch = [...calls, { to: courier, value: 1n }];
    await assert.rejects(buyer.sendTransactionSync({ calls: tooMuch, feePayer: sponsor }), /insufficient funds/);

    const hash = await buyer.sendTransaction({ calls, feePayer: sponsor });
    const receipt = await buyer.waitForTransactionReceipt({ hash });
    assert.deepEqual([receipt.status, receipt.type, receipt.feePayer], ["success", "tempo", sponsor.address.toLowerCase()]);
    assert.deepEqual(await Promise.all([buyer.account.address, seller, courier].map(getBalance)), [0n, 950n, 50n]);
    const transaction = await buyer.getTransaction({ hash });
    assert.equal(keccak256(await Transaction.serialize({ ...transaction, nonce: Number(transaction.nonce) } as never)), hash);
    const block = await plain.getBlock({ blockHash: receipt.blockHash, includeTransactions: true });
    assert.equal(block.transactions[receipt.transactionIndex].value, 950n);
  },

  async "one intent with two sponsors"() {
    const [sender, to] = [takeWallet(), createAddress()];
    const sponsors = [takeKey(), takeKey()].map((key) => privateKeyToAccount(key));
    const validBefore = getUnixTime() + 4;
    const request = await sender.prepareTransactionRequest({ to, value: 5n, feePayer: sponsors[0], validBefore });
    const [first, second] = await Promise.all(sponsors.map((feePayer) => sender.signTransaction({ ...request, feePayer } as never)));
    assert.notEqual(first, second);
    await sender.sendRawTransactionSync({ serializedTransaction: first });
    for (const delaySeconds of [0, 6]) {
      await sleep(1000 * delaySeconds);
      for (const serializedTransaction of [first, second]) {
        assert.equal((await sender.sendRawTransactionSync({ serializedTransaction })).transactionHash, keccak256(first));
        assert.equal(await sender.sendRawTransaction({ serializedTransaction }), keccak256(first));
      }
    }
    assert.equal(await getBalance(to), 5n);
  },

  async "validity windows and refused fields"() {
    const [sender, to] = [takeWallet(), createAddress()];
    await assert.rejects(sender.sendTransactionSync({ to, value: 1n, validBefore: getUnixTime() - 5 }), /expired/);
    await assert.rejects(sender.sendTransactionSync({ to, value: 1n, validAfter: getUnixTime() + 60 }), /not yet valid/);
    await assert.rejects(sender.sendTransactionSync({ to, value: 1n, feeToken: 1n }), /unsupported field: feeToken/);
    assert.equal(await getBalance(to), 0n);
  },

  async "nonce keys and concurrent sends"() {
    const [sender, to] = [takeWallet(), createAddress()];
    for (const expected of [0n, 1n]) {
      const nonce = await Actions.nonce.getNonce(sender, { account: sender.account.address, nonceKey: 7n, blockTag });
      assert.equal(nonce, expected);
      await sender.sendTransactionSync({ to, value: 1n, nonceKey: 7n, nonce: Number(nonce) });
    }
    await Promise.all(Array.from({ length: 20 }, () => sender.sendTransactionSync({ to, value: 1n })));
    assert.equal(await getBalance(to), 22n);
  },

  async "a freeze"() {
    const [funder, victim, rescue] = [takeWallet(), takeWallet(), createAddress()];
    const { address } = victim.account;
    const balance = await getBalance(address);
    await assert.rejects(funder.writeContractSync({ address: authorityAddress, abi, functionName: "freeze", args: [address] }), /unauthorized/);
    await authority.writeContractSync({ ...asAuthority, functionName: "freeze", args: [address] });
    assert.equal(await plain.readContract({ address: authorityAddress, abi, functionName: "isFrozen", args: [address], blockTag }), true);
    await assert.rejects(victim.sendTransactionSync({ to: rescue, value: 1n }), /account is frozen/);
    await assert.rejects(funder.sendTransactionSync({ to: address, value: 1n }), /account is frozen/);
    await authority.writeContractSync({ ...asAuthority, functionName: "moveFrozenFunds", args: [address, rescue, zeroAddress] });
    await authority.writeContractSync({ ...asAuthority, functionName: "unfreeze", args: [address] });
    await funder.sendTransactionSync({ to: address, value: 1n });
    assert.deepEqual([await getBalance(address), await getBalance(rescue)], [1n, balance]);
  },

  async "an asset with its logs"() {
    const [issuer, owner, to] = [takeWallet(), takeWallet(), createAddress()];
    const streamed: (Hex | Error)[] = [];
    const subscriber = createPublicClient({ transport: webSocket(wsUrl) });
    subscriber.watchContractEvent({
      abi, eventName: "Transfer", args: { to }, onLogs: (logs) => streamed.push(...logs.map((log) => log.transactionHash)),
      onError: (error) => streamed.push(error),
    });
    const { subscriptions } = await subscriber.transport.getRpcClient();
    while (subscriptions.size === 0 && streamed.length === 0) await sleep(10);
    const token = await createAsset(issuer, owner.account.address, 1000n);
    const memo = stringToHex("order 7", { size: 32 });
    const { receipt, amount } = await Actions.token.transferSync(owner, { token, to, amount: 300n, memo });
    assert.equal(amount, 300n);
    const final = await plain.waitForTransactionReceipt({ hash: receipt.transactionHash });
    assert.deepEqual(final.logs.map((log) => log.logIndex), receipt.logs.map((log) => log.logIndex));
    assert.deepEqual(await plain.getLogs({ blockHash: final.blockHash }).then((logs) => logs.map((log) => log.logIndex)),
      await plain.getBlockReceipts({ blockHash: final.blockHash }).then((receipts) => receipts.flatMap(({ logs }) => logs).map((_, index) => index)));
    assert.equal(await plain.readContract({ address: token, abi, functionName: "symbol" }), "USD");
    assert.equal(await getAssetBalance(token, to), 300n);
    assert.ok(await plain.getCode({ address: token }));
    await assert.rejects(owner.simulateContract({ address: token, abi, functionName: "mint", args: [to, 1n] }), /unauthorized/);

    // By then the blocks are no longer the newest, so the node reads its address index.
    await sleep(6000);
    for (const [args, expected] of [[undefined, [1000n, 300n]], [{ to }, [300n]]] as const) {
      const events = await plain.getContractEvents({ address: token, abi, eventName: "Transfer", args, fromBlock: 0n });
      assert.deepEqual(events.map((event) => event.args.value), expected);
    }
    assert.deepEqual(streamed, [receipt.transactionHash]);
  },

  async "a dealer's exchange"() {
    const [dealer, customer] = [takeWallet(), takeWallet()];
    const [dealerAddress, customerAddress] = [dealer.account.address, customer.account.address];
    const [dollars, euros] = [await createAsset(dealer, customerAddress, 100n), await createAsset(dealer, dealerAddress, 100n)];
    const calls = [
      { to: euros, data: encodeFunctionData({ abi, functionName: "transfer", args: [customerAddress, 90n] }) },
      { to: dollars, data: encodeFunctionData({ abi, functionName: "transferFrom", args: [customerAddress, dealerAddress, 100n] }) },
    ];
    await assert.rejects(dealer.sendTransactionSync({ calls }), /insufficient allowance/);
    await customer.writeContractSync({ address: dollars, abi, functionName: "approve", args: [dealerAddress, 100n] });
    await dealer.sendTransactionSync({ calls });
    assert.deepEqual([await getAssetBalance(euros, customerAddress), await getAssetBalance(dollars, dealerAddress)], [90n, 100n]);
  },

  async "holds"() {
    const [payer, payee] = [takeWallet(), takeWallet()];
    const [payerAddress, payeeAddress] = [payer.account.address, payee.account.address];
    const asset = await createAsset(payee, payerAddress, 1000n);
    const [captured, released, expired] = ["captured", "released", "expired"].map((id) => stringToHex(id, { size: 32 }));
    const holds = { address: holdsAddress, abi } as const;
    for (const [id, seconds] of [[captured, 600], [released, 600], [expired, 4]] as const) {
      await payer.writeContractSync({ ...holds, functionName: "authorize", args: [id, payeeAddress, asset, 100n, BigInt(getUnixTime() + seconds)] });
    }
    assert.equal(await getAssetBalance(asset, payerAddress), 700n);
    await payee.writeContractSync({ ...holds, functionName: "capture", args: [payerAddress, captured, 60n] });
    await payee.writeContractSync({ ...holds, functionName: "release", args: [payerAddress, released] });
    await assert.rejects(payee.writeContractSync({ ...holds, functionName: "capture", args: [payerAddress, captured, 1n] }), /invalid hold/);
    while ((await plain.readContract({ ...holds, functionName: "getHold", args: [payerAddress, expired] }))[2] !== 0n
      || (await plain.readContract({ address: asset, abi, functionName: "balanceOf", args: [payerAddress] }).catch(() => 0n)) !== 940n) {
      await sleep(100);
    }
    const [event] = await plain.getContractEvents({ ...holds, eventName: "HoldExpired", args: { payer: payerAddress }, fromBlock: 0n });
    assert.deepEqual([event.args.id, await getAssetBalance(asset, payeeAddress)], [expired, 60n]);
    for (const reader of [plain, payer]) {
      assert.ok(await reader.getBlock({ blockHash: event.blockHash, includeTransactions: true }));
      assert.equal((await reader.getTransactionReceipt({ hash: event.transactionHash })).status, "success");
    }
  },

  async "passkeys"() {
    const [sponsor, funder, to] = [privateKeyToAccount(takeKey()), takeWallet(), createAddress()];
    for (const [account, type] of [
      [Account.fromP256(generatePrivateKey()), "p256"],
      [Account.fromHeadlessWebAuthn(generatePrivateKey(), { rpId: "pay.example", origin: "https://pay.example" }), "webAuthn"],
    ] as const) {
      await funder.sendTransactionSync({ to: account.address, value: 10n ** 18n });
      const wallet = connect(account);
      await wallet.sendTransactionSync({ to, value: 1n, feePayer: sponsor });
      const { transactionHash: hash, from } = await wallet.sendTransactionSync({ to, value: 1n });
      const transaction = await wallet.getTransaction({ hash });
      assert.deepEqual([from, transaction.signature?.type], [account.address.toLowerCase(), type]);
      assert.equal(keccak256(await Transaction.serialize({ ...transaction, nonce: Number(transaction.nonce) } as never)), hash);
    }
    assert.equal(await getBalance(to), 4n);
  },
});
