# client-71: separate purchases got a success each, and one was paid

**Found by** a model testing stock clients. Every release has it.

**Cause.** Signatures are deterministic. Two purchases with one nonce, receiver and amount were the same bytes, and a node answered a repeat like the first call, because a resend must be safe.

| Default clients with one key, behind a round-robin proxy | Before: successes, paid | After |
| --- | --- | --- |
| ethers, 5 in sequence | 5, 2 | 2, 2 |
| ethers, 5 in one batch | 5, 1 | 1, 1 |
| ethers without batching, 24 over four gateways | 24, 1 | 1, 1 |
| three ethers providers, 6 | 6, 1 | 2, 2 |
| three viem clients, 6, with either send method | 6, 2 | 3, 3 |

## What each part covers

viem 2.58.15 reads its nonce and fees for each payment, and never retries a send. ethers 6.18.0 reuses both for 250 ms, and has no call of `eth_sendRawTransactionSync`.

| Part | Covers | Leaves |
| --- | --- | --- |
| A random tip, which is not charged | viem, and ethers in different processes. The loser has its own hash, and gets `nonce too low`. | ethers in one process |
| -32002 for a repeat within 1 s | ethers through one gateway | A gateway that does not hold the first copy yet |
| The leader confirms the copy that it sequences (`Refusals.Sequenced`) | Copies at several nodes at once. In 50 rounds on 7 nodes, exactly one call succeeded each time. | Takeovers |
| `X-Request-Start` | A repeat that waited on a stale gateway before the balancer retried it | Balancers without that header |
| A marker in the low byte of a filled tip | A proxy's retry of viem's send, which is a resend for certain and gets the hash | |
| `"duplicate": true` | Programs that look at it | |

The marker exists because viem turns any message with `already known` into `NonceTooLowError`, whatever its code. A program would sign again on that.
A filled transaction has a random fee cap too, which restores the 8 bits.

## Options that lost

None of these was built.

- **Infer the origin from the leader's refusal alone.** The stream can deliver the first copy before the leader has seen the second, so silence proves nothing.
- **-32002 when the leader's answer is lost.** That is exact, but a takeover would then fail single payments. After 250 ms the call succeeds instead.
- **Confirm the copies of `eth_sendRawTransactionSync` too.** It adds a message per batch and gateway to the main path, only to set a field that no stock client reads.
- **Delay ethers' answer by 250 ms,** recognized by the `eth_chainId` in its batch. All five sequential purchases would succeed, but every ethers payment would take several times as long, also with a `NonceManager`.
- **A random `eth_gasPrice`.** Programs compute costs from it. viem's legacy payments get a random price from `eth_fillTransaction` instead.
- **A tip from the node's index and a counter.** It is unique, but needs a range that fits every cluster. Two random tips are equal once in at least 16 million, and the second rule still applies then.

## What remains

- Equal bytes more than 1 s apart are a resend. A program that sets its own fees, and reuses a nonce, gets two successes.
- So does one that answers `already known` for a second purchase by resending it until it succeeds. The message says not to.
- Two copies at two nodes can both succeed if a leader or its link is lost just as it sequences one. The rest of a takeover was [client-82](client-82-copies-during-a-takeover.md).
- Two simultaneous copies of `eth_sendRawTransactionSync` at two nodes can both lack `duplicate`.
- With fees of its own, viem shows a proxy's retry as `NonceTooLowError`, with -32002 as its cause.
- With a base fee of 0, which no chain can have yet, ethers signs with `eth_gasPrice`. Only the second rule would cover it.

**Cost.** One message per batch and gateway for `eth_sendRawTransaction`, sent before the commit. With a base fee below 2^24, the suggested tip can exceed `eth_gasPrice`, so that is no longer a valid fee cap for it.

**Tests.** `TestStockClients/separate_purchases` and `/copies_at_all_gateways` failed before the fix. `TestRepeatIsNoPlainSuccessWhileItMayBeAnotherPurchase` and `TestTimeInABalancerDoesNotAgeARepeat` cover the answers.
