# The JSON-RPC server

## Problem

A gateway's hottest code is its JSON-RPC server. The targets are 100,000 payments/s and 100,000 reads/s
over 12 gateways. go-ethereum's `rpc.Server` was known to cost 73 to 123 µs a call, as much as signature
recovery. It also blocks one goroutine per waiting call, and starts the messages of one WebSocket
concurrently, which reorders a sender's nonces.

## Options and numbers

`go test ./internal/api/jsonrpc -run xxx -bench Call -benchtime 300ms -cpu 2`, three runs, on a 32-vCPU AMD
EPYC VM over loopback. The VM was shared with other builds and tests (load average 12 to 13), so compare
the columns, not the absolute values. The figure is the CPU time of the server and of a minimal client in
one process, per call, from the best to the worst run. The request has the size of a transfer, the result
that of a receipt, and the handler does no work.

| Traffic | This server | go-ethereum `rpc.Server` | `net/http` with no JSON work |
| --- | --- | --- | --- |
| WebSocket, 100 calls in flight | 4.2 to 4.9 µs | 54 to 56 µs | |
| the same, a goroutine per call (reads) | 9.7 to 11.7 µs | | |
| WebSocket, one call at a time | 57 to 76 µs | 127 to 133 µs | |
| HTTP, batches of 100 | 4.1 to 6.1 µs | 25 to 29 µs | |
| HTTP, one call at a time | 24 to 26 µs | 164 to 195 µs | 83 to 105 µs |

- **HTTP: fasthttp.** An empty `net/http` handler costs more than three times this whole server. The price
  is no HTTP/2, and no notice when an HTTP client disconnects. Every wait has its own timeout, so the
  second does not leak.
- **WebSocket: gobwas/ws.** It reads and writes frames on any `io.Reader` and `io.Writer`, so one writer
  can put all queued frames into one system call, and the reader can submit its payments just before it
  would block. gorilla/websocket writes each message separately; it was not measured by itself, but is
  what go-ethereum uses.
- **Parsing: gjson**, in place. Ids are echoed as raw text. fastjson was not measured: it builds a node for
  every value, so a request of many small values would take many times its size in memory. gjson's
  validator recurses, so a scan for the nesting depth runs first. The fuzzer compares both with `encoding/json`.
- **Payments complete by callback.** That saves the 5 to 7 µs that a goroutine per call costs in the table.
  Reads keep a goroutine, because they may wait for a probe, and 100,000 reads/s cost about one core in all.

In a profile of the pipelined WebSocket case, system calls took 38% of the CPU and gjson about 20%.

## A flood of reads

The first guess was that separate budgets for payments and reads are enough. They are not: the budgets bound
memory, but a few batches put thousands of goroutines in Go's run queues, and each step of a payment waits
behind them.

The test: a devnet with 3 gateways and `GOMAXPROCS=2`, 250 payments/s to one gateway for 7 s, and from about
the second second 64 HTTP connections that send batches of 1,000 `eth_getBalance` to that gateway in a closed
loop. Three alternating runs each, on the shared VM at a load average of about 65. One earlier run without a
flood had a p99 of 10 ms.

| | Payment p99 | Within 100 ms | Reads served per second |
| --- | --- | --- | --- |
| budgets only | 1.7 s, 2.1 s, a miss | 25 to 28% | 60,000 to 131,000 |
| turns (`internal/api/jsonrpc/turn.go`) | 23, 26, 28 ms | 100% | 226,000 to 267,000 |

After 16 reads in one burst a connection needs one of `GOMAXPROCS/2` turns for each 64 more, and keeps it
until those goroutines have started. The flood then waits in its sockets, and the short run queues also
serve more reads. Payments and light readers never take a turn. The table under "Options and numbers" was
measured before this change.

## One call at a time

A WebSocket was expected to be cheaper than HTTP for one call at a time. It costs more than twice as much.
The likely cause is the handoff to the writer goroutine, which wakes an idle thread, where HTTP answers on
the goroutine that read the request. A payment is answered from the node's event loop, which must not
write to a client's socket, so it needs that handoff in any design. It is amortized once calls overlap.
That was wrong: a write that never waits is safe there. See [reader-scale.md](reader-scale.md), which also replaces the goroutine per read.

## Blocks

`go test ./internal/api/walletapi -run xxx -bench EncodeBlock -benchtime 200ms -cpu 2`, one run, per payment:
hashes 81 ns, raw entries 338 ns, receipts 680 ns, full transactions 3.6 µs. A full block of 100,000
payments therefore takes 0.36 s of one core. Each encoding is built once, shared by concurrent callers and
cached, and at most a quarter of the cores build large ones. viem and ethers read the latest block's hashes
before each payment, so that one encoding bypasses the queue.

## `latest` behind a load balancer

A view is fresh for 250 ms. So a client could get its receipt from one gateway, and then an old balance at
`latest` from the next. A barrier for every read closes that window, but under read load each gateway would
probe the leader without pause, and the leader's CPU would grow with the number of gateways.

The first solution predicted the next seal in the API: a barrier that began at time t and shows height h
proves that block h+2 is not due before about t plus one interval, so reads skipped the barrier for 75% of
that time. It was removed unmeasured, because the node's proof of freshness carries the time of the next
seal, and `WaitForView` takes a barrier from then on. The predictor is `sealPredictor` in commit 55d8112.
