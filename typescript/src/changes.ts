// Configuration changes: the hash-linked list by which a majority of the producers replace a key or another setting.
// docs/verification.md specifies it.
import { ed25519 } from "@noble/curves/ed25519";
import { type Client, type Hash, type Hex, numberToHex, sha256, size, stringToHex, toRlp } from "viem";

import {
  createArrayDecoder, createBytesDecoder, createLiteralDecoder, createStrictObjectDecoder, decodeHash, decodeString,
  decodeUint32, decodeUint64,
} from "./decode.js";
import { encodeInteger, type Genesis, type SigningKeys } from "./genesis.js";
import { getRetryAfterMilliseconds } from "./retryafter.js";
import { checkProducerMajority, decodeProducerSignatures, isSignedBy } from "./signature.js";

const maxChangeCount = 1024;
const changeSampleCount = 3;
const changeSampleTimeoutMilliseconds = 2000;
/** How long a refresh that gets no list is repeated. It outlasts a takeover. */
const changeRetryTimeoutMilliseconds = 3000;
const changeRetryDelayMilliseconds = 250;
/** Half of the shortest notice of a change: 10 blocks of 100 ms. */
const changeListLifetimeMilliseconds = 500;
const newestBlock = 2n ** 64n - 1n;
const maxSettingNameByteCount = 32;
const maxSettingValueByteCount = 1024;
const maxSafeInteger = BigInt(Number.MAX_SAFE_INTEGER);

interface SettingRule {
  valueByteCount: number;
  /** The nodes whose key the setting is. */
  role?: keyof SigningKeys;
  /** The least and the greatest value. */
  range?: [bigint, bigint];
}

const settingRules = new Map<string, SettingRule>([
  ["producerKey", { valueByteCount: 32, role: "producers" }],
  ["brokerKey", { valueByteCount: 32, role: "brokers" }],
  ["feeAccount", { valueByteCount: 20, range: [1n, 2n ** 160n - 1n] }],
  ["baseFee", { valueByteCount: 8, range: [0n, maxSafeInteger] }],
  ["protocolVersion", { valueByteCount: 8, range: [1n, 2n ** 16n - 1n] }],
  ["blockGasLimit", { valueByteCount: 8, range: [30_000_000n, maxSafeInteger] }],
  ["blockByteLimit", { valueByteCount: 8, range: [2n ** 18n, 2n ** 28n] }],
]);

/** Reports a list of changes that is malformed, unauthorized, or in conflict with the known one. */
export class InvalidConfigChangeError extends Error {
  override readonly name = "InvalidConfigChangeError";
}

/** Reports that no gateway sent a valid list of changes. Try again later. */
export class NoConfigChangesError extends Error {
  override readonly name = "NoConfigChangesError";
}

const decodeChangeFields = createStrictObjectDecoder({
  version: createLiteralDecoder("0x1"),
  previousHash: decodeHash,
  height: decodeUint64,
  setting: decodeString,
  index: decodeUint32,
  value: createBytesDecoder(),
  approvals: decodeProducerSignatures,
});

type Change = ReturnType<typeof decodeChangeFields> & { hash: Hash; json: string };

function decodeChange(encoded: unknown, field: string): Change {
  const change = decodeChangeFields(encoded, field);
  const { version, previousHash, height, setting, index, value } = change;
  const hash = sha256(toRlp([encodeInteger(BigInt(version)), previousHash, encodeInteger(height), stringToHex(setting), encodeInteger(index), value]));
  return { ...change, hash, json: JSON.stringify(encoded) };
}

const decodeChanges = createArrayDecoder(decodeChange, 0, maxChangeCount);

/** The verified changes that each result of parseGenesis has learned. */
const learnedChanges = new WeakMap<Genesis, readonly Change[]>();

function computeKeys(genesis: Genesis, changes: readonly Change[], blockNumber: bigint): SigningKeys {
  const keys = { producers: [...genesis.initialKeys.producers], brokers: [...genesis.initialKeys.brokers] };
  for (const { setting, index, value, height } of changes) {
    const role = settingRules.get(setting)?.role;
    if (role && height <= blockNumber) keys[role][index] = value;
  }
  return keys;
}

/** Returns the keys that sign for a block. Every signature check takes its key from here. */
export function getSigningKeys(genesis: Genesis, blockNumber: bigint): SigningKeys {
  return computeKeys(genesis, learnedChanges.get(genesis) ?? [], blockNumber);
}

