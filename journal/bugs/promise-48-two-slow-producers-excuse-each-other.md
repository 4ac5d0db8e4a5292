# promise-48: two slow producers of five keep their turns

**Found by** reading the rules that name "both peers". It is fixed, and no release has it.

**Symptom.** With an 80 ms disk on the leader and on its successor, as in one overloaded site, neither became unfit. They led two turns of five.

**Cause.** A producer is unfit if it is three times slower than its slowest peer. Of three, that peer stands for the quorum without the producer. Of five, each of two slow producers is the other's reference.

**Fix.** The reference is the greatest delay in the fastest quorum of peers. Of three it is the same value as before.

**Test.** `TestTwoSlowProducersOfFiveBothLoseTheirTurns` fails without the fix.
