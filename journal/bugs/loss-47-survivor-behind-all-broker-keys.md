# loss-47: a survivor that missed a change of all brokers' keys loses final blocks

**Found by** a model testing key changes in 872b478.

**Symptom.** The five brokers' keys are replaced while one producer is down. All nodes lose power, and the two other producers are lost. The procedure gave up the final blocks that five intact brokers held.

**Cause.** The survivor checked each broker's view with the keys that it knew, so it read nothing, and its fork became final.

**Fix.** [`zanzibar recover`](../recovery-command.md) reads the brokers' disks itself, and takes each key from the change records of the chain that it walks.

**Tests.** `TestRecoverFollowsKeyChangesThatTheSurvivorMissed` in `test/operations`. The finder's script, with the command in place of the old procedure, keeps 131 of 131 final payments.