/** Returns the protocol version of a block, as far as the learned changes show it. */
export function getProtocolVersion(genesis: Genesis, blockNumber: bigint): number {
  const activations = (learnedChanges.get(genesis) ?? [])
    .filter(({ setting, height }) => setting === "protocolVersion" && height <= blockNumber);
  return Number(activations.at(-1)?.value ?? genesis.protocolVersion);
}

function isApproved(genesis: Genesis, earlier: readonly Change[], { hash, approvals }: Change): boolean {
  const { producers } = computeKeys(genesis, earlier, newestBlock);
  return approvals.every(({ producer, signature }) => isSignedBy(genesis, producers[producer], "configChange", hash, signature));
}

/** A setting of a later release passes, unless its name shows that it may alter who signs. */
function checkUnknownSetting({ setting, value }: Change): void {
  const name = JSON.stringify(setting.slice(0, maxSettingNameByteCount));
  if (/^(producer|broker)/.test(setting)) {
    throw new Error(`setting ${name} is unknown, and concerns the signers; upgrade this package`);
  }
  if (setting === "" || size(stringToHex(setting)) > maxSettingNameByteCount || size(value) > maxSettingValueByteCount) {
    throw new Error(`setting ${name} has a value of ${size(value)} bytes, expected a name of 1 to ` +
      `${maxSettingNameByteCount} bytes and a value of at most ${maxSettingValueByteCount}`);
  }
}

function checkValue(genesis: Genesis, earlier: readonly Change[], change: Change): void {
  const { setting, index, value } = change;
  const rule = settingRules.get(setting);
  if (!rule) return checkUnknownSetting(change);
  const { role, range, valueByteCount } = rule;
  const indexCount = role ? genesis.initialKeys[role].length : 1;
  if (index >= indexCount || size(value) !== valueByteCount) {
    throw new Error(
      `index is ${index} and value has ${size(value)} bytes, expected less than ${indexCount} and ${valueByteCount} bytes`);
  }
  if (role) {
    const { producers, brokers } = genesis.initialKeys;
    const earlierKeys = earlier.filter((other) => settingRules.get(other.setting)?.role).map((other) => other.value);
    if ([...producers, ...brokers, ...earlierKeys].includes(value)) {
      throw new Error(`key ${value} has been used on this chain before`);
    }
    ed25519.ExtendedPoint.fromHex(value.slice(2), true);
  }
  if (range && (BigInt(value) < range[0] || BigInt(value) > range[1])) {
    throw new Error(`${setting} is ${value}, which is out of range`);
  }
  const hasMinimumBalance = genesis.minimumBalance !== undefined ||
    earlier.some((other) => other.setting === "minimumBalance" && other.height <= change.height);
  if (setting === "baseFee" && BigInt(value) === 0n && !hasMinimumBalance) {
    throw new Error(`baseFee is 0, which needs a minimum balance, and block ${change.height} has none`);
  }
}

function checkChange(genesis: Genesis, earlier: readonly Change[], change: Change): void {
  const headHash = earlier.at(-1)?.hash ?? genesis.hash;
  if (change.previousHash !== headHash) throw new Error(`previousHash of change ${earlier.length} is ${change.previousHash}, expected ${headHash}`);
  checkValue(genesis, earlier, change);
  checkProducerMajority(genesis, "approvals", change.approvals);
  if (!isApproved(genesis, earlier, change)) throw new Error(`the current keys of its approvers did not approve change ${earlier.length}`);
}

function mergeChanges(genesis: Genesis, known: readonly Change[], offered: readonly Change[]): readonly Change[] {
  for (const [index, change] of offered.entries()) {
    const isKnown = change.json === known[index]?.json && offered[index - 1]?.hash === known[index - 1]?.hash;
    if (!isKnown) checkChange(genesis, offered.slice(0, index), change);
  }
  const [knownLast, offeredLast] = [known.at(-1), offered.at(-1)];
  if (!offeredLast || known[offered.length - 1]?.hash === offeredLast.hash) return known;
  if (!knownLast || offered[known.length - 1]?.hash === knownLast.hash) return offered;
  // A retry replaces a change that was approved but never recorded. No list of retired keys passes.
  const isLater = offered.length > known.length || (offered.length === known.length && offeredLast.height > knownLast.height);
  if (!isLater || !isApproved(genesis, known, offeredLast)) throw new Error(`the list conflicts with the ${known.length} known changes`);
  return offered;
}

/**
 * Verifies changes, the result of zanzibar_getConfigChanges, offline. From then on, every verification with this genesis
 * object refuses a replaced key for the blocks from its change on. Throws InvalidConfigChangeError.
 */
