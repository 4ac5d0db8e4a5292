# loss-32: after a retention was removed, producers never fetched what the last one still had

**Found by** a model testing the operator's tools.

**Symptom.** Two producers restarted without their retention while the third still refused its old blocks as pruned. They never asked again, so replacing the third disk lost a receipt.

**Cause.** The floor of [loss-31](loss-31-lost-only-copy-is-silent.md) never fell.

**Fix.** While it lacks such blocks, the backfill reads the peers' inventories twice a second, and fetches each block that one offers. A backup reads them itself. `wait_for_history` can still return in the half second after the peer's start.

**Test.** `TestBlocksAreCopiedOnceAPeerHasRemovedItsRetention` in `internal/storage/archive`.

**Cost.** Two small requests a second to each peer, from a producer with such blocks.
