# crash-37: a broker that was fenced after the plan ended all preconfirmations

**Found by** a model testing `zanzibar recover`. It was never released.

**Symptom.** A broker is out of reach during a recovery. The operator later runs `fence` on it, or repeats `collect_evidence` without planning again. `apply` refuses it.
Once it starts, every broker copies its fence, and none acks the running generation. Only a second recovery, with healthy producers named as lost, ends that.

**Cause.** A fence was the time of the command, so it was greater than the generation of any earlier plan.

| Option | Result |
| --- | --- |
| Copy only the fences of a plan | A broker that is wiped between the fence and the plan would not learn it. |
| A fence ends the newest generation of the broker's entries, and the evidence carries the time | Chosen. Any plan passes such a fence, and a repeat changes nothing. The plan's generation still follows the clock. |

An empty disk has no entries, so its fence says nothing. `fence` therefore leaves `IsFenceUnknown` set there, and only `apply` clears it.

**Cost.** A broker that has missed a whole generation is not fenced against it until the plan, and counts toward no guarantee.

`apply_plan` could not be repeated either, once it had started a producer, which then refuses the plan. A timeout of its last wait also left the evidence for the next recovery to find.
It now records that all producers have the plan, and moves the evidence before it waits.

**Tests.** `TestBrokerThatIsFencedAfterThePlanDoesNotPassIt`, `TestOnlyAPlanTellsALostDiskItsFence`, `TestApplyPlanCanBeRepeatedAfterAProducerHasStarted`.
