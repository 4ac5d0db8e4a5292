// Follows the payments of some addresses over a series of connections, with no gap and no repeat.
import { type Address, isAddress, numberToHex } from "viem";

import { Connection, QueueFullError } from "./connection.js";
import { createObjectDecoder, failDecoding, isRecord } from "./decode.js";
import { decodeEvent, type PaymentEvent, type PaymentsEvent } from "./events.js";
import { addToken, isUnauthorized, type TokenSource, UnauthorizedError } from "./token.js";
import { UnsettledPayments } from "./unsettled.js";
import { decodeInteger } from "./genesis.js";

const responseTimeoutMilliseconds = 5000;
const minRetryDelayMilliseconds = 25;
const maxRetryDelayMilliseconds = 2000;
/** Twice the longest gap between two blocks. */
const maxLagIntervals = 3;
/** It does not scale with the block interval. */
const defaultHeartbeatMilliseconds = 500;
const minLagMilliseconds = 3 * defaultHeartbeatMilliseconds;
const reconnectSpreadDivisor = 3;
/** The waiting time that one block accounts for. The excess lets a gateway make up for a late block. */
const blockCreditIntervals = 1.1;
/** The time that a longer message takes depends on the link, and says nothing about the gateway's chain. */
const largeMessageLength = 4096;
/** At 10 kbit/s, the largest event takes less. */
const maxTransferMilliseconds = 300_000;
const codeUnauthorized = 4100;
const codeMethodNotFound = -32601;
/** The refusals that another gateway, or a later attempt, may not give: unavailable, and an internal error. */
const transientCodes = [-32005, -32603];

export interface FollowOptions {
  /** The gateways, as ws, wss, http or https URLs, in the order in which they are tried. */
  urls: readonly string[];
  /** The senders and receivers to follow. Keep them the same when you resume. */
  addresses: readonly Address[];
  /** The cursor of the last event that was processed. It takes precedence over fromBlock. */
  cursor?: string | undefined;
  /** With cursor: the last event of each payment that an earlier stream has left preconfirmed or provisional. */
  openPayments?: readonly PaymentEvent[] | undefined;
  /** The first block. With neither cursor nor fromBlock, the stream starts at the tail. */
  fromBlock?: bigint | undefined;
  /**
   * The longest time between two heartbeats, from 500, the default, to 30,000. A long one suits many idle followers,
   * such as phones. It delays no event, but a follower then leaves a frozen gateway only after about twice that time,
   * and waits for up to a third of it before it reconnects.
   */
  heartbeatMilliseconds?: number | undefined;
  /** The token for a private chain. A function is called for each connection, and so renews it. */
  token?: string | TokenSource | undefined;
  /** Ends the stream, which then throws the signal's reason. */
  signal?: AbortSignal | undefined;
  /** Is called before the stream moves from the gateway at url to the next. */
  onFailover?: ((url: string, reason: unknown) => void) | undefined;
}

/** A gateway's refusal of the subscription. Code -32001 means that the cursor has expired. */
export class SubscriptionError extends Error {
  override readonly name = "SubscriptionError";

  constructor(readonly code: number, message: string) {
    super(`${message} (code ${code})`);
  }
}

/** Returns the time by which heartbeatMilliseconds exceeds the default. */
function getGapExtension({ heartbeatMilliseconds = 0 }: FollowOptions): number {
  return Math.max(0, heartbeatMilliseconds - defaultHeartbeatMilliseconds);
}

const decodeInterval = createObjectDecoder({ blockIntervalMilliseconds: decodeInteger });

async function callMethod(connection: Connection, method: string, params: unknown[]): Promise<unknown> {
  connection.send({ jsonrpc: "2.0", id: method, method, params });
  const response = (await connection.readMessage(responseTimeoutMilliseconds))?.value;
  if (response === undefined) throw new Error(`no response to ${method} within ${responseTimeoutMilliseconds} ms`);
  if (!isRecord(response) || response.id !== method) return failDecoding(response, "the message", `the response to ${method}`);
  if (isRecord(response.error) && response.error.code === codeUnauthorized) {
    throw new UnauthorizedError(String(response.error.message));
  }
  if (isRecord(response.error)) throw new SubscriptionError(Number(response.error.code), String(response.error.message));
  return response.result;
}

/**
 * A WebSocket shows no part of a message, so a large one on a slow link looks like silence. Each connection that ends in
 * silence therefore gives the next one more time for a message, until the stream gets past that point.
 */
interface TransferBudget {
  milliseconds: number;
}

/**
 * Yields the events of one connection until it fails. A heartbeat does not prove that a gateway is current, so waiting
 * uses up an allowance that only new blocks refill. The time that the consumer takes is not counted.
 */
