# ops-50: a rolling upgrade paused preconfirmations for over 300 ms

**Found by** a full run of CI at 87d9a142, in which five test clusters share the machine.

**Symptom.** `TestRollingUpgradeAndItsRollbackInterruptNoPayment` measured a pause of 338 ms. Every promise held, and every payment was confirmed.

**Cause.** Not found. One gateway's restart took 460 ms in that run, against 180 to 280 ms for the others, so contention is suspected. A change for the worse since bcd831a3 is not excluded.
Four runs of the same commit, on eight cores each, had pauses of 103 to 124 ms. Earlier builds had reached 230 ms on busy cores.

**Test.** That test, with its limit unchanged. It fails only in some runs.
