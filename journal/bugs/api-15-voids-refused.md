# api-15: `zanzibar_getVoids` was refused under faults

**Found by** a model that checked a record of answers: 2.5% of the polls.

**Cause.** The call needs a barrier of any leader within 500 ms, and the faults that cause a void can leave a node without one for longer.

**Fix.** It waits for up to 3 s after the node's last proof. A node that is cut off for longer still refuses, because an empty list from it could hide a void. The share of refusals under faults was not measured again.

**Test.** `TestReadsOfAWaitingClientOutlastABriefOutage`.

**Cost.** The call takes up to 3 s to fail at the start of a lasting cut.
