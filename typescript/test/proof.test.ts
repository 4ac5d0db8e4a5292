import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { createClient, custom, fallback, type Hash, http, numberToHex } from "viem";

import { InvalidProofError, NoProofError, parseGenesis, type ProvenPayment, provePayment, verifyPayment, verifyProof } from "../src/index.js";
import { checkVectors, type VectorFile } from "./vectors.js";

const file: VectorFile = JSON.parse(readFileSync(new URL("../../../docs/formats/proof-vectors.json", import.meta.url), "utf8"));
const fiveProducerPath = new URL("../../../docs/formats/proof-vectors-five.json", import.meta.url);
const fiveProducerFile: VectorFile = JSON.parse(readFileSync(fiveProducerPath, "utf8"));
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

test("the published vectors of five producers get their verdicts", async () => {
  assert.ok((await checkVectors(fiveProducerFile)) > 15);
  const producerKeys = (fiveProducerFile.genesis.producerKeys as string[]).slice(1);
  assert.throws(() => parseGenesis({ ...fiveProducerFile.genesis, producerKeys }), /expected 3 or 5/);
});

test("changing any field of a proof fails", () => {
  for (const name of ["preconfirmation: two paths", "finality: an inner payment", "preconfirmation: version 3", "finality: version 3"]) {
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

test("the genesis hash covers the round trip and the leader priorities as in Go", () => {
  assert.equal(parseGenesis({ ...fiveProducerFile.genesis, maxRoundTripMilliseconds: 150 }).hash,
    "0x18ea7fe3a5defa9ff9b664f2a37545e35efbcbb0040c07d82694a8dcda9cd3d7");
  assert.equal(parseGenesis({ ...fiveProducerFile.genesis, leaderPriorities: [200, 1, 0, 0, 0] }).hash,
    "0x77479a27d0b17c7283023167d94bba1dc82d80c5dd7980ffd5acefadfbb71154");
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

/** Proves the second vector's payment through a node that takes the answers of each method from a cycle. Its chain advances with each status. */
function proveThroughNode(proofs: unknown[], rawTransactions: unknown[], statuses: object[] = [{ status: "unknown" }]): Promise<ProvenPayment> {
  const cycles: Record<string, unknown[]> = { zanzibar_getPaymentProof: proofs, eth_getRawTransactionByHash: rawTransactions, zanzibar_getTransactionStatus: statuses };
  let finalHeight = 1;
  const request = async ({ method }: { method: string }): Promise<unknown> => {
    if (method === "zanzibar_getConfigChanges") return [];
    const answer = cycles[method]?.shift();
    cycles[method]?.push(answer);
    return method === "zanzibar_getTransactionStatus" ? { finalHeight: numberToHex(++finalHeight), hasQuorum: true, ...(answer as object) } : answer;
  };
  assert.ok(secondVector);
  return provePayment(createClient({ transport: custom({ request }) }), genesis, secondVector.payment.hash);
}

test("provePayment trusts neither answer of the node", async () => {
  const prove = (proof: unknown, rawTransaction: unknown): Promise<ProvenPayment> => proveThroughNode([proof], [rawTransaction]);
  assert.equal((await prove(secondVector.proof, secondVector.payment.rawTransaction)).value, BigInt(secondVector.payment.value));
  await assert.rejects(prove(null, null), NoProofError);
  await assert.rejects(prove(secondVector.proof, null), NoProofError);
  await assert.rejects(prove(firstVector.proof, secondVector.payment.rawTransaction), InvalidProofError);
  await assert.rejects(prove(firstVector.proof, firstVector.payment.rawTransaction), InvalidProofError);
});

test("provePayment outlasts a gateway that lacks the payment", async () => {
  const { proof, payment } = secondVector;
  const frozen = { status: "unknown", finalHeight: "0x1" };
  const solo = { status: "void", hasQuorum: false };
  const missing: null[] = Array(12).fill(null);
  const results = await Promise.all([
    proveThroughNode([proof], [...missing, payment.rawTransaction], [solo, { status: "final" }]),
    proveThroughNode([...missing, proof], [payment.rawTransaction], [frozen, { status: "final" }]),
  ]);
  assert.deepEqual(results.map(({ hash }) => hash), [payment.hash, payment.hash]);
});

test("provePayment waits as long as a refusal asks", async () => {
  const { proof, payment } = secondVector;
  const error = { code: -32005, message: "overloaded", data: { retryAfterMilliseconds: 400 } };
  const proofTimes: number[] = [];
  const fetchFn: typeof fetch = async (_url, request) => {
    const { method } = JSON.parse(request!.body as string);
    if (method === "eth_getRawTransactionByHash") return Response.json({ result: payment.rawTransaction });
    if (method !== "zanzibar_getPaymentProof") return Response.json({ result: [] });
    proofTimes.push(performance.now());
    return Response.json(proofTimes.length > 1 ? { result: proof } : { error });
  };
  await provePayment(createClient({ transport: http("http://gateway.invalid", { fetchFn }) }), genesis, payment.hash);
  // A timer may fire a millisecond early.
  assert.ok(proofTimes[1]! - proofTimes[0]! >= error.data.retryAfterMilliseconds - 2);
});

test("provePayment refuses a retired key that another gateway reports", async () => {
  const steps = file.scenarios.find(({ name }) => name === "a replaced broker key acknowledges nothing")?.steps;
  const [changes, forged] = [steps?.[0]?.configChanges, steps?.[1]?.proof];
  assert.ok(forged);
  const createGateway = (list: unknown) => custom({
    request: async ({ method }: { method: string }) =>
      ({ zanzibar_getConfigChanges: list, zanzibar_getPaymentProof: forged })[method] ?? "0x",
  });
  for (const falseList of [[], [{}]]) {
    const ownGenesis = parseGenesis(file.genesis);
    assert.equal(verifyProof(ownGenesis, forged, forged.transactionHash).configChangeCount, 0);
    const client = createClient({ transport: fallback([createGateway(falseList), createGateway(changes)]) });
    await assert.rejects(provePayment(client, ownGenesis, forged.transactionHash), InvalidProofError);
    assert.throws(() => verifyProof(ownGenesis, forged, forged.transactionHash), InvalidProofError);
  }
  const withholding = createClient({ transport: createGateway("refused") });
  await assert.rejects(provePayment(withholding, parseGenesis(file.genesis), forged.transactionHash), /retired keys cannot be ruled out/);
});
