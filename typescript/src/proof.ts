// Verifies the two kinds of payment proof. docs/verification.md specifies them.
import { concatHex, encodePacked, fromRlp, type Hash, type Hex, keccak256 } from "viem";

import { getConfigChanges, getProtocolVersion, getSigningKeys, learnConfigChanges } from "./changes.js";
import {
  createArrayDecoder, createBytesDecoder, createLiteralDecoder, createOptionalDecoder, createStrictObjectDecoder, decodeHash, decodeUint32,
  decodeUint64, isRecord,
} from "./decode.js";
import { type Genesis, maxBrokerCount, minProducerCount } from "./genesis.js";
import { computeCommittedLeaf, mayHaveWrongMemo } from "./memo.js";
import { decodeSiblings, foldPath } from "./merkle.js";
import {
  checkAscending, checkProducerMajority, decodeProducerSignatures, decodeSignature, type Domain, isSignedBy,
} from "./signature.js";
import { decodeTransfers, listProvenTransfers, type Transfer } from "./transfers.js";

const mixHashFieldIndex = 13;
/** The first byte of each statement in a proof of version 3. */
const statementVersion = 2;
/** The first protocol version whose blocks commit to the right bytes of every memo. */
const provenMemoProtocolVersion = 3;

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
  /** The transfers that the proof discloses. It is absent for a plain transfer, whose signed transaction has them. */
  transfers?: Transfer[];
  /**
   * Is set if the memo of the only transfer is withheld, and reads "0x": a block of protocol version 2 may commit to
   * other bytes. verifyPayment proves the memo with the signed transaction.
   */
  isMemoUnproven?: true;
}

const claimFields = {
  version: createLiteralDecoder("0x1", "0x2", "0x3", "0x4"), transactionHash: decodeHash, blockNumber: decodeUint64, transactionIndex: decodeUint32,
  members: createOptionalDecoder(decodeUint32), transfers: createOptionalDecoder(decodeTransfers),
  // learnProofChanges decodes them.
  configChanges: (value: unknown): unknown => value,
};
const pathFields = { transactionCount: decodeUint32, siblings: decodeSiblings };
const statementFields = { entryHash: decodeHash, epoch: decodeUint64, sequence: decodeUint64, transactionCount: decodeUint32, signature: decodeSignature };

const decodePreconfirmation = createStrictObjectDecoder({
  ...claimFields,
  producer: createOptionalDecoder(decodeUint32),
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
  signatures: decodeProducerSignatures,
});

type Preconfirmation = ReturnType<typeof decodePreconfirmation>;
type Finality = ReturnType<typeof decodeFinality>;

interface SignedStatement {
  role: "producer" | "broker";
  signerIndex: number;
  domain: Domain;
  statement: Hex;
  signature: Hex;
}

function checkSignature(genesis: Genesis, { blockNumber, members }: Preconfirmation | Finality, signed: SignedStatement): void {
  const { role, signerIndex, domain, statement, signature } = signed;
  const key = getSigningKeys(genesis, blockNumber)[`${role}s`][signerIndex];
  const start = key && members ? encodePacked(["uint8", "uint16", "uint8"], [statementVersion, members, signerIndex]) : "0x";
  if (!isSignedBy(genesis, key, domain, concatHex([start, statement]), signature)) {
    throw new Error(`${role} ${signerIndex} of this genesis did not sign the ${domain} statement`);
  }
}

function checkPreconfirmation(genesis: Genesis, proof: Preconfirmation): void {
  const { blockNumber, promise, brokerAcks, paths } = proof;
  const quorum = Math.floor(getSigningKeys(genesis, blockNumber).brokers.length / 2) + 1;
  if (brokerAcks.length < quorum) throw new Error(`${brokerAcks.length} broker acks, expected at least ${quorum}`);
  checkAscending("the brokers of brokerAcks", brokerAcks.map(({ broker }) => broker));
  checkAscending("the transaction counts of paths", paths.map(({ transactionCount }) => transactionCount));

  const leaf = computeCommittedLeaf(proof.transactionHash, proof.transfers);
  const signedCounts = new Set([promise, ...brokerAcks].map(({ transactionCount }) => transactionCount));
  const roots = new Map(paths.map(({ transactionCount, siblings }) => {
    if (!signedCounts.has(transactionCount)) throw new Error(`no statement uses the path with transactionCount ${transactionCount}`);
    return [transactionCount, foldPath(leaf, proof.transactionIndex, transactionCount, siblings)];
  }));
  const encodeStatement = ({ entryHash, epoch, sequence, transactionCount }: Preconfirmation["promise"]): Hex => {
    const root = roots.get(transactionCount);
    if (!root) throw new Error(`no path has transactionCount ${transactionCount}`);
    return encodePacked(["bytes32", "uint64", "uint64", "uint64", "uint32", "bytes32"], [entryHash, epoch, sequence, blockNumber, transactionCount, root]);
  };

  const owner = Number(promise.epoch % BigInt(genesis.initialKeys.producers.length));
  const expectedProducer = proof.members === undefined ? undefined : owner;
  if (proof.producer !== expectedProducer) throw new Error(`producer is ${proof.producer}, expected ${expectedProducer} in version ${proof.version}`);
  checkSignature(genesis, proof, { role: "producer", signerIndex: owner, domain: "promise", statement: encodeStatement(promise), signature: promise.signature });
  for (const ack of brokerAcks) {
    checkSignature(genesis, proof, { role: "broker", signerIndex: ack.broker, domain: "brokerAck", statement: encodeStatement(ack), signature: ack.signature });
  }
}

