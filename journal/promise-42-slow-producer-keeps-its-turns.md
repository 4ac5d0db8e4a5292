# promise-42: a producer with slow links keeps its turns

**Open.** Found by a model's stress test. The log breaker opens at 250 ms, and a producer loses its turn only above a round trip of 350 ms. Between the two, it leads and preconfirms nothing.

The fix is one rule for who leads, based on measured latency. `TestKnownIssueProducerThatCannotPreconfirmKeepsItsTurns` is expected to fail: at 120 ms each way a gateway serves no preconfirmations for 3.9 s of 12 s. Its control at 15 ms passes.
