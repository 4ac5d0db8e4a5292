// Verifies the two kinds of payment proof. docs/verification.md specifies them.
import { concatHex, encodePacked, fromRlp, type Hash, type Hex, keccak256, sha256 } from "viem";

import { getConfigChanges, getSigningKeys, learnConfigChanges } from "./changes.js";
import {
  createArrayDecoder, createBytesDecoder, createLiteralDecoder, createStrictObjectDecoder, decodeHash, decodeUint32, decodeUint64, isRecord,
} from "./decode.js";
import { type Genesis, maxBrokerCount, producerCount } from "./genesis.js";
import { checkAscending, decodeSignature, type Domain, isSignedBy, producerQuorum } from "./signature.js";

const maxTreeDepth = 32;
const mixHashFieldIndex = 13;

/** Reports a proof that proves nothing. */
export class InvalidProofError extends Error {
  override readonly name = "InvalidProofError";
}

/** What a valid proof establishes. */
export interface ProvenPosition {
  hash: Hash;
  /** "final" for a finality proof. A preconfirmed position holds unless a void mark cancels it. */
  status: "preconfirmed" | "final";
  blockNumber: bigint;
  transactionIndex: number;
  /** The number of configuration changes that the check knew. A key that a later change has replaced still passes. */
  configChangeCount: number;
}

const claimFields = {
  version: createLiteralDecoder("0x1", "0x2"), transactionHash: decodeHash, blockNumber: decodeUint64, transactionIndex: decodeUint32,
  // learnProofChanges decodes them.
  configChanges: (value: unknown): unknown => value,
};
const pathFields = { transactionCount: decodeUint32, siblings: createArrayDecoder(decodeHash, 0, maxTreeDepth) };
const statementFields = { entryHash: decodeHash, epoch: decodeUint64, sequence: decodeUint64, transactionCount: decodeUint32, signature: decodeSignature };

const decodePreconfirmation = createStrictObjectDecoder({
  ...claimFields,
  promise: createStrictObjectDecoder(statementFields),
  brokerAcks: createArrayDecoder(createStrictObjectDecoder({ broker: decodeUint32, ...statementFields }), 1, maxBrokerCount),
  paths: createArrayDecoder(createStrictObjectDecoder(pathFields), 1, 1 + maxBrokerCount),
});

const decodeFinality = createStrictObjectDecoder({
  type: createLiteralDecoder("finality"),
  ...claimFields,
  blockHash: decodeHash,
  header: createBytesDecoder(),
  ...pathFields,
  signatures: createArrayDecoder(createStrictObjectDecoder({ producer: decodeUint32, signature: decodeSignature }), producerQuorum, producerQuorum),
});

type Preconfirmation = ReturnType<typeof decodePreconfirmation>;
type Finality = ReturnType<typeof decodeFinality>;

/** Returns the root of the RFC 9162 tree of leafCount leaves that has leaf at index. siblings run from the leaf to the root. */
function foldPath(leaf: Hash, index: number, leafCount: number, siblings: Hash[]): Hash {
  if (index >= leafCount) throw new Error(`transactionCount is ${leafCount}, expected more than transactionIndex ${index}`);
  const sibling = siblings.at(-1);
  if (leafCount === 1 && sibling === undefined) return leaf;
  if (leafCount === 1 || sibling === undefined) throw new Error("the number of siblings is not the depth of the transaction");
  const leftCount = 2 ** (31 - Math.clz32(leafCount - 1));
  const lowerSiblings = siblings.slice(0, -1);
  return sha256(concatHex(index < leftCount
    ? [foldPath(leaf, index, leftCount, lowerSiblings), sibling]
    : [sibling, foldPath(leaf, index - leftCount, leafCount - leftCount, lowerSiblings)]));
}

interface SignedStatement {
  role: "producer" | "broker";
  signerIndex: number;
  domain: Domain;
  statement: Hex;
  signature: Hex;
}

function checkSignature(genesis: Genesis, blockNumber: bigint, { role, signerIndex, domain, statement, signature }: SignedStatement): void {
  const key = getSigningKeys(genesis, blockNumber)[`${role}s`][signerIndex];
  if (!isSignedBy(genesis, key, domain, statement, signature)) {
    throw new Error(`${role} ${signerIndex} of this genesis did not sign the ${domain} statement`);
  }
}

