# test-15: a test required a repaired segment to have its earlier bytes

**Found by** a run of the CI: `TestRollingRestart` waited a minute for the repair of a flipped byte. The second run on three cores failed alike, and its files were kept.

**Cause.** The repair took 100 ms. The new segment had the same blocks, and one more certificate, so it never equalled the old file. A repair merges the proofs of the peer that supplies the block,
and so does a scrub. The test dated from block files, which held no proofs. The first guesses, a scrub that skips the file or a race with the rename, were wrong.

The certificate came from a restart. A producer passes the certificates of its state record to its archive as detached ones, with 32 bytes for each payment, in case a void has cut their block.
It did so also for a stored final block that has all the certified entries. Each peer that copied one rewrote a whole segment for it.

**Fix.** `PutDetachedCertificate` stores such a certificate as attached. That of a block that is still open stays detached, because it must be durable before the state record is replaced.

A late proof is valid at any time, so the test is replaced too. The new one requires that every checksum and hash link of the segment holds, that each block has its earlier bytes,
and that the proofs include the earlier ones. It still requires exactly one counted corruption. If the copy for a late proof has replaced the corrupt file unnoticed, it corrupts the new one.

**Tests.** `TestRepairedSegmentAlsoHasTheProofsOfThePeer` reproduces the different bytes without a race. `TestDetachedCertificateOfAStoredBlockIsAttached` covers the fix.
No other process test compares the bytes of a segment, or changes one while its producer runs.