function checkFinality(genesis: Genesis, proof: Finality): void {
  const { blockNumber, blockHash, transactionCount, signatures } = proof;
  const root = foldPath(computeCommittedLeaf(proof.transactionHash, proof.transfers), proof.transactionIndex, transactionCount, proof.siblings);
  if (keccak256(proof.header) !== blockHash) throw new Error("blockHash is not the hash of header");
  checkProducerMajority(genesis, "signatures", signatures);
  const statement = encodePacked(["uint64", "bytes32", "uint32"], [blockNumber, blockHash, transactionCount]);
  for (const { producer, signature } of signatures) {
    checkSignature(genesis, proof, { role: "producer", signerIndex: producer, domain: "finality", statement, signature });
  }
  // The header is parsed last, once a majority is known to have signed it.
  const mixHash = fromRlp(proof.header)[mixHashFieldIndex];
  if (mixHash !== root) throw new Error(`the path leads to ${root}, expected the header's mixHash ${mixHash}`);
}

/** A proof that names its members has version 3, or 4 with a transaction. Another has 2 exactly if it carries changes. */
function checkVersion(genesis: Genesis, { version, members, transfers, configChanges }: Preconfirmation | Finality): void {
  const versionWithoutMembers = configChanges === undefined ? "0x1" : "0x2";
  const versionWithMembers = transfers?.transaction === undefined ? "0x3" : "0x4";
  const expected = members === undefined ? versionWithoutMembers : versionWithMembers;
  if (version !== expected) throw new Error(`version is ${version}, expected ${expected} for its members and configChanges`);
  if (transfers && members === undefined) throw new Error(`version is ${version} with transfers, expected 0x3`);
  const allProducers = 2 ** genesis.initialKeys.producers.length - 1;
  const namedProducers = members ?? 2 ** minProducerCount - 1;
  if (namedProducers !== allProducers) throw new Error(`members is ${members}, expected ${allProducers}`);
}

function learnProofChanges(genesis: Genesis, { configChanges }: Preconfirmation | Finality): void {
  if (configChanges !== undefined && (!Array.isArray(configChanges) || configChanges.length === 0)) {
    throw new Error("configChanges is not a list of at least one change");
  }
  if (configChanges) learnConfigChanges(genesis, configChanges);
}

/**
 * Verifies a preconfirmation or a finality proof, offline. proof is the result of zanzibar_getPaymentProof or
 * zanzibar_getPreconfirmation, or its JSON text. Throws InvalidProofError unless it proves the payment with expectedHash.
 * It passes the configuration changes in the proof to learnConfigChanges.
 */
export function verifyProof(genesis: Genesis, proof: unknown, expectedHash: Hash): ProvenPosition {
  const position = verifyCommitments(genesis, proof, expectedHash);
  const { isMemoUnproven, transfers = [] } = position;
  return isMemoUnproven ? { ...position, transfers: transfers.map((transfer) => ({ ...transfer, memo: "0x" })) } : position;
}

/** Is verifyProof, but leaves an unproven memo as the block commits to it. */
export function verifyCommitments(genesis: Genesis, proof: unknown, expectedHash: Hash): ProvenPosition {
  const hash = decodeHash(expectedHash, "expectedHash");
  try {
    const value: unknown = typeof proof === "string" ? JSON.parse(proof.trim()) : proof;
    const decoded = isRecord(value) && "type" in value ? decodeFinality(value, "proof") : decodePreconfirmation(value, "proof");
    if (decoded.transactionHash !== hash) throw new Error(`it is for payment ${decoded.transactionHash}, expected ${hash}`);
    checkVersion(genesis, decoded);
    learnProofChanges(genesis, decoded);
    if ("type" in decoded) checkFinality(genesis, decoded);
    else checkPreconfirmation(genesis, decoded);
    const { blockNumber, transactionIndex } = decoded;
    const status = "type" in decoded ? "final" : "preconfirmed";
    const position: ProvenPosition = { hash, status, blockNumber, transactionIndex, configChangeCount: getConfigChanges(genesis).length };
    if (!decoded.transfers) return position;
    position.transfers = listProvenTransfers(decoded.transfers);
    const isMemoUnproven = mayHaveWrongMemo(decoded.transfers) && decoded.transfers.transaction === undefined &&
      getProtocolVersion(genesis, blockNumber) < provenMemoProtocolVersion;
    return isMemoUnproven ? { ...position, isMemoUnproven } : position;
  } catch (cause) {
    throw new InvalidProofError(`invalid proof: ${cause instanceof Error ? cause.message : String(cause)}`, { cause });
  }
}
