# promise-30: a cancelled change was recorded, and its cancellation held back

**Found by** a model testing the fix of [promise-28](promise-28-cancelled-change-returns.md), which caused it.

**Symptom.** A mistaken fee account was cancelled by a second change, and that one by a third whose height had come too near. After a restore only the first was recorded, and it applied.

**Cause.** The check of the first change asked only whether the second had enough notice, not whether the second would pass the same check.

**Fix.** The checked range grows to the cancellation of every change in it, so either all of them are recorded or none.

**Test.** `TestLostChangeIsNotRecordedIfItsCancellationWillBeHeldBack` in `internal/node`, which failed without the fix.

**Cost.** None beyond that of promise-28.
