# Signature checks

## Problem

Recovering senders was half of a producer's CPU, and three producers cannot scale out. Two designs were built.

- **Key hints.** A gateway recovers the public key and sends it along. A producer verifies up to 1,024 signatures in one multi-scalar multiplication, after
  waiting up to 10 ms for them. A batch that fails is recovered, so a lying gateway at most doubles the work.
- **Verifiers.** Trusted, stateless nodes between the gateways and the leader.

## Measurements

One 32-core AMD EPYC virtual machine, shared with other work, on loopback. Each figure is from one run. Microseconds per signature:

| Batch | 16 | 64 | 256 | 1,024 | 4,096 |
| --- | --- | --- | --- | --- | --- |
| Distinct senders | 80 | 48 | 28 | 20 | 20 |
| Zipf senders | 76 | 44 | 29 | 20 | 14 |

A recovery with libsecp256k1 took 53 to 57 µs, and computing a hint 60 µs. Confirming a guessed sender from a table of its key took 20 to 26 µs, and 74 to 87 µs if the guess was wrong.

The default devnet with 200,000 wallets at 60,000 payments/s for 5 s, in cores:

| Design | Producers | Gateways | Verifiers | All nodes | Producers' µs per payment, all three | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The producers check, with key tables | 8.1 | 6.7 | | 16.7 | 135 | 10 ms | 22 ms |
| Key hints | 5.7 | 10.9 | | 18.2 | 96 | 44 ms | 132 ms |
| Two verifiers | 3.4 | 6.1 | 4.8 | 16.0 | 57 | 9 ms | 35 ms |

## Decision

Verifiers. With hints each signature is processed twice, a batch gains little below 256, and the remainder stays on three machines. A key table is as fast as a
batch of 1,024 and needs neither a wait nor a recovery at the gateway. What hints have in their favor is that no further node is trusted. The trial recovered keys on the
goroutine that reads the connection, which probably explains part of its latency.

The losing design is commit 0c3be1e, "Try public keys as hints from the gateways, verified in batches". Its verifier was in `experiments/batchverify` until ecf64c9. It was tested against libsecp256k1 with
eight kinds of corruption at every index, and with a pair of errors that cancel.

## The cost around the check

The verifiers above spent 80 µs on a payment whose check takes at most 57 µs. Submits held a few payments each, and each woke another locked thread. At 60,000 payments/s for 6 s, one run each:

| Build | Producers | Brokers | Gateways | All nodes | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 3f0ec94 | 8.8 | 1.8 | 6.7 | 17.4 | 23 ms | 133 ms |
| Submits 2.5 ms apart, batches up to 5 ms | 7.3 | 2.0 | 7.0 | 16.3 | 14 ms | 30 ms |
| Also one worker per 32 queued payments | 6.6 | 1.8 | 6.4 | 14.8 | 11 ms | 37 ms |
| Also Submits 6 ms apart, batches up to 12 ms | 5.6 | 1.3 | 5.4 | 12.4 | 18 ms | 33 ms |

The third row changes no code of brokers or gateways, yet they fell by 8%, so most of its gain may be noise. At 150,000 payments/s neither change helped. All nodes used 22 to 23 cores,
and the p99 was 173 to 223 ms in four runs of 7 or 8 s. Recovery and key tables were 45% of a producer's profile, and no function exceeded 12% of a gateway's.

## After the vector lanes

[The lanes](vector-recovery.md) made a recovery cheaper than a check against a key table, so ecf64c9 deleted the tables and the guesses. Workers now take 32 payments from as many Submits as are queued, and never wait for more.
In profiles on a shared Intel machine, the checks were about 40 µs per payment with key tables at 100,000 payments/s. They are 16.2 µs at 200,000/s, of which 1.4 are outside the recovery. No quiet machine timed ecf64c9 alone.

Who should check, and at which priority? The default devnet at 24efb74 and 200,000 payments/s for 10 s, on a 32-core AMD Zen 3 virtual machine with AVX2, over loopback, three runs each in turn. The fsync cost was not measured.

| Checks | Producers' cores | p50, ms | p99, ms |
| --- | --- | --- | --- |
| Spread over all producers | 10.2, 9.9, 9.8 | 5,415, 19.3, 19.2 | miss, 137, 107 |
| The same, with workers at niceness 0 instead of 10 | 9.6, 9.8, 9.9 | 18.6, 20.5, 21.4 | 135, 895, 819 |
| The leader alone | 9.3, 8.7, 8.6 | 18.1, 16.8, 16.6 | 86, 131, 75 |

The host kept the vCPUs waiting longer during the first two rows (2.5 to 17 s in 50 s, against 0.4 to 5.4 s in 25 s), so the tails prove little. At 330,000/s and 092543d, all four combinations collapsed in every run.

Niceness 10 stays: equal priority was no better, and it is what keeps seals on time under overload.

Forwarding costs a follower's queue, a link and a second parse, which was 4 µs per payment in local profiles. That was small beside 36 µs, and is a third of 14. But a leader with 4 cores cannot check 200,000 payments/s, so the routes stay.
Each checker measures its time per check, and its probes carry the rate that a third of its cores could serve. Followers get payments only above that rate, or while the leader's route has not kept up.
A fixed threshold would be wrong by a factor of 40 between a large machine with lanes and a small one without. Waiting until the route is slow would cost a 20 to 40 ms stall about every second.

The price: idle followers do not show that their workers are starved, and a lost leader takes all payments in flight with it. That made [a bug](bugs/promise-46-resend-through-the-lost-leader.md) easy to see.
