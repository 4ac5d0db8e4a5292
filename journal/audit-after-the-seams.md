# The audit after the new messages, formats and recovery

A model that wrote none of the product recorded clients' calls under overlapping faults, with a load generator and checker that share no code with it.
It found [client-140](client-140-only-call-is-a-repeat.md), [client-141](client-141-lagging-node-marks-no-repeat.md) and [client-142](client-142-displaced-call-is-a-duplicate.md).
