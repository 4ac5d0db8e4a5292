# client-6: `verify --outcome` voided an honored preconfirmation

**Found by:** A model testing the clients, behind a round-robin balancer in a partition.

**Cause.** `GetOutcome` joined the final height of the majority with the status and the void mark of the solo side.

**Fix.** Finality comes from the status answer's own `finalHeight`. A mark counts only if it is final, and otherwise the final block's header decides. Before it reports a block as not final, it compares about six answers.

**What failed.** Without the comparison, the test on real processes printed `pending` under a valid finality proof. Waiting for a new final block was rejected, because a provisional void must show while there is no quorum.

**Test.** `TestOutcomeDoesNotJoinTheAnswersOfTwoNodes`, `TestOutcomeIsHonoredIfAnyBackendHoldsTheFinalBlock`, `TestClientsBehindABalancerInAPartition`.

**Cost.** An outcome that is not final takes more calls, and up to 750 ms more if a gateway is cut off.
