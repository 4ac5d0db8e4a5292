# client-11: the audit passed a stale gateway's prefix

**Found by:** A model doing a company's work, which audited while one gateway was revoked.

**Cause.** The last block came from `zanzibar_getStatus`, which a stale node also answers.

**Fix.** The audit ends at a block that becomes final during the command, fetches only from nodes that hold it, and compares the last hash. `statement` and `change list` use such a [view](client-1-payouts-frozen-gateway.md) too.

**What failed.** Behind a balancer with two stale gateways, the statement's read of the balance always ran out of its 1 s. Later attempts now get up to 4 s.

**Test.** `TestClientsBehindABalancerInAPartition`, `TestChangeListRefusesAFrozenGateway`.

**Cost.** Each command starts about one block later. Without a quorum, the audit needs `--to-block`.
