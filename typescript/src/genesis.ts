// The genesis file: the chain's identity and its signing keys.
import { type Hash, type Hex, keccak256, pad, sha256, toBytes, toHex, toRlp, zeroAddress, zeroHash } from "viem";

import {
  createArrayDecoder, createBytesDecoder, createLiteralDecoder, createStrictObjectDecoder, decodeAddress, decodeHash, type Decoder, failDecoding,
} from "./decode.js";

/** The number of producers of the first genesis format, and of a proof that names no members. */
export const minProducerCount = 3;
export const maxProducerCount = 5;
export const maxBrokerCount = 15;
const latticeByteCount = 2048;
const bloomByteCount = 256;
const nonceByteCount = 8;

/** The Ed25519 public keys that sign for one block, by node index. */
export interface SigningKeys {
  readonly producers: readonly Hex[];
  readonly brokers: readonly Hex[];
}

export interface Genesis {
  readonly chainId: number;
  /** The hash of block 0. It commits to the whole file, and every signature covers it. */
  readonly hash: Hash;
  /** The protocol version that the chain starts with. */
  readonly protocolVersion: number;
  /** The keys that the chain starts with. */
  readonly initialKeys: SigningKeys;
  /** The minimum balance that the chain starts with, if it has one. A base fee of 0 needs one. */
  readonly minimumBalance?: bigint | undefined;
}

export const decodeInteger: Decoder<number> = (value, field) =>
  typeof value === "number" && Number.isSafeInteger(value) && value >= 0 ? value : failDecoding(value, field, "an integer from 0 to 2^53 - 1");

const decodeAmount: Decoder<bigint> = (value, field) =>
  typeof value === "string" && /^(\d{1,78}|0x[0-9a-fA-F]{1,64})$/.test(value) ? BigInt(value) : BigInt(decodeInteger(value, field));

const decodePriorities = createArrayDecoder(decodeInteger, minProducerCount, maxProducerCount);

const decodeGenesis = createStrictObjectDecoder({
  formatVersion: createLiteralDecoder(1, 2),
  chainId: decodeInteger,
  timestamp: decodeInteger,
  blockIntervalMilliseconds: decodeInteger,
  turnLength: decodeInteger,
  baseFee: decodeInteger,
  feeAccount: decodeAddress,
  blockGasLimit: decodeInteger,
  blockByteLimit: decodeInteger,
  recordByteLimit: decodeInteger,
  producerKeys: createArrayDecoder(decodeHash, minProducerCount, maxProducerCount),
  brokerKeys: createArrayDecoder(decodeHash, 1, maxBrokerCount),
  totalSupply: decodeAmount,
  state: createBytesDecoder(latticeByteCount),
  protocolVersion: (value, field) => (value === undefined ? undefined : decodeInteger(value, field)),
  authority: (value, field) => (value === undefined ? zeroAddress : decodeAddress(value, field)),
  exactBlooms: (value, field) =>
    value === undefined || typeof value === "boolean" ? value === true : failDecoding(value, field, "true or false"),
  minimumBalance: (value, field) => (value === undefined ? undefined : decodeAmount(value, field)),
  maxRoundTripMilliseconds: (value, field) => (value === undefined ? 0 : decodeInteger(value, field)),
  leaderPriorities: (value, field) => (value === undefined ? undefined : decodePriorities(value, field)),
});

/** Returns the RLP content of an integer: big-endian, and empty for 0. */
export function encodeInteger(value: number | bigint): Hex {
  return BigInt(value) === 0n ? "0x" : toHex(toBytes(value));
}

/** Returns the RLP content of the optional fields, up to the last one that is set. */
function encodeOptionalFields(file: ReturnType<typeof decodeGenesis>): (Hex | Hex[])[] {
  const fields: (Hex | Hex[])[] = [
    encodeInteger(file.protocolVersion ?? 0), file.authority, encodeInteger(Number(file.exactBlooms)),
    encodeInteger(file.minimumBalance ?? 0), encodeInteger(file.maxRoundTripMilliseconds),
    file.leaderPriorities?.map(encodeInteger) ?? "0x",
  ];
  while (fields.at(-1) === "0x" || fields.at(-1) === zeroAddress) {
    fields.pop();
  }
  return fields;
}

function computeGenesisHash(file: ReturnType<typeof decodeGenesis>): Hash {
  const parametersHash = sha256(toRlp([
    ...[file.formatVersion, file.chainId, file.timestamp, file.blockIntervalMilliseconds, file.turnLength, file.baseFee].map(encodeInteger),
    file.feeAccount,
    ...[file.blockGasLimit, file.blockByteLimit, file.recordByteLimit].map(encodeInteger),
    file.producerKeys, file.brokerKeys, encodeInteger(file.totalSupply), file.state,
    ...encodeOptionalFields(file),
  ]));
  const emptyTrieRoot = keccak256(toRlp("0x"));
  const header = {
    parentHash: zeroHash,
    sha3Uncles: keccak256(toRlp([])),
    miner: file.feeAccount,
    stateRoot: sha256(file.state),
    transactionsRoot: emptyTrieRoot,
    receiptsRoot: emptyTrieRoot,
    logsBloom: pad("0x", { size: bloomByteCount }),
    difficulty: encodeInteger(0),
    number: encodeInteger(0),
    gasLimit: encodeInteger(file.blockGasLimit),
    gasUsed: encodeInteger(0),
    timestamp: encodeInteger(file.timestamp),
    extraData: parametersHash,
    mixHash: zeroHash,
    nonce: pad("0x", { size: nonceByteCount }),
    baseFeePerGas: encodeInteger(file.baseFee),
  } satisfies Record<string, Hex>;
  return keccak256(toRlp(Object.values(header)));
}

/**
 * Reads genesis.json, given as its text or its parsed value. Take the file from the chain's operator and not from a
 * gateway, because it decides which proofs are valid.
 */
export function parseGenesis(contents: string | object): Genesis {
  // trim also removes a byte order mark.
  const file = decodeGenesis(typeof contents === "string" ? JSON.parse(contents.trim()) : contents, "genesis");
  if ((file.formatVersion === 1) !== (file.protocolVersion === undefined)) {
    failDecoding(file.protocolVersion, "genesis.protocolVersion", "a value in formatVersion 2, and none in formatVersion 1");
  }
  const producerCounts = file.formatVersion === 1 ? [minProducerCount] : [minProducerCount, maxProducerCount];
  if (!producerCounts.includes(file.producerKeys.length)) {
    failDecoding(file.producerKeys.length, "genesis.producerKeys.length", producerCounts.join(" or "));
  }
  const initialKeys = { producers: file.producerKeys, brokers: file.brokerKeys };
  const { chainId, protocolVersion = 1, minimumBalance } = file;
  return { chainId, hash: computeGenesisHash(file), protocolVersion, initialKeys, minimumBalance };
}
