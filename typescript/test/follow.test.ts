import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { promisify } from "node:util";

import { numberToHex, zeroAddress, zeroHash } from "viem";
import { type WebSocket, WebSocketServer } from "ws";

import { HandshakeError, maxQueuedMessageCount } from "../src/connection.js";
import { type FollowOptions, followPayments } from "../src/index.js";
import { isUnauthorized } from "../src/token.js";

const addresses = [zeroAddress];

interface Subscription {
  socket: WebSocket;
  start: { cursor?: string; fromBlock?: string; heartbeatMilliseconds?: number };
  sendEvent(event: object): void;
}

/** Starts a mock gateway that refuses subscriptions with an error code, or passes each to a function. Returns its URL. */
async function startGateway(context: TestContext, behavior: number | ((subscription: Subscription) => void), blockIntervalMilliseconds = 10_000): Promise<string> {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  context.after(() => server.close());
  server.on("connection", (socket) => socket.on("message", (data) => {
    const { id, method, params } = JSON.parse(String(data));
    if (method === "zanzibar_getGenesis") return socket.send(JSON.stringify({ id, result: { blockIntervalMilliseconds } }));
    if (typeof behavior === "number") return socket.send(JSON.stringify({ id, error: { code: behavior, message: "refused" } }));
    socket.send(JSON.stringify({ id, result: "0x1" }));
    behavior({ socket, start: params[1], sendEvent: (result) => socket.send(JSON.stringify({ method: "zanzibar_subscription", params: { result } })) });
  }));
  await once(server, "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Sends the payments after the subscription's cursor, up to lastIndex. The cursor of a payment is its index. */
function sendPayments({ start, sendEvent }: Subscription, lastIndex: number): void {
  for (let index = Number(start.cursor ?? -1) + 1; index <= lastIndex; index++) {
    sendEvent({
      type: "payment", cursor: String(index), hash: zeroHash, from: zeroAddress, to: zeroAddress, value: "0x1", status: "final",
      blockNumber: "0x1", transactionIndex: numberToHex(index), laterField: true,
    });
  }
}

/** Checks that the stream yields the payments 0 to lastIndex, each once and in order. */
async function checkPayments(options: Omit<FollowOptions, "addresses">, lastIndex: number, onFirstPayment = async (): Promise<unknown> => undefined): Promise<void> {
  let expectedIndex = 0;
  for await (const event of followPayments({ addresses, ...options })) {
    if (event.type !== "payment") continue;
    assert.equal(event.transactionIndex, expectedIndex);
    if (expectedIndex === 0) await onFirstPayment();
    if (expectedIndex++ === lastIndex) return;
  }
}

const heartbeat = { type: "heartbeat", preconfirming: true, sealedHeight: "0x5", finalHeight: "0x5" };

test("the stream resumes by cursor after each kind of failure", async (context) => {
  const failures: string[] = [];
  const urls = [
    await startGateway(context, (subscription) => {
      assert.equal(subscription.start.fromBlock, "0x1");
      sendPayments(subscription, 2);
      subscription.sendEvent(heartbeat);
      subscription.sendEvent({ type: "of a later version" });
      subscription.socket.close(1013, "stale");
    }),
    await startGateway(context, -32005),
    await startGateway(context, -32601),
    await startGateway(context, (subscription) => {
      const timer = setInterval(() => subscription.sendEvent(heartbeat), 10);
      subscription.socket.on("close", () => clearInterval(timer));
    }, 100),
    await startGateway(context, (subscription) => {
      sendPayments(subscription, 4);
      subscription.sendEvent({ type: "payment", cursor: "9" });
    }),
    await startGateway(context, (subscription) => sendPayments(subscription, 7)),
  ];
  await checkPayments({ urls, fromBlock: 1n, onFailover: (_, reason) => failures.push(String(reason)) }, 7);
  assert.match(failures.join("\n"), /^.*1013 stale\n.*-32005.*\n.*-32601.*\n.*not advancing.*\n.*event\.hash is missing.*$/);
});

test("a long heartbeat gap is sent, and its silence is no failure", async (context) => {
  const url = await startGateway(context, (subscription) => {
    assert.equal(subscription.start.heartbeatMilliseconds, 2000);
    setTimeout(() => sendPayments(subscription, 0), 1800);
  }, 100);
  const onFailover = (_: string, reason: unknown): never => assert.fail(String(reason));
  await checkPayments({ urls: [url], heartbeatMilliseconds: 2000, onFailover }, 0);
});

test("followers with a long heartbeat gap do not reconnect together", async (context) => {
  const followerCount = 40;
  const reconnectTimes: number[] = [];
  const url = await startGateway(context, (subscription) => {
    if (subscription.start.cursor === undefined) {
      sendPayments(subscription, 0);
      return subscription.socket.close(1013, "stale");
    }
    reconnectTimes.push(performance.now());
    sendPayments(subscription, 1);
  });
  const follow = async (): Promise<void> => checkPayments({ urls: [url], heartbeatMilliseconds: 6500 }, 1);
  await Promise.all(Array.from({ length: followerCount }, follow));
  assert.ok(Math.max(...reconnectTimes) - Math.min(...reconnectTimes) > 1000);
});

test("a slow consumer holds a bounded queue and loses nothing", async (context) => {
  const lastIndex = 2 * maxQueuedMessageCount;
  const closings: Promise<unknown>[] = [];
  const url = await startGateway(context, (subscription) => {
    closings.push(once(subscription.socket, "close"));
    sendPayments(subscription, lastIndex);
  });
  await checkPayments({ urls: [url], onFailover: (_, reason) => assert.fail(String(reason)) }, lastIndex, async () => closings[0]);
  assert.ok(closings.length > 1);
});

test("a heartbeat's checkpoint becomes the cursor, and a void is passed on", async (context) => {
  const url = await startGateway(context, ({ start, socket, sendEvent }) => {
    if (start.cursor === "checkpoint") return sendEvent({ type: "void", cursor: "void", blockNumber: "0x6", firstIndex: "0x2" });
    sendEvent({ ...heartbeat, checkpoint: "checkpoint" });
    socket.close();
  });
  const events = followPayments({ urls: [url], addresses });
  assert.equal((await events.next()).value.cursor, "checkpoint");
  assert.deepEqual((await events.next()).value, { type: "void", cursor: "void", blockNumber: 6n, firstIndex: 2 });
  await events.return(undefined as never);
});

test("a refusal that every gateway would give ends the stream", async (context) => {
  for (const code of [-32001, -32602, -32601]) {
    await assert.rejects(checkPayments({ urls: [await startGateway(context, code), await startGateway(context, code)] }, 0), { name: "SubscriptionError", code });
  }
});

test("the signal ends a stream that waits for an event or for a retry", async (context) => {
  const reason = new Error("stopped");
  const reading = new AbortController();
  await assert.rejects(checkPayments({ urls: [await startGateway(context, () => reading.abort(reason))], signal: reading.signal }, 0), reason);
  const retrying = new AbortController();
  await assert.rejects(checkPayments({ urls: [await startGateway(context, -32005)], signal: retrying.signal, onFailover: () => retrying.abort(reason) }, 0), reason);
});

test("bad options are refused by name", async (context) => {
  const urls = [await startGateway(context, -32602)];
  await assert.rejects(followPayments({ urls: [], addresses }).next(), /urls is \[\]/);
  await assert.rejects(followPayments({ urls: ["gateway"], addresses }).next(), /urls\[0\] is "gateway"/);
  await assert.rejects(followPayments({ urls, addresses, fromBlock: -1n }).next(), /fromBlock is -1/);
  await assert.rejects(followPayments({ urls, addresses: ["0xFee0000000000000000000000000000000000fEE"] }).next(), /addresses\[0\].*checksum/);
});

test("a payment event has its memo, and a final one the time of its block", async (context) => {
  const payment = { type: "payment", cursor: "1", hash: zeroHash, from: zeroAddress, to: zeroAddress, value: "0x1", blockNumber: "0x1", transactionIndex: "0x0", memo: "0x2a" };
  const url = await startGateway(context, ({ sendEvent }) => {
    sendEvent({ ...payment, status: "preconfirmed" });
    sendEvent({ ...payment, status: "final", blockTimestamp: "0x64" });
  });
  const received: unknown[] = [];
  for await (const event of followPayments({ urls: [url], addresses })) {
    if (event.type === "payment" && received.push([event.memo, event.blockTimestamp]) === 2) break;
  }
  assert.deepEqual(received, [["0x2a", undefined], ["0x2a", 100n]]);
});

test("heartbeats that are rarer than blocks cause no failover", async (context) => {
  const url = await startGateway(context, ({ socket, sendEvent }) => {
    let height = 0;
    const timer = setInterval(() => sendEvent({ ...heartbeat, finalHeight: numberToHex((height += 4)) }), 400);
    socket.on("close", () => clearInterval(timer));
  }, 100);
  for await (const event of followPayments({ urls: [url], addresses, onFailover: (_, reason) => assert.fail(String(reason)) })) {
    if (event.type === "heartbeat" && event.finalHeight > 4n) break;
  }
});

/** Runs a process that leaves the loop at the first payment, and fails unless that process then exits with status 0. */
async function followInChildProcess(urls: string[]): Promise<void> {
  const script = `import { followPayments } from "${new URL("../src/index.js", import.meta.url)}";
    for await (const event of followPayments(${JSON.stringify({ urls, addresses })})) if (event.type === "payment") break;`;
  await promisify(execFile)(process.execPath, ["--input-type=module", "--eval", script], { timeout: 20_000 });
}

test("a refused connection does not end the process", async (context) => {
  const closed = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  await once(closed, "listening");
  const urls = [`http://127.0.0.1:${(closed.address() as AddressInfo).port}`, await startGateway(context, (subscription) => sendPayments(subscription, 0))];
  closed.close();
  await followInChildProcess(urls);
});

test("the connection to a paused gateway does not keep the process alive", async (context) => {
  await followInChildProcess([await startGateway(context, (subscription) => {
    sendPayments(subscription, 0);
    subscription.socket.pause();
    context.after(() => subscription.socket.terminate());
  })]);
});

test("the void of a position becomes a void event for each payment that it cancels", async (context) => {
  const createPayment = (index: number, status: string): object => ({
    type: "payment", cursor: `${status} ${index}`, hash: zeroHash, from: zeroAddress, to: zeroAddress, value: "0x1", status, blockNumber: "0x1", transactionIndex: numberToHex(index),
  });
  const urls = [
    await startGateway(context, ({ sendEvent, socket }) => {
      for (const index of [0, 1, 2, 3]) sendEvent(createPayment(index, "preconfirmed"));
      socket.close(1013, "stale");
    }),
    await startGateway(context, ({ sendEvent }) => {
      sendEvent(createPayment(3, "void"));
      sendEvent({ type: "void", cursor: "after", blockNumber: "0x1", firstIndex: "0x1" });
    }),
  ];
  const voids: [number, string][] = [];
  for await (const event of followPayments({ addresses, urls })) {
    if (event.type === "void") break;
    if (event.type === "payment" && event.status === "void") voids.push([event.transactionIndex, event.cursor]);
  }
  assert.deepEqual(voids, [[3, "void 3"], [2, "void 3"], [1, "void 3"]]);

  const firstRun = followPayments({ addresses, urls });
  const stored = (await firstRun.next()).value;
  await firstRun.return(undefined as never);
  assert.ok(stored.type === "payment");
  const openPayments = [{ ...stored, transactionIndex: 2 }];
  const restartedVoids: number[] = [];
  for await (const event of followPayments({ addresses, urls: urls.slice(1), cursor: stored.cursor, openPayments })) {
    if (event.type === "void") break;
    if (event.type === "payment") restartedVoids.push(event.transactionIndex);
  }
  assert.deepEqual(restartedVoids, [3, 2]);
});

test("an event that takes longer than the allowed lag still arrives", async (context) => {
  const url = await startGateway(context, ({ socket, sendEvent }) => {
    const memo = `0x${"ab".repeat(100_000)}`;
    const payment = { type: "payment", cursor: "0", hash: zeroHash, from: zeroAddress, to: zeroAddress, value: "0x1", status: "final", blockNumber: "0x1", transactionIndex: "0x0", memo };
    const timer = setTimeout(() => sendEvent(payment), 2000);
    socket.on("close", () => clearTimeout(timer));
  }, 100);
  await checkPayments({ urls: [url], signal: AbortSignal.timeout(30_000) }, 0);
});

test("each connection gets a new token, and a lasting refusal ends the stream", { timeout: 10_000 }, async (context) => {
  const tokens: (string | null)[] = [];
  const server = new WebSocketServer({
    host: "127.0.0.1",
    port: 0,
    verifyClient: ({ req }: { req: IncomingMessage }) => {
      tokens.push(new URL(req.url ?? "", "ws://gateway").searchParams.get("token"));
      return false;
    },
  });
  context.after(() => server.close());
  await once(server, "listening");
  const refusing = `ws://127.0.0.1:${(server.address() as AddressInfo).port}`;
  let issuedCount = 0;
  const signal = AbortSignal.timeout(5000);
  const events = followPayments({ urls: [refusing], addresses, signal, token: async () => `token-${issuedCount++}` });
  await assert.rejects(events.next(), { name: "UnauthorizedError" });
  assert.deepEqual(tokens, ["token-0", "token-1"]);

  const uncovered = await startGateway(context, 4100);
  await assert.rejects(followPayments({ urls: [uncovered], addresses, signal }).next(), { name: "UnauthorizedError" });
  const accepting = await startGateway(context, (subscription) => sendPayments(subscription, 1));
  await checkPayments({ urls: [refusing, uncovered, accepting], token: "static" }, 1);
});

test("a handshake that fails without a reason, as in a browser, is repeated over HTTP", async (context) => {
  const server = createServer(({ url }, response) => response.writeHead(url === "/?token=bad" ? 401 : 503).end());
  context.after(() => server.close());
  await once(server.listen(0, "127.0.0.1"), "listening");
  const url = `ws://127.0.0.1:${(server.address() as AddressInfo).port}/?token=`;
  const failure = new HandshakeError("the connection failed");
  assert.equal(await isUnauthorized(failure, `${url}bad`, undefined), true);
  assert.equal(await isUnauthorized(failure, `${url}good`, undefined), false);
});
