# loss-25: a disk of a replaced chain joins while a peer is down

**Found by** a model testing the operator's tools. After "All producers lost", a producer started on its old disk while one peer was down, or together with both. It ran for good.
Ready gateways read its archive, and reported lost payments as final and final ones as null. In some runs the two healthy producers stopped.

**Cause.** The comparison of chains ran once, for 300 ms of the start, and needed both peers. The archive client took any producer's answer.

**Fix.** The generation tells which side is replaced, so one peer suffices.

- A producer exits if one peer's final block is of a later generation and contradicts its own. It compares at its start, and again whenever it has heard of a later generation than that of its final block.
- Each archive answer names the generation of the producer's final block. A client discards one that is below its own final block's, or below an earlier answer's.
- A gateway takes no confirmation of its old final block from such a producer.

**Tests.** `TestOldDiskOfAReplacedChainIsStoppedByOnePeer` in `test/operations`, `TestNoAnswerOfAnEarlierGenerationIsUsed` in `internal/storage/archive`.

**Cost.** A producer that has not caught up to a new generation serves no history to the other nodes. The archive protocol has one more header, and a comparison one more field.

**Limits.** While no peer runs, the producer cannot know, and its own API serves the replaced chain.
