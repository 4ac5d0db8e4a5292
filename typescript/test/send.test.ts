import assert from "node:assert/strict";
import { test } from "node:test";
import { createPublicClient, createWalletClient, type Hex, http, pad } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { defineZanzibarChain, OutcomeUnknownError, sendPayment, sendSignedPayment, withRetryAfter } from "../src/index.js";

const chain = defineZanzibarChain({ id: 7, url: "http://gateway.invalid" });
const to = "0x1000000000000000000000000000000000000001";
const receipt = { result: { status: "0x1", confirmation: "preconfirmed", duplicate: true } };
const refuse = (code: number, message: string) => ({ error: { code, message } });
const open = refuse(-32002, "outcome unknown");
const unfunded = refuse(-32000, "insufficient funds for gas * price + value");

/** Returns a wallet whose sends get the answers in turn, and then the last one again. */
function createWallet(...answers: object[]) {
  const sent: Hex[] = [];
  const tx = { type: "0x2", chainId: "0x7", nonce: "0x0", gas: "0x5208", maxFeePerGas: "0x9", maxPriorityFeePerGas: "0x1" };
  const fetchFn: typeof fetch = async (_url, request) => {
    const { method, params } = JSON.parse(request!.body as string);
    if (method === "eth_fillTransaction") return Response.json({ result: { raw: "0x", tx } });
    if (method === "eth_call") return Response.json({ result: pad("0x0") });
    sent.push(params[0]);
    return Response.json(answers[Math.min(sent.length, answers.length) - 1]);
  };
  const account = privateKeyToAccount(generatePrivateKey());
  return { sent, wallet: createWalletClient({ account, chain, transport: http(undefined, { fetchFn }) }) };
}

test("the chain uses the path /wallet once, and keeps a prefix and the token", () => {
  for (const url of ["https://host/rpc", "https://host/rpc/", "https://host/rpc/wallet"]) {
    const urls = defineZanzibarChain({ id: 7, url, token: "a.b" }).rpcUrls.default;
    assert.deepEqual([urls.http, urls.webSocket], [["https://host/rpc/wallet?token=a.b"], ["wss://host/rpc/wallet?token=a.b"]]);
  }
  assert.throws(() => defineZanzibarChain({ id: 7, url: "ws://host" }), /expected http/);
});

test("a payment is signed once, stored first, and repeated while a copy may execute", async () => {
  const { sent, wallet } = createWallet(open, unfunded, receipt);
  const stored: [Hex, number][] = [];
  const paid = await sendPayment(wallet, { to, value: 1n, onSigned: (bytes) => stored.push([bytes, sent.length]) });
  assert.deepEqual([paid.confirmation, paid.duplicate], ["preconfirmed", true]);
  assert.deepEqual(stored, [[sent[0], 0]]);
  assert.deepEqual(sent, [sent[0], sent[0], sent[0]]);
});

test("a resend waits as long as the refusal asks", async () => {
  const retryAfterMilliseconds = 700;
  const overloaded = { error: { code: -32005, message: "overloaded", data: { retryAfterMilliseconds } } };
  const { sent, wallet } = createWallet(overloaded, receipt);
  let signedAt = 0;
  await sendPayment(wallet, { to, value: 1n, onSigned: () => (signedAt = performance.now()) });
  assert.equal(sent.length, 2);
  assert.ok(performance.now() - signedAt >= retryAfterMilliseconds);
});

test("viem's own receipts have the type of the added fields", async () => {
  const paid = await createWallet(receipt).wallet.sendTransactionSync({ to, value: 1n });
  assert.equal(paid.confirmation satisfies string, "preconfirmed");
});

