# security-1: one request ends any node

**Found by** a model stressing the API: a `Content-Length` or frame length of 2^63-1, with 20 KB of body.

**Cause.** `readMessage` computed `lengthHint+1`, which overflowed, and `slices.Grow` panicked. Only handlers were guarded against panics, not the goroutine that reads a connection.

**Fix.** An announced length above `max_request_bytes` is refused before any arithmetic or allocation. A panic while reading, dispatching or running a subscription now closes that connection with status 500 or 1011. A panic inside a node's event loop still ends the process on purpose.

The same reader executed a body that ended before its announced length, which was a lead. That is now HTTP 400.

**Tests.** `TestMaximalAnnouncedLengthEndsOnlyItsConnection`, `FuzzReadMessage`, `TestPanicOutsideAHandlerEndsOnlyItsConnection`, `TestTruncatedBodyRunsNoCall`. **Cost:** none.
