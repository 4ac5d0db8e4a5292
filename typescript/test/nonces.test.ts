import assert from "node:assert/strict";
import { test } from "node:test";
import { createNonceManager, createWalletClient, type Hex, http, keccak256, numberToHex, pad } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { jsonRpc } from "viem/nonce";
import { Transaction } from "viem/tempo";
import { computeReceived, defineZanzibarChain, sendPayment } from "../src/index.js";

const chain = defineZanzibarChain({ id: 7, url: "http://gateway.invalid" });
const to = "0x1000000000000000000000000000000000000001";
const refuse = (code: number, message: string, data?: Hex) => ({ error: { code, message, data } });
const unfunded = refuse(-32000, "insufficient funds for gas * price + value");

/** Is a node with one account and one nonce sequence. Each payment is final at once, and has no fee. */
class Ledger {
  balance = 10n;
  nonce = 0;
  readonly executed = new Set<Hex>();
  /** Runs before each send. */
  onSend = (_bytes: Hex): void => {};

  send(bytes: Hex): object {
    const parsed = Transaction.deserialize(bytes) as { nonce?: number; value?: bigint; calls?: { value?: bigint }[] };
    const value = (parsed.calls?.[0] ?? parsed).value ?? 0n;
    const nonce = parsed.nonce ?? 0;
    if (!this.executed.has(bytes)) {
      if (nonce < this.nonce) return refuse(-32000, "nonce too low");
      if (nonce > this.nonce) return refuse(6, "nonce too high", numberToHex(this.nonce));
      if (value > this.balance) return unfunded;
      this.balance -= value;
      this.nonce++;
      this.executed.add(bytes);
    }
    return { result: { status: "0x1", confirmation: "final", transactionHash: keccak256(bytes) } };
  }

  answer(method: string, [first]: any[]): object {
    if (method === "eth_getTransactionCount") return { result: numberToHex(this.nonce) };
    if (method === "eth_call") return { result: pad(numberToHex(this.nonce)) };
    if (method === "eth_sendRawTransactionSync") {
      this.onSend(first);
      return this.send(first);
    }
    if (BigInt(first.value ?? 0) > this.balance) return unfunded;
    const fees = { gas: "0x5208", maxFeePerGas: "0x9", maxPriorityFeePerGas: "0x1" };
    const tx = { type: "0x2", chainId: "0x7", nonce: first.nonce ?? numberToHex(this.nonce), ...fees };
    return { result: { raw: "0x", tx } };
  }

  createWallet(hasNonceManager: boolean) {
    const fetchFn: typeof fetch = async (_url, request) => {
      const { method, params } = JSON.parse(request!.body as string);
      return Response.json(this.answer(method, params));
    };
    const options = hasNonceManager ? { nonceManager: createNonceManager({ source: jsonRpc() }) } : {};
    const account = privateKeyToAccount(generatePrivateKey(), options);
    return createWalletClient({ account, chain, transport: http(undefined, { fetchFn }) });
  }
}

const timeoutMilliseconds = 10_000;

for (const fields of [{}, { nonceKey: 5n }]) {
  test(`a delayed copy of a declined payment cannot execute, with ${Object.keys(fields).length} envelope fields`, async () => {
    const ledger = new Ledger();
    let copy: Hex = "0x";
    const onSigned = (bytes: Hex) => {
      copy = bytes;
      ledger.balance = 0n;
    };
    await assert.rejects(sendPayment(ledger.createWallet(false), { to, value: 10n, onSigned, ...fields }), /insufficient funds/);
    ledger.balance = 10n;
    ledger.send(copy);
    assert.equal(ledger.balance, 10n);
  });
}

test("a copy that beats the cancellation is reported as paid", async () => {
  const ledger = new Ledger();
  let copy: Hex = "0x";
  const onSigned = (bytes: Hex) => {
    copy = bytes;
    ledger.balance = 0n;
  };
  ledger.onSend = (bytes) => {
    if (bytes === copy) return;
    ledger.balance = 10n;
    ledger.send(copy);
  };
  const receipt = await sendPayment(ledger.createWallet(false), { to, value: 10n, onSigned });
  assert.equal(receipt.transactionHash, keccak256(copy));
});

