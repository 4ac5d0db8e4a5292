# crash-22: readers that catch up together make their gateway stale

**Found by** a model stress-testing the API, as a lead: 400 readers were closed as `stale` 673 times. It repeated on three cores, with 400 readers that began 25 blocks behind.

**Cause.** Each reader had a goroutine that was never short of data. They filled the run queues, so the gateway handled its producers' messages late and lost its proof of freshness.

**Fix.** Catch-up writes on at most half of the threads, in slots apart from those of the live feeds.

| Build, two runs each | Closed | Subscriptions refused | Last reader done |
| --- | --- | --- | --- |
| d2651fa's reader API | 423, 556 | 331, 95 | 6.2, 5.4 s |
| With the windows of crash-5 alone | 0, 0 | 116, 86 | 3.9, 3.7 s |
| **With the slots** | 0, 0 | 0, 0 | 4.3, 5.4 s |

**Test.** `TestCatchUpWritesOnlyInItsSlots`. It fails if a catch-up writes without a slot, or in those of the live feeds.

**Cost.** A herd can use only half of the cores.
