# test-12: `zanzibar verify` failed once with "the sum of all balances changes"

**Found by** `TestPrivateCluster`. **No bug in the chain.**

The run was built from a commit that had that test's asset payments (d27d631), but not yet the audit of the payment types (8ac982c). The old audit added every change of the ledger to the native supply, records included.
That also explains the sum: it was above 2^256, which no set of balances reaches, while records hold hashes and addresses. The audit has told records from accounts since 8ac982c.