test("only the fields of an envelope select its type, and a chain that would drop them is refused", async () => {
  const { sent, wallet } = createWallet(receipt);
  await Promise.all([sendPayment(wallet, { to, value: 1n }), sendPayment(wallet, { to, value: 2n })]);
  await sendPayment(wallet, { to, value: 1n, validBefore: 2_000_000_000 });
  await wallet.sendTransactionSync({ calls: [{ to, value: 1n }], nonceKey: 5n });
  assert.deepEqual(sent.map((bytes) => bytes.slice(0, 4)), ["0x02", "0x02", "0x76", "0x76"]);
  const plainWallet = createWalletClient({ account: wallet.account, chain: { ...chain, serializers: undefined }, transport: http() });
  await assert.rejects(sendPayment(plainWallet, { to, value: 1n, validBefore: 1 }), /use defineZanzibarChain/);
});

test("a refused payment with an expiring nonce is declined only once it has expired", async () => {
  const frozen = refuse(-32000, "account is frozen");
  const { sent, wallet } = createWallet(frozen, unfunded, refuse(-32000, "expired: validBefore is 1"));
  await assert.rejects(sendPayment(wallet, { to, value: 1n, nonceKey: "expiring" }), /expired: validBefore/);
  assert.deepEqual(sent, [sent[0], sent[0], sent[0]]);
});

test("only a verdict that no copy can overturn declines a payment", async () => {
  const request = { to, value: 1n, timeoutMilliseconds: 0 } as const;
  await assert.rejects(sendPayment(createWallet(unfunded).wallet, request), OutcomeUnknownError);
  const provisional = { result: { status: "0x1", confirmation: "provisional" } };
  await assert.rejects(sendPayment(createWallet(provisional).wallet, request), OutcomeUnknownError);
  await assert.rejects(sendSignedPayment(createWallet(refuse(-32000, "nonce too low")).wallet, "0x01"), { code: -32000 });
  for (const answer of [unfunded, refuse(-32000, "invalid hold"), refuse(-32005, "unavailable"), refuse(6, "nonce too high")]) {
    await assert.rejects(
      sendSignedPayment(createWallet(answer).wallet, "0x01", { timeoutMilliseconds: 0 }),
      (error) => error instanceof OutcomeUnknownError && error.serializedTransaction === "0x01",
    );
  }
});

test("a refused signature of a sponsor does not decline the payment, and a rejection does", async () => {
  const { sent, wallet } = createWallet(receipt);
  await sendPayment(wallet, { to, value: 1n, feePayer: privateKeyToAccount(generatePrivateKey()) });
  const resend = (message: string) =>
    sendSignedPayment(createWallet(refuse(-32000, message)).wallet, sent[0]!, { timeoutMilliseconds: 0 });
  await assert.rejects(resend("invalid envelope: feePayerSignature is missing"), OutcomeUnknownError);
  await assert.rejects(resend("rejected with another hash"), OutcomeUnknownError);
  await assert.rejects(resend("account is frozen (permanently rejected)"), { code: -32000 });
});

test("a read waits as long as the refusal asks, and gives up after three pauses", async () => {
  const retryAfterMilliseconds = 300;
  const readBalance = async (refusalCount: number, pauseMilliseconds: number) => {
    const callTimes: number[] = [];
    const error = { code: -32005, message: "overloaded", data: { retryAfterMilliseconds: pauseMilliseconds } };
    const fetchFn = async () => {
      callTimes.push(performance.now());
      return Response.json(callTimes.length > refusalCount ? { result: "0x5" } : { error });
    };
    const client = createPublicClient({ chain, transport: withRetryAfter(http(undefined, { fetchFn })) });
    return { callTimes, balance: await client.getBalance({ address: to }).catch(() => undefined) };
  };
  const served = await readBalance(1, retryAfterMilliseconds);
  assert.equal(served.balance, 5n);
  // A timer may fire a millisecond early.
  assert.ok(served.callTimes[1]! - served.callTimes[0]! >= retryAfterMilliseconds - 2);
  const refused = await readBalance(Infinity, 1);
  assert.deepEqual([refused.balance, refused.callTimes.length], [undefined, 4]);
  assert.equal((await readBalance(2, 0)).balance, 5n, "viem retries a refusal that asks for no pause");
});
