// Checks the published test vectors. It uses nothing of Node, so a browser runs it too.
import { getAddress, type Hash, type Hex, stringToHex, zeroHash } from "viem";

import {
  computeReceived, InvalidConfigChangeError, InvalidProofError, learnConfigChanges, parseGenesis, verifyPayment,
  verifyProof,
} from "../src/index.js";

export interface VectorFile {
  genesis: Record<string, unknown>;
  genesisHash: Hash;
  valid: {
    name: string;
    proof: Record<string, unknown>;
    payment: Record<"hash" | "blockNumber" | "transactionIndex" | "from" | "to" | "value" | "memo" | "rawTransaction", Hex> & { status: string };
  }[];
  /** Valid proofs of a payment with several transfers. */
  transfers: { name: string; proof: { transactionHash: Hash; transfers: { disclosed?: Record<"to" | "value", Hex>[] } } }[];
  invalid: { name: string; proof: { transactionHash?: Hash } | null }[];
  /** Each scenario starts with a new verifier, whose steps each offer it a list of changes or a proof. */
  scenarios: { name: string; steps: { configChanges?: unknown; proof?: { transactionHash: Hash }; valid: boolean }[] }[];
}

/** Throws unless actual has every field of expected. */
export function checkFields(description: string, actual: object, expected: Record<string, unknown>): void {
  for (const [name, value] of Object.entries(expected)) {
    const actualValue = (actual as Record<string, unknown>)[name];
    if (actualValue !== value) throw new Error(`${description}: ${name} is ${actualValue}, expected ${value}`);
  }
}

function checkScenario(file: VectorFile, { name, steps }: VectorFile["scenarios"][number]): void {
  const genesis = parseGenesis(file.genesis);
  for (const [index, { configChanges, proof, valid }] of steps.entries()) {
    let failure: unknown;
    try {
      if (proof) verifyProof(genesis, proof, proof.transactionHash);
      else learnConfigChanges(genesis, configChanges);
    } catch (error) {
      if (!(error instanceof (proof ? InvalidProofError : InvalidConfigChangeError))) throw error;
      failure = error;
    }
    if (valid !== (failure === undefined)) throw new Error(`step ${index} of the scenario "${name}" gave ${failure ?? "no error"}, expected valid: ${valid}`);
  }
}

/** Returns the number of vectors, and throws if one gets the wrong verdict. */
export async function checkVectors(file: VectorFile): Promise<number> {
  const genesis = parseGenesis(file.genesis);
  checkFields("genesis", genesis, { hash: file.genesisHash });
  for (const { name, proof, payment } of file.valid) {
    checkFields(name, await verifyPayment(genesis, proof, payment.rawTransaction), {
      ...payment, blockNumber: BigInt(payment.blockNumber), transactionIndex: Number(payment.transactionIndex),
      from: getAddress(payment.from), to: getAddress(payment.to), value: BigInt(payment.value),
    });
  }
  for (const { name, proof } of file.transfers) {
    const { transfers = [] } = verifyProof(genesis, proof, proof.transactionHash);
    const { disclosed = [] } = proof.transfers;
    const payment = await verifyPayment(genesis, JSON.stringify(proof), "0x");
    checkFields(name, payment, { hash: proof.transactionHash, value: BigInt(disclosed.length === 1 ? disclosed[0]!.value : 0) });
    checkFields(name, transfers, { length: disclosed.length });
    for (const [index, { to, value }] of disclosed.entries()) {
      checkFields(name, transfers[index] ?? {}, { to: getAddress(to), value: BigInt(value), memo: stringToHex("order 7") });
      checkFields(name, { received: computeReceived(payment, to) }, { received: BigInt(value) });
    }
  }
  for (const { name, proof } of file.invalid) {
    try {
      verifyProof(genesis, proof, proof?.transactionHash ?? zeroHash);
    } catch (error) {
      if (error instanceof InvalidProofError) continue;
      throw error;
    }
    throw new Error(`the invalid vector "${name}" passed`);
  }
  file.scenarios.forEach((scenario) => checkScenario(file, scenario));
  return file.valid.length + file.transfers.length + file.invalid.length + file.scenarios.length;
}
