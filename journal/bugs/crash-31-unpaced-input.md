# crash-31: pings, malformed messages and padded reads took no turn

**Found by** a model testing the limits. 300 WebSockets of one address stopped a gateway's payments for about 5 s, and delayed a lone producer's seals by up to 4.6 s. d2651fa has it too.

**Cause.** Only parsed reads counted toward a turn, and each refill of the read buffer reset the count. Hundreds of goroutines always found bytes in their sockets, so the event loops waited behind their time slices.

**Fix.** A connection counts the bytes that it has handled since it last found its socket empty, and at least 256 for each frame, fragment or HTTP request. At 32 KiB it waits for a turn.
A payment that parses is deducted, but not its padding. The turn is never held across a read of the socket, where a slow client could keep it.

**Test.** `TestEveryBurstButPaymentsNeedsATurn` in `internal/api/jsonrpc` failed without the pacing. With the finder's script on a busy machine, no payment failed and no seal was late
under pings, malformed messages (also pipelined over HTTP), malformed sends and padded reads.

**Cost.** No payment waits for a turn, unless its connection also sends such a burst. In three noisy runs of `BenchmarkCall`, pipelined WebSocket payments took 4 to 21% more CPU time in the JSON-RPC layer
(0.2 to 1 µs each, with the client's), and pipelined reads 0 to 22%. HTTP batches showed no consistent change.
