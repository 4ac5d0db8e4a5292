// The vectors are proofs that the release df36867a issued for blocks of protocol version 2.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { createClient, custom, type Hash, type Hex } from "viem";

import {
  computeReceived, InvalidProofError, parseGenesis, provePayment, verifyPayment, verifyProof,
} from "../src/index.js";

interface MemoVector {
  proof: { transactionHash: Hash; transfers: { disclosed: [{ memo: Hex }] } };
  rawTransaction: Hex;
  memo: Hex;
}

const path = new URL("../../../docs/formats/proof-vectors-memo.json", import.meta.url);
const file: { genesis: object; payments: MemoVector[] } = JSON.parse(readFileSync(path, "utf8"));
const genesis = parseGenesis(file.genesis);

/** Returns the proof of version 4 that states memo and transaction. */
function attachTransaction({ proof }: MemoVector, memo: Hex, transaction: Hex): object {
  const disclosed = [{ ...proof.transfers.disclosed[0], memo }];
  return { ...proof, version: "0x4", transfers: { ...proof.transfers, disclosed, transaction } };
}

function proveThroughNode(hash: Hash, answers: Record<string, unknown>): ReturnType<typeof provePayment> {
  const request = async ({ method }: { method: string }) => answers[method] ?? [];
  return provePayment(createClient({ transport: custom({ request }) }), genesis, hash);
}

test("a proof without its transaction stays valid, and its memo is withheld", async () => {
  for (const { proof } of file.payments) {
    for (const proven of [verifyProof(genesis, proof, proof.transactionHash), await verifyPayment(genesis, proof, "0x")]) {
      assert.equal(proven.isMemoUnproven, true);
      assert.deepEqual(proven.transfers?.map(({ value, memo }) => ({ value, memo })), [{ value: 950n, memo: "0x" }]);
    }
  }
});

test("the signed transaction proves the memo", async () => {
  for (const vector of file.payments) {
    const { proof, rawTransaction, memo } = vector;
    const hash = proof.transactionHash;
    for (const proven of [
      await verifyPayment(genesis, proof, rawTransaction),
      verifyProof(genesis, attachTransaction(vector, memo, rawTransaction), hash),
      await proveThroughNode(hash, { zanzibar_getPaymentProof: proof, eth_getRawTransactionByHash: rawTransaction }),
    ]) {
      assert.equal(proven.transfers?.[0]?.memo, memo);
      assert.equal(proven.isMemoUnproven, undefined);
    }
  }
});

test("a proof with a transaction states no other memo", () => {
  for (const [index, vector] of file.payments.entries()) {
    const other = file.payments[(index + 1) % file.payments.length]!;
    for (const forged of [
      attachTransaction(vector, vector.proof.transfers.disclosed[0].memo, vector.rawTransaction),
      attachTransaction(vector, other.memo, other.rawTransaction),
    ]) {
      assert.throws(() => verifyProof(genesis, forged, vector.proof.transactionHash), InvalidProofError);
    }
  }
});

test("a gateway that calls a payment a hidden envelope proves no memo", async () => {
  for (const { proof } of file.payments) {
    const answers = { zanzibar_getPaymentProof: proof, eth_getTransactionByHash: { type: "0x76", redacted: true } };
    const payment = await proveThroughNode(proof.transactionHash, answers);
    const { to, asset, memo } = payment.transfers[0]!;
    assert.equal(memo, "0x");
    assert.equal(payment.isMemoUnproven, true);
    const orders = [proof.transfers.disclosed[0].memo, "0x", undefined] as const;
    assert.deepEqual(orders.map((order) => computeReceived(payment, to, asset, order)), [0n, 0n, 950n]);
  }
});
