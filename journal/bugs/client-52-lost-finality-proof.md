# client-52: `verify --outcome` passed a finality proof that a restore had lost

**Found by** a model testing the clients across a restore.

**Symptom.** The command said `voided` or `pending`, and exited with 0. `voided` tells a merchant that the payment will be sequenced again, which never happens.

**Cause.** It judged both kinds of proof as preconfirmations, and the restored chain's first blocks have void marks. `GetOutcome` takes only preconfirmations, so the SDK has no such case.

**Fix.** Unless a finality proof is honored, the command waits for a new final block, and asks for the receipt at that block. Without it, the outcome is `broken`.

**Test.** `TestFinalityProofThatARestoreLostIsBroken` in `test/operations` failed without the fix. The finder's script passes.

**Cost.** That answer takes about one more block.
