# crash-13: the heap's reservation becomes resident

**Found by** a model checking the code against its libraries' documents. In 2 of 6 runs, a producer that restarted for a snapshot had 2 GiB resident.

**Cause.** `Reserve` ran again at each restart within the process, and the runtime zeroes a whole allocation if any of its addresses has been in use. That can also happen in the first call, after a collection. The check for spare memory read only the machine's size.

**Fix.** The reservation is made once, and through `strings.Builder`, whose memory is not zeroed. A container of at most 4 GiB gets none, like a machine of that size. At most 256 MiB are mapped past the heap's goal.

**Tests.** Each fails with its part of the fix removed: `TestReserveTouchesNoPage`, `TestRestartReservesNoSecondHeapRegion`, `TestBurstOfAllocationsMapsOnlyTheMarginPastTheGoal` and `TestSmallContainerGetsNoRegion`.
The first reserves eight times, because the runtime sometimes releases the used pages first. With `make` it failed in 10 of 10 runs. The last passes in a limit; no test runs in a real control group.

**Cost.** A small container has no huge pages. The limit is read with the `automemlimit` module.
