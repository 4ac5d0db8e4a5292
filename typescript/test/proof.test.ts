import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { createClient, custom, type Hash } from "viem";

import { InvalidProofError, NoProofError, parseGenesis, provePayment, verifyPayment, verifyProof } from "../src/index.js";
import { checkVectors, type VectorFile } from "./vectors.js";

const file: VectorFile = JSON.parse(readFileSync(new URL("../../../docs/formats/proof-vectors.json", import.meta.url), "utf8"));
const genesis = parseGenesis(JSON.stringify(file.genesis));
const [firstVector, secondVector] = file.valid;
assert.ok(firstVector && secondVector);

/** Yields every variant of a JSON value with one part changed, removed or of another type. */
function* generateMutations(value: unknown): Generator<unknown> {
  yield* [undefined, null, true, -1, "", "0x", {}];
  if (typeof value === "string") {
    yield* [`${value.slice(0, -1)}${value.endsWith("1") ? "2" : "1"}`, `${value}00`, `0x100000000${value.slice(2)}`, [value]];
  } else if (typeof value === "number") {
    yield* [value + 1, value + 0.5];
  } else if (Array.isArray(value)) {
    yield [...value, value[0]];
    for (const [index, element] of value.entries()) {
      yield value.filter((_, otherIndex) => otherIndex !== index);
      for (const mutation of generateMutations(element)) yield Object.assign([...value], { [index]: mutation });
    }
  } else if (typeof value === "object" && value) {
    yield { ...value, constructor: "0x1" };
    for (const [name, field] of Object.entries(value)) {
      for (const mutation of generateMutations(field)) yield { ...value, [name]: mutation };
    }
  }
}

test("the published vectors get their verdicts", async () => {
  assert.ok((await checkVectors(file)) > 40);
});

test("changing any field of a proof fails", () => {
  for (const name of ["preconfirmation: two paths", "finality: an inner payment"]) {
    const vector = file.valid.find((candidate) => candidate.name === name);
    assert.ok(vector);
    for (const mutation of generateMutations(vector.proof)) {
      assert.throws(() => verifyProof(genesis, mutation, vector.payment.hash), InvalidProofError, JSON.stringify(mutation));
    }
  }
});

test("changing any field of a proof's configuration changes fails", () => {
  const proof = file.scenarios[0]?.steps.at(-1)?.proof as { transactionHash: Hash; configChanges: unknown[] };
  assert.ok(proof.configChanges.length > 1);
  // The proof needs every change, because producer 1 signed it with the key of the last.
  for (const configChanges of generateMutations(proof.configChanges)) {
    assert.throws(() => verifyProof(parseGenesis(file.genesis), { ...proof, configChanges }, proof.transactionHash), InvalidProofError, JSON.stringify(configChanges));
  }
});

test("changing any field of the genesis is refused, or invalidates the proofs", () => {
  let parsedCount = 0;
  for (const mutation of generateMutations(file.genesis)) {
    let changed;
    try {
      changed = parseGenesis(JSON.stringify(mutation ?? null));
    } catch (error) {
      assert.match(String(error), /^TypeError: genesis/);
      continue;
    }
    parsedCount++;
    assert.throws(() => verifyProof(changed, firstVector.proof, firstVector.payment.hash), /did not sign|broker acks/);
  }
  assert.ok(parsedCount >= Object.keys(file.genesis).length);
});

test("a proof is bound to the expected payment", async () => {
  const upperCaseHash: Hash = `0x${firstVector.payment.hash.slice(2).toUpperCase()}`;
  assert.equal(verifyProof(genesis, JSON.stringify(firstVector.proof), upperCaseHash).hash, firstVector.payment.hash);
  assert.throws(() => verifyProof(genesis, firstVector.proof, secondVector.payment.hash), /it is for payment/);
  await assert.rejects(verifyPayment(genesis, firstVector.proof, secondVector.payment.rawTransaction), /it is for payment/);
});

test("provePayment trusts neither answer of the node", async () => {
  const prove = (proof: unknown, rawTransaction: unknown) => {
    const request = async ({ method }: { method: string }) => (method === "zanzibar_getPaymentProof" ? proof : rawTransaction);
    return provePayment(createClient({ transport: custom({ request }) }), genesis, secondVector.payment.hash);
  };
  assert.equal((await prove(secondVector.proof, secondVector.payment.rawTransaction)).value, BigInt(secondVector.payment.value));
  await assert.rejects(prove(null, null), NoProofError);
  await assert.rejects(prove(secondVector.proof, null), InvalidProofError);
  await assert.rejects(prove(firstVector.proof, secondVector.payment.rawTransaction), InvalidProofError);
  await assert.rejects(prove(firstVector.proof, firstVector.payment.rawTransaction), InvalidProofError);
});
