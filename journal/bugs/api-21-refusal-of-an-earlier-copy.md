# api-21: a resend got the refusal of an earlier copy, and then executed

**Found by** a model testing the core, by reading. The simulator reproduced it.

**Symptom.** A gateway restarted while the leader held its payment for a nonce. The client sent the payment again, got error 6 early, and the payment executed.

**Cause.** A refusal named only the hash, so the gateway took that of the first process's copy for the answer to its own, which the leader still held. A call that had ended with -32002 left the same kind of copy, and an overload refusal of it gave a false -32005.

**Fix.** A submission carries an attempt ID, which its refusal returns. A temporary refusal with another ID is ignored.

**Test.** `TestRefusalOfAnEarlierProcessIsNoVerdict` in the simulator.

**Cost.** 5 bytes for each submission and refusal.