test("with a nonceManager, no failed payment blocks the concurrent or the later ones", async () => {
  const failStore = () => Promise.reject(new Error("the store is down"));
  // They fail in the fill, before the send, and in the send.
  for (const failing of [{ value: 11n }, { value: 1n, onSigned: failStore }, { value: 10n }]) {
    const ledger = new Ledger();
    const wallet = ledger.createWallet(true);
    const pay = (fields: { value: bigint }) => sendPayment(wallet, { to, timeoutMilliseconds, ...fields });
    const results = await Promise.allSettled([{ value: 1n }, failing, { value: 2n }].map(pay));
    assert.deepEqual(results.map(({ status }) => status), ["fulfilled", "rejected", "fulfilled"]);
    await assert.rejects(pay({ ...failing }));
    await pay({ value: 3n });
    assert.equal(ledger.balance, 4n);
  }
});

test("a nonceKey that is a number gets its next nonce", async () => {
  const ledger = new Ledger();
  const wallet = ledger.createWallet(false);
  for (const value of [1n, 2n]) await sendPayment(wallet, { to, value, nonceKey: 5 });
  assert.equal(ledger.balance, 7n);
  await assert.rejects(sendPayment(wallet, { to, value: 1n, nonceKey: 2 ** 53 }), /expected a safe integer/);
});

test("a payment that names two orders pays each only its own transfers", () => {
  const [from, asset] = [pad("0x01", { size: 20 }), pad("0x20c0", { size: 20, dir: "right" })];
  const createTransfer = (value: bigint, memo: Hex) => ({ index: 0, from, to, asset, value, memo: pad(memo, { dir: "right" }) } as const);
  const payment = { transfers: [createTransfer(95n, "0x0a"), createTransfer(0n, "0x0b")] };
  assert.deepEqual((["0x0a", "0x0b", undefined] as const).map((memo) => computeReceived(payment, to, asset, memo)), [95n, 0n, 95n]);
});

test("concurrent payments that are valid for an hour get the account's nonces", async () => {
  const ledger = new Ledger();
  const wallet = ledger.createWallet(true);
  const validBefore = Math.floor(Date.now() / 1000) + 3600;
  const nonceKeys: unknown[] = [];
  const onSigned = (bytes: Hex) => nonceKeys.push(Transaction.deserialize(bytes as `0x76${string}`).nonceKey ?? 0n);
  await Promise.all([1n, 2n].map((value) => sendPayment(wallet, { to, value, validBefore, onSigned, timeoutMilliseconds })));
  assert.deepEqual(nonceKeys, [0n, 0n]);
  await assert.rejects(sendPayment(wallet, { to, value: 1n, validBefore, nonceKey: "expiring" }), /at most 300 s ahead/);
});

test("an envelope without a valid receiver is not signed", async () => {
  const ledger = new Ledger();
  const mistyped = "0x52908400098527886E0F7030069857D2E4169Ee7";
  for (const fields of [
    { to: undefined }, { to: null }, { to: "" }, { to: pad("0x00", { size: 20 }) }, { calls: [{ to: mistyped }] },
    { calls: [{}] }, { to, calls: [{ to }] },
  ]) {
    const payment = sendPayment(ledger.createWallet(false), { nonceKey: 5n, ...fields } as never);
    await assert.rejects(payment, TypeError, JSON.stringify(fields));
  }
  assert.equal(ledger.executed.size, 0);
});

test("a payment waits until the chain's time reaches its validAfter", async () => {
  const ledger = new Ledger();
  const send = ledger.send.bind(ledger);
  let refusalCount = 0;
  let signed: Hex = "0x";
  ledger.send = (bytes) =>
    bytes === signed && refusalCount++ < 3 ? refuse(-32000, "not yet valid: validAfter is 2") : send(bytes);
  const validAfter = Math.floor(Date.now() / 1000);
  const onSigned = (bytes: Hex) => (signed = bytes);
  await sendPayment(ledger.createWallet(false), { to, value: 1n, nonceKey: 5n, validAfter, onSigned });
  assert.deepEqual([...ledger.executed], [signed]);
});

test("a payment whose validAfter is after the timeout is not signed", async () => {
  const validAfter = Math.floor(Date.now() / 1000) + 3600;
  const onSigned = () => assert.fail("the payment was signed");
  const payment = sendPayment(new Ledger().createWallet(false), { to, value: 1n, validAfter, onSigned });
  await assert.rejects(payment, /not yet valid/);
});

test("a nonce that is undefined leaves the nonceManager in use", async () => {
  const ledger = new Ledger();
  const wallet = ledger.createWallet(true);
  await Promise.all([1n, 2n, 3n].map((value) => sendPayment(wallet, { to, value, nonce: undefined } as never)));
  assert.equal(ledger.balance, 4n);
});