async function* readConnection(url: string, options: FollowOptions, startCursor: string | undefined, transfer: TransferBudget): AsyncGenerator<PaymentsEvent, never> {
  const start = startCursor ? { cursor: startCursor } : options.fromBlock === undefined ? {} : { fromBlock: numberToHex(options.fromBlock) };
  const connection = new Connection(url, options.signal);
  try {
    const intervalMilliseconds = decodeInterval(await callMethod(connection, "zanzibar_getGenesis", []), "genesis").blockIntervalMilliseconds;
    const { addresses, heartbeatMilliseconds } = options;
    await callMethod(connection, "zanzibar_subscribe", ["payments", { addresses, heartbeatMilliseconds, ...start }]);
    const gapExtension = getGapExtension(options);
    // A heartbeat may take that much longer, and the gateway waits that much longer for a fresh source.
    const maxAllowanceMilliseconds =
      Math.max(maxLagIntervals * intervalMilliseconds, minLagMilliseconds) + 2 * gapExtension;
    let allowanceMilliseconds = maxAllowanceMilliseconds;
    let height = 0n;
    let cursor = startCursor;
    for (;;) {
      const waitStart = performance.now();
      const message = await connection.readMessage(allowanceMilliseconds + transfer.milliseconds);
      const waitMilliseconds = performance.now() - waitStart;
      const isLarge = message !== undefined && message.length > largeMessageLength;
      if (!isLarge) allowanceMilliseconds -= waitMilliseconds;
      if (message === undefined && waitMilliseconds > defaultHeartbeatMilliseconds + gapExtension) {
        transfer.milliseconds = Math.min(2 * transfer.milliseconds + maxAllowanceMilliseconds, maxTransferMilliseconds);
      }
      if (message === undefined || allowanceMilliseconds <= 0) throw new Error(`the gateway's chain is not advancing: it is at height ${height}`);
      const event = decodeEvent(message.value, cursor);
      if (event?.type === "heartbeat") {
        const reportedHeight = new URL(url).pathname.endsWith("/provisional") ? event.sealedHeight : event.finalHeight;
        if (reportedHeight > height) {
          const creditMilliseconds = Number(reportedHeight - height) * blockCreditIntervals * intervalMilliseconds;
          allowanceMilliseconds = Math.min(allowanceMilliseconds + creditMilliseconds, maxAllowanceMilliseconds);
          height = reportedHeight;
        }
      }
      if (event) {
        if (event.cursor !== cursor && !isLarge) transfer.milliseconds = 0;
        cursor = event.cursor;
        yield event;
      }
    }
  } finally {
    connection.close();
  }
}

function convertToWebSocketURL(text: string, index: number): string {
  const url = URL.canParse(text) ? new URL(text.replace(/^http/i, "ws")) : undefined;
  return url?.protocol === "ws:" || url?.protocol === "wss:" ? url.href : failDecoding(text, `urls[${index}]`, "a ws, wss, http or https URL");
}

function checkOptions({ urls, addresses, fromBlock }: FollowOptions): void {
  if (urls.length === 0) failDecoding(urls, "urls", "at least one gateway");
  if (fromBlock !== undefined && fromBlock < 0n) failDecoding(fromBlock, "fromBlock", "a block number");
  addresses.forEach((address, index) => isAddress(address) || failDecoding(address, `addresses[${index}]`, "an address, in lower case or with a valid checksum"));
}

/**
 * Waits for a random time whose bound doubles with failureCount, or until options.signal aborts. A long heartbeat gap
 * adds to it, which spreads the followers that one gateway has disconnected together.
 */
async function waitBeforeRetry(failureCount: number, options: FollowOptions): Promise<void> {
  const { signal } = options;
  const spreadMilliseconds = (Math.random() * getGapExtension(options)) / reconnectSpreadDivisor;
  const boundMilliseconds = Math.min(minRetryDelayMilliseconds * 2 ** failureCount, maxRetryDelayMilliseconds);
  await new Promise<void>((resolve) => {
    const finish = (): void => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", finish);
      resolve();
    };
    const timer = setTimeout(finish, (boundMilliseconds * (1 + Math.random())) / 2 + spreadMilliseconds);
    signal?.addEventListener("abort", finish);
  });
}

/**
 * Yields each change of status of the payments from or to options.addresses, and heartbeats. Store the cursor of each
 * event with the result of processing it, and pass it to the next run.
 *
 * The stream resumes by cursor on the next gateway when a connection fails or the gateway's chain falls three block
 * intervals behind schedule. It ends only when the loop is left, with the reason of options.signal, with a
 * SubscriptionError that every gateway would give, or with an UnauthorizedError once every gateway has refused the token.
 */
export async function* followPayments(options: FollowOptions): AsyncGenerator<PaymentsEvent, never> {
  checkOptions(options);
  const urls = options.urls.map(convertToWebSocketURL);
  let cursor = options.cursor;
  const transfer: TransferBudget = { milliseconds: 0 };
  let urlIndex = 0;
  /** The number of consecutive connections that delivered nothing. */
  let failureCount = 0;
  /** A producer has no subscriptions, so the stream gives up only once every URL has said so. */
  const urlsWithoutMethod = new Set<string>();
  /** The number of refusals of a token since the last event. One gateway may only lack a new key. */
  let refusalCount = 0;
  const unsettled = new UnsettledPayments();
  for (const payment of options.openPayments ?? []) unsettled.applyEvent(payment);
  for (;;) {
    options.signal?.throwIfAborted();
    const url = urls[urlIndex % urls.length] as string;
    let authorizedUrl: string | undefined;
    try {
      authorizedUrl = await addToken(url, options.token);
      for await (const event of readConnection(authorizedUrl, options, cursor, transfer)) {
        // These keep the previous cursor, so that a stream which resumes between them gets the void again.
        for (const payment of unsettled.applyEvent(event)) yield { ...payment, cursor: cursor ?? payment.cursor };
        cursor = event.cursor;
        failureCount = 0;
        refusalCount = 0;
        yield event;
      }
    } catch (error) {
      options.signal?.throwIfAborted();
      if (error instanceof QueueFullError) continue;
      if (await isUnauthorized(error, authorizedUrl, options.signal)) {
        refusalCount++;
        if (refusalCount > urls.length) throw error instanceof UnauthorizedError ? error : new UnauthorizedError("HTTP status 401");
      }
      if (error instanceof SubscriptionError && !transientCodes.includes(error.code)) {
        if (error.code !== codeMethodNotFound || urlsWithoutMethod.add(url).size === new Set(urls).size) throw error;
      }
      options.onFailover?.(options.urls[urlIndex % urls.length] as string, error);
      urlIndex++;
      await waitBeforeRetry(failureCount++, options);
    }
  }
}
