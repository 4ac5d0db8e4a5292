# The duration of the CI

**Problem.** A run took 29.5 minutes on 32 cores, and new tests were to add 3. Its first failing stage also hid the later ones.

| Stage | Took | Why cores were idle | Change |
| --- | --- | --- | --- |
| Simulator | 220 s | It needs 4,300 core-seconds, which is 135 s. Its longest tests use one core. | It has no real clock, so it runs under `SCHED_IDLE` beside the linter and the unit tests. |
| Unit tests, and with the race detector | 66 s, 165 s | `-p 8` also limits the compiler, and the longest packages started last. | The race build overlaps the linter, and the longest packages start first. |
| Other process tests, and `test/operations` | 400 s, 236 to 265 s | Their clusters mostly wait for blocks. | Five clusters at once instead of three. |
| `test/faults` | 549 s | | None. A fourth cluster would save about 80 s, but these tests judge pauses of 400 ms, and [four once failed](bugs/test-7-unsteady-tests.md). |

The simulator does not overlap the process tests: idle priority does not protect a sibling hyperthread or the memory bus.

The first full run with these changes took 1,362 s, beside other work on 12 cores: 352 s until the simulator ended, 391 s for the process tests and 619 s for the fault tests.
