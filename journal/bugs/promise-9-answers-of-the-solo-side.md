# promise-9: the solo side's answers after another node said `final`

**Found by** a model testing answers.

**Symptom.** In a partition, the majority said `unknown` for a payment whose hash the solo side had returned. The solo side said `provisional` for one that was final.

**Fix.** The first is gone with [loss-9](loss-9-accepted-on-two-disks.md). For the second, a node sees the same messages whether its peers are dead or sealing without it, so each method must either answer or refuse in both cases:

| Without a quorum | Decision | Why |
| --- | --- | --- |
| `unknown`, a null transaction | Refused, now on both paths | A client would act on them. |
| `accepted`, a null proof or receipt for a payment that the node lacks, reads at the head | Refused on `/` | The majority may know more. |
| `provisional`, `void` | Served with `hasQuorum: false` and `finalHeight` | A void must be public within 5 s with one producer left. Both say "wait". |
| A null receipt for a held payment, `eth_blockNumber` | Served | Stock clients report a refusal as the failure of a payment that will execute. Null makes them wait. |

The contract requires the last two rows. So the audit still excuses a null receipt of a final payment from a node that has no quorum and lacks the block.

**Tests.** `TestResolveStatus`, and the solo columns of `test/stockclients`. `TestSoloSideKnowsThatAPaymentIsFinal` in the simulator shows what remains, as an expected failure.

## The mark

A gateway that is cut off together with one producer serves a frozen `eth_blockNumber`, and nothing said so. Every result that depends on the view now has `"stale": true` unless a quorum vouches for that view. Constants have no mark.
A read that began without a quorum and ended with one runs again, because its result may be from either view. viem, ethers and ethclient ignore the member, and a balancer [tries another gateway](client-49-cached-height-behind-a-balancer.md) on it.
The answers themselves stay as in the table, so the expected failure stays too. `TestEveryResultOfAViewWithoutAQuorumIsMarkedStale` and `TestBalancers` test the mark.
