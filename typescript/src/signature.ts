// The Ed25519 signatures of producers and brokers.
import { ed25519 } from "@noble/curves/ed25519";
import { concatHex, type Hex, hexToBytes, numberToHex } from "viem";

import { createArrayDecoder, createBytesDecoder, createStrictObjectDecoder, decodeUint32 } from "./decode.js";
import { type Genesis, maxProducerCount } from "./genesis.js";

/** The first byte of a signed statement, after the genesis hash. */
const domains = { brokerAck: 2, promise: 3, finality: 7, configChange: 8 } as const;
export type Domain = keyof typeof domains;

export const decodeSignature = createBytesDecoder(64);

export const decodeProducerSignatures = createArrayDecoder(
  createStrictObjectDecoder({ producer: decodeUint32, signature: decodeSignature }), 1, maxProducerCount);

/** Throws unless signatures are by exactly a majority of the producers, in ascending order. */
export function checkProducerMajority(genesis: Genesis, field: string, signatures: { producer: number }[]): void {
  const majority = Math.floor(genesis.initialKeys.producers.length / 2) + 1;
  if (signatures.length !== majority) throw new Error(`${signatures.length} ${field}, expected ${majority}`);
  checkAscending(`the producers of ${field}`, signatures.map(({ producer }) => producer));
}

export function checkAscending(field: string, values: number[]): void {
  if (values.some((value, index) => value <= (values[index - 1] ?? -1))) throw new Error(`${field} are ${values.join(", ")}, expected distinct ascending values`);
}

export function isSignedBy(genesis: Genesis, key: Hex | undefined, domain: Domain, statement: Hex, signature: Hex): boolean {
  const message = concatHex([genesis.hash, numberToHex(domains[domain], { size: 1 }), statement]);
  // Without zip215 the library refuses non-canonical points and small-order keys, as the nodes do.
  return key !== undefined && ed25519.verify(hexToBytes(signature), hexToBytes(message), hexToBytes(key), { zip215: false });
}
