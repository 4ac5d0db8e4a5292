# security-35: a result that the response budget refused kept its buffer

**Found by** a model that reviewed the reuse of result buffers for fills and proofs. It was never released.

**Symptom.** A client sends batches of `eth_fillTransaction` with long calldata, or of proof requests, and reads no answer. Most calls get -32005 for
`max_buffered_response_bytes`, but each kept up to 80 KiB that no budget counted. With a budget of 256 KiB, one batch of 100 calls held 4,096,000 bytes.

**Cause.** A call returned its pooled buffer only once the response was written. Before, only receipts of sends had such a buffer, and those are never refused.

**Fix.** A call that fails returns its buffer at once.

**Test.** `TestRefusedResultsKeepNoBuffer`.

**Limit.** The budget counts the length of a result that is sent, and its buffer may be about twice as large.
