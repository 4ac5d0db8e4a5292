# client-38: a large chunked response never arrived over a slow link

**Found by** the model that fixed [client-37](client-37-view-beside-other-reads.md), when a test gateway stopped sending `Content-Length`. Shown only on the package.

**Symptom.** A call for a payment with a memo of 120 KB timed out at every attempt, on a link of 80 KB/s with an `AttemptTimeout` of 1 s. A proxy may send any response in chunks.

**Cause.** Each 4 KiB restarts the timeout, but only when a read returns. Go's reader of a chunked body fills the caller's whole buffer first, and that buffer grows with the response.

**Fix.** `progressReader` reads at most 4 KiB at a time.

**Test.** `TestLargeMemoArrivesOverASlowLink/call` in `client`.

**Cost.** More reads for a large body.
