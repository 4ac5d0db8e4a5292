# promise-12: one fast clock dates all later blocks

**Found by** a model reading public bug reports, with a patched copy of the program.

**Cause.** A seal had the leader's clock, raised to its parent's timestamp. Timestamps must not decrease, so one date in the future stayed.

**Fix.** Statuses carry each producer's wall clock, and a producer advances the last reading of a silent peer on its own monotonic clock. A seal has the median of three. Of two it has the earlier, unless that is over 60 s before the last block, which shows it to be the wrong one.

A producer that starts alone had only its own clock, and cannot tell a fast one from a long outage. Two more rules cover it:

- The brokers sign their wall clocks in each log view, and their median stands in for a missing peer. Gateways are not trusted, so their clocks are not used.
- With no other clock, a producer whose own is over 10 minutes ahead of the chain dates its blocks at the last block's time plus its uptime. That is the likely case: one machine boots first after an outage of the site, before its clock is set.
  The next block that has a second clock corrects the time. An earlier version of this entry rejected that rule because payments would enter closed days. That was wrong: a statement's range stays open until a later block is final.

**Tests.** `TestOneWrongWallClockDatesNoBlock`, `TestFastClockOfAProducerThatStartsAloneDatesNoLaterBlock`, and `TestPaymentsAfterALongOutageHaveTheirDate` for a clock that is right.

**Cost.** One more field in a status and in a log view. After a real outage, a lone producer without the log backdates its blocks until it sequences a payment. A clock that is up to 10 minutes fast is still believed there, and timestamps then stand still for that long.

**What remains.** Once that producer sequences a payment, which only a client of its own `/provisional` or a resubmission can cause, it uses its own clock. `TestKnownIssueFastClockDatesPaymentsWithoutTheLog` is expected to fail.
Its inputs are the same as after a real outage, so no rule dates that payment correctly in both runs. The alternatives are worse:

- Backdating the payment gives it a wrong date after every real outage, to guard against a rarer fault.
- Refusing it breaks the promise that a lone producer takes payments with the log down.
- Abandoning future-dated solo blocks when a peer returns makes finality depend on clocks.
- Letting a gateway's clock choose between the producer's clock and the chain's time would be safe, but needs a new field in the probes, and does not help a producer that reaches no gateway. It was not built.

The dates of a chain that is already in the future stay.
