# client-88: with the log down, a light gateway refused a payment that had overtaken its funding

A small payment overtakes a large one that funds it, and the leader refuses it. A gateway with a ledger sees that the balance has risen since, and sends it again.
A light gateway passed the call to a replica instead, but only while it was preconfirming. Otherwise the client got `insufficient funds`, which arrival order would not have given.

A light gateway now sends one more copy once no earlier dependency is left, whatever the state of the log. The refusal of that copy is the verdict. This replaces the hand-off for such refusals.
The light case of `TestRefusalInTheBatchOfTheLargeFundingIsNoVerdict` failed before. No release had the bug.
