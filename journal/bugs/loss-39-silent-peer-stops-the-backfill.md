# loss-39: with one silent peer, the backfill copied nothing until the blocks had expired

**Found by** a model testing the fix of loss-34. d2651fa has it too.

**Symptom.** A producer without a retention returned while one peer was paused. The other served 100 of its missing blocks, which expired one by one.

**Cause.** After the waits for the silent peer, the oldest offered block had expired. Its fetch failed as unavailable, because the silent peer might have had it, and each round then skipped the whole range.

**Fix.** The offered ranges are copied first. After a failure the copy goes on from a later block, with a step that doubles.

**Test.** `TestBlocksThatHaveJustExpiredStopNoCopyOfTheOthers` in `internal/storage/archive` failed without the fix. The finder's script passes.

**Cost.** The skipped blocks are asked for last, and may have expired by then: see [loss-42](loss-42-blocks-expire-during-the-copy.md).
