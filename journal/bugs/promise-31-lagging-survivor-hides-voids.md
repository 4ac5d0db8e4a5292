# promise-31: a survivor that was far behind refused `zanzibar_getVoids`

**Found by** a model testing the fix of [promise-29](promise-29-height-goes-back.md), which caused it.

**Symptom.** A producer returned alone after 9 s, with the brokers down and the gateways running. It sealed void marks, but refused to report them, so no node showed one.

**Cause.** That fix refused every read behind a barrier on a node that knows of final blocks which it lacks. The read of the void marks has a barrier too.

**Fix.** A read now asks for that refusal, with `RefusesOldView`. The void marks and the solo blocks do not.

**Test.** `TestSoloNodeThatLacksFinalBlocksServesNoOlderHead` in `internal/node`, whose check of the void marks failed without the fix.

**Cost.** None.