function checkPreconfirmation(genesis: Genesis, proof: Preconfirmation): void {
  const { blockNumber, promise, brokerAcks, paths } = proof;
  const quorum = Math.floor(getSigningKeys(genesis, blockNumber).brokers.length / 2) + 1;
  if (brokerAcks.length < quorum) throw new Error(`${brokerAcks.length} broker acks, expected at least ${quorum}`);
  checkAscending("the brokers of brokerAcks", brokerAcks.map(({ broker }) => broker));
  checkAscending("the transaction counts of paths", paths.map(({ transactionCount }) => transactionCount));

  const signedCounts = new Set([promise, ...brokerAcks].map(({ transactionCount }) => transactionCount));
  const roots = new Map(paths.map(({ transactionCount, siblings }) => {
    if (!signedCounts.has(transactionCount)) throw new Error(`no statement uses the path with transactionCount ${transactionCount}`);
    return [transactionCount, foldPath(proof.transactionHash, proof.transactionIndex, transactionCount, siblings)];
  }));
  const encodeStatement = ({ entryHash, epoch, sequence, transactionCount }: Preconfirmation["promise"]): Hex => {
    const root = roots.get(transactionCount);
    if (!root) throw new Error(`no path has transactionCount ${transactionCount}`);
    return encodePacked(["bytes32", "uint64", "uint64", "uint64", "uint32", "bytes32"], [entryHash, epoch, sequence, blockNumber, transactionCount, root]);
  };

  checkSignature(genesis, blockNumber, {
    role: "producer", signerIndex: Number(promise.epoch % BigInt(producerCount)), domain: "promise", statement: encodeStatement(promise), signature: promise.signature,
  });
  for (const ack of brokerAcks) {
    checkSignature(genesis, blockNumber, { role: "broker", signerIndex: ack.broker, domain: "brokerAck", statement: encodeStatement(ack), signature: ack.signature });
  }
}

function checkFinality(genesis: Genesis, proof: Finality): void {
  const { blockNumber, blockHash, transactionCount, signatures } = proof;
  const root = foldPath(proof.transactionHash, proof.transactionIndex, transactionCount, proof.siblings);
  if (keccak256(proof.header) !== blockHash) throw new Error("blockHash is not the hash of header");
  checkAscending("the producers of signatures", signatures.map(({ producer }) => producer));
  const statement = encodePacked(["uint64", "bytes32", "uint32"], [blockNumber, blockHash, transactionCount]);
  for (const { producer, signature } of signatures) {
    checkSignature(genesis, blockNumber, { role: "producer", signerIndex: producer, domain: "finality", statement, signature });
  }
  // The header is parsed last, once two producers are known to have signed it.
  const mixHash = fromRlp(proof.header)[mixHashFieldIndex];
  if (mixHash !== root) throw new Error(`the path leads to ${root}, expected the header's mixHash ${mixHash}`);
}

/** A proof has version 2 exactly if it carries changes. */
function learnProofChanges(genesis: Genesis, { version, configChanges }: Preconfirmation | Finality): void {
  if (version === "0x1" ? configChanges !== undefined : !Array.isArray(configChanges) || configChanges.length === 0) {
    throw new Error(`version is ${version}, expected 0x1 without configChanges and 0x2 with some`);
  }
  if (configChanges) learnConfigChanges(genesis, configChanges);
}

/**
 * Verifies a preconfirmation or a finality proof, offline. proof is the result of zanzibar_getPaymentProof or
 * zanzibar_getPreconfirmation, or its JSON text. Throws InvalidProofError unless it proves the payment with expectedHash.
 * It passes the configuration changes in the proof to learnConfigChanges.
 */
export function verifyProof(genesis: Genesis, proof: unknown, expectedHash: Hash): ProvenPosition {
  const hash = decodeHash(expectedHash, "expectedHash");
  try {
    const value: unknown = typeof proof === "string" ? JSON.parse(proof) : proof;
    const decoded = isRecord(value) && "type" in value ? decodeFinality(value, "proof") : decodePreconfirmation(value, "proof");
    if (decoded.transactionHash !== hash) throw new Error(`it is for payment ${decoded.transactionHash}, expected ${hash}`);
    learnProofChanges(genesis, decoded);
    if ("type" in decoded) checkFinality(genesis, decoded);
    else checkPreconfirmation(genesis, decoded);
    const { blockNumber, transactionIndex } = decoded;
    const status = "type" in decoded ? "final" : "preconfirmed";
    return { hash, status, blockNumber, transactionIndex, configChangeCount: getConfigChanges(genesis).length };
  } catch (cause) {
    throw new InvalidProofError(`invalid proof: ${cause instanceof Error ? cause.message : String(cause)}`, { cause });
  }
}