export function learnConfigChanges(genesis: Genesis, changes: unknown): void {
  try {
    learnedChanges.set(genesis, mergeChanges(genesis, learnedChanges.get(genesis) ?? [], decodeChanges(changes, "configChanges")));
  } catch (cause) {
    throw new InvalidConfigChangeError(`invalid configuration change: ${cause instanceof Error ? cause.message : String(cause)}`, { cause });
  }
}

/** Returns the changes that genesis has learned, as JSON values to store and to give to learnConfigChanges after a restart. */
export function getConfigChanges(genesis: Genesis): unknown[] {
  return (learnedChanges.get(genesis) ?? []).map(({ json }): unknown => JSON.parse(json));
}

type ChangesMethod = { Method: "zanzibar_getConfigChanges"; Parameters: [] | [Hex]; ReturnType: unknown };

type Requester = Pick<Client, "request">;

/** Returns the transports of a fallback client, or else the client, repeated: a balancer spreads its requests. */
function listChangeSources(client: Requester): Requester[] {
  const transports = (client as { transport?: { transports?: Requester[] } }).transport?.transports ?? [client];
  return Array.from({ length: changeSampleCount }, () => transports).flat().slice(0, changeSampleCount);
}

/** Returns the lists that arrive in time, and that the genesis alone shows to be valid, and the first failure. */
async function sampleChanges(
  client: Requester,
  genesis: Genesis,
  params: ChangesMethod["Parameters"],
): Promise<{ lists: unknown[]; failure: unknown }> {
  const lists: unknown[] = [];
  let failure: unknown;
  const requests = listChangeSources(client).map(async (source) => {
    try {
      const call = { method: "zanzibar_getConfigChanges", params } as const;
      const list = await source.request<ChangesMethod>(call, { retryCount: 0 });
      learnConfigChanges({ ...genesis }, list);
      lists.push(list);
    } catch (error) {
      failure ??= error;
    }
  });
  let timer: ReturnType<typeof setTimeout> | undefined;
  const timeout = new Promise((resolve) => { timer = setTimeout(resolve, changeSampleTimeoutMilliseconds); });
  await Promise.race([Promise.all(requests), timeout]);
  clearTimeout(timer);
  return { lists, failure };
}

/**
 * Fetches the chain's changes from up to three gateways of a viem client, and passes them to learnConfigChanges. One
 * honest gateway suffices. It throws if none sends a valid list within 2 s, or if two signed lists conflict. With the
 * blockNumber of a final block it needs no quorum, and may miss the changes after that block.
 */
export async function fetchConfigChanges(client: Requester, genesis: Genesis, blockNumber?: bigint): Promise<void> {
  const params: ChangesMethod["Parameters"] = blockNumber === undefined ? [] : [numberToHex(blockNumber)];
  const { lists, failure } = await sampleChanges(client, genesis, params);
  if (lists.length === 0) {
    const reason = failure instanceof Error ? failure.message : `no answer within ${changeSampleTimeoutMilliseconds} ms`;
    const message = `no gateway sent its configuration changes, so retired keys cannot be ruled out: ${reason}`;
    throw new NoConfigChangesError(message, { cause: failure });
  }
  for (const list of lists) learnConfigChanges(genesis, list);
}

/** When the last refreshConfigChanges that got a list started, for each result of parseGenesis. */
const refreshTimes = new WeakMap<Genesis, number>();

/** Is fetchConfigChanges for the proofs up to blockNumber, with retries, unless the list is recent. */
export async function refreshConfigChanges(client: Requester, genesis: Genesis, blockNumber: bigint): Promise<void> {
  const deadline = performance.now() + changeRetryTimeoutMilliseconds;
  const catchMissingList = (error: unknown): NoConfigChangesError => {
    if (error instanceof NoConfigChangesError) return error;
    throw error;
  };
  for (;;) {
    const startTime = performance.now();
    if (startTime - (refreshTimes.get(genesis) ?? -Infinity) < changeListLifetimeMilliseconds) return;
    const failure = await fetchConfigChanges(client, genesis).catch(catchMissingList);
    if (!failure) {
      refreshTimes.set(genesis, startTime);
      return;
    }
    const blockFailure = await fetchConfigChanges(client, genesis, blockNumber).catch(catchMissingList);
    if (!blockFailure) return;
    if (performance.now() >= deadline) throw failure;
    const delayMilliseconds = changeRetryDelayMilliseconds + getRetryAfterMilliseconds(failure.cause);
    await new Promise((resolve) => setTimeout(resolve, delayMilliseconds));
  }
}
