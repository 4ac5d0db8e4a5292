# promise-12: one fast clock dates all later blocks

**Found by** a model reading public bug reports, with a patched copy of the program.

**Cause.** A seal had the leader's clock, raised to its parent's timestamp. Timestamps must not decrease, so one date in the future stayed.

**Fix.** Statuses carry each producer's wall clock, and a producer advances the last reading of a silent peer on its own monotonic clock. A seal has the median of three. Of two it has the earlier, unless that is over 60 s before the last block, which shows it to be the wrong one.

A producer that starts alone had only its own clock, and cannot tell a fast one from a long outage. Two more rules cover it:

- The brokers sign their wall clocks in each log view, and their median stands in for a missing peer. Gateways are not trusted, so their clocks are not used.
- With no other clock, a producer whose own is over 10 minutes ahead of the chain dates its blocks at the last block's time plus its uptime. That is the likely case: one machine boots first after an outage of the site, before its clock is set.
  The next block that has a second clock corrects the time. An earlier version of this entry rejected that rule because payments would enter closed days. That was wrong: a statement's range stays open until a later block is final.

**Tests.** `TestOneWrongWallClockDatesNoBlock`, `TestFastClockOfAProducerThatStartsAloneDatesNoLaterBlock`, and `TestPaymentsAfterALongOutageHaveTheirDate` for a clock that is right.

**Cost.** One more field in a status and in a log view. After a real outage, a lone producer without the log backdates its blocks until it sequences a payment.

**What remained.** Once that producer sequenced a payment, it used its own clock, and the date stayed in all later blocks.
Its inputs are the same as after a real outage, so no rule of its own dates that payment correctly in both runs:

- Backdating the payment gives it a wrong date after every real outage, to guard against a rarer fault.
- Refusing it breaks the promise that a lone producer takes payments with the log down.
- A gateway's clock needs a new field in the probes, and does not help a producer that reaches no gateway.

This entry also rejected abandoning such blocks, because finality would depend on clocks. That was wrong. No solo entry is committed, so ignoring a solo tip is always safe.

**Second fix** (`rotation/wallclock`, `rotation/forkchoice`). A producer that knows a second clock ignores a solo tip that is dated over 30 s after both the agreed time and the quorum chain. Its payments are submitted again.

- The date includes that of the tip's open block, which the block's first entry fixes and a successor keeps.
- The filter applies wherever a parent is chosen, not only at the open. A follower would otherwise move its head back to the solo tip after each attempt to open, and never finish executing the parent.
- The plain lower median of two clocks would let one late clock abandon every solo chain. The rule that the chain can show a clock to be late applies here too (`TestLateClockOfAPeerAbandonsNoSoloChain`).

`TestSoloChainWithADateInTheFutureIsAbandoned` replaces the expected failure. Without the filter it fails for a lead of 40 days and of 45 s.

**Limits.** A lead of up to 30 s stays, as do the dates of a chain that is already in the future.
After a real outage, a peer whose clock has stood still since the last block makes the first quorum of two abandon correctly dated solo blocks. They were only provisional.
