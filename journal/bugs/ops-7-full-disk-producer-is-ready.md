# ops-7: a producer that could not vote for a full disk was ready

**Found by** a model testing the operator's tools. The guard of `restart_nodes` passed, a second producer was stopped, and finality stopped.

**Cause.** Readiness and `zanzibar_producer_voter` ignored a write that never finishes.

**Fix.** A producer or a broker whose write has been pending for 3 s is `impaired`, as is a producer that takes no entries until its archive has room. See ops-2.

**Tests.** `TestProducerWithAStalledDiskIsImpaired`, and the last part of `TestBrokerThatIsCutOffIsImpaired`.

**Cost.** `/readyz` takes such a producer out of a load balancer, although it can still pass payments on.
