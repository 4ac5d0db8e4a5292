# Five producers on real processes

**Problem.** [The consensus rules](membership.md) held for five in the simulator, but no genesis could have five, and everything around the state machines counted to three.

## What assumed three

| Part | Was | Is |
| --- | --- | --- |
| Finality slots | A slot holds 248 bytes. Three signatures in RLP take up to 262, and the encoder cut off the rest without an error. | They were packed into one string, and a value that did not fit became an error. Segments have since replaced the slots. |
| TypeScript and audit verifiers | Constants 2 and 3 | The genesis gives both. A proof without `members` means three producers, so a chain of five refuses it even with three valid signatures. The new vectors include that case. |
| `ZanzibarProducerQuorumAtRisk` | Fewer than 3 voters, which of five fires only after payments have stopped | No more voters than `zanzibar_producer_quorum` |
| `restart_nodes` | Needed every other producer | Needs a quorum without the node, so five can be maintained while one is down |
| A replaced disk's readiness | Compared its proofs with every peer. With another of five down, it voted but never became ready, and refused backups. | Three peers suffice if their own histories are complete. Counting any three would miss a certificate whose holders are two replaced disks and the silent peer. |
| The status page | Drew a rotation of three. Only a screenshot showed that. | Takes the number from the genesis |
| Fitness to lead | Compared a producer with its slowest peer | [promise-48](bugs/promise-48-two-slow-producers-excuse-each-other.md) |
| The planner of `zanzibar recover`, configuration changes, `zanzibar check` | Already asked `membership`, or counted nodes | Unchanged, and now tested with five |

## Sites

A site is only a name in the topology. No node reads it, because the protocol already prefers near peers by their round trips.
`init` does not refuse a placement that a site's loss would stop: one data centre is a legitimate choice. It prints the outcome for each site and each shared host, and `status` prints the same for the nodes that work now.

## The pause was in the return, not in the loss

The scenarios first had the target `preconfirmations_back`, which times the first preconfirmation after a fault. It was always met: 150 to 300 ms, also when the leader and its successor were lost together.
A new target, the longest pause anywhere in the run, showed 740 ms. It came about 230 ms after two producers that were cut off had returned: [promise-49](bugs/promise-49-returning-producers-stall-the-log.md).

## Results

Real processes on four cores of a busy machine, at 200 payments/s, after that fix. No run voided a preconfirmation or needed an operator.

| Test | Longest pause of preconfirmations, ms |
| --- | --- |
| `five-two-lost` | 300, 184, 183 |
| `five-site-lost` | 288 |

One more run of both failed, with pauses of 4.5 and 4.9 s that began before the first fault. The simulator was using 2.4 of the four cores: `nice` has no effect across sessions when the kernel groups them. Without it the same program passed.
`five-three-lost` and 17 scenarios that were written for three passed with five. So did the audit rig, for two minutes at 300 payments/s under 31 faults and two key changes, with no violation.

**CPU time**, at 528fa7ab: `DEVNET_FLAGS='--producers N --gateways 3 --wallets 200000' scripts/benchmark --rate 15000 --duration 8s` on the same cores, alternately.

| Cores | Three | Five |
| --- | --- | --- |
| All producers | 1.24, 1.26, 1.22 | 1.68, 1.63, 1.60 |
| The busiest producer | 0.42, 0.46, 0.43 | 0.46, 0.42, 0.40 |
| All nodes | 2.43, 2.46, 2.39 | 2.90, 2.83, 2.76 |

So five do 86% of the payments of three per core, and no producer works harder. That is no measurement of the greatest rate, whose target is 80%.

**Fresh seeds**, on 12 commits from 4303573 to 28e5dac, while the leader and the gateways were being rewritten. None failed, and the worst seal gap was 1.395 s. The goal of 200,000 for each size was not reached.

| Seeds | Three, from | Count | Five, from | Count |
| --- | --- | --- | --- | --- |
| Ordinary | 700,000,000 | 7,700 | 4,100,000,000 | 10,644 |
| With changes | 1,700,000,000 | 80 | 5,100,000,000 | 160 |
| With a lost majority | 3,700,000,000 | 120 | 6,100,000,000 | 249 |

Round `r`, from 0 to 12, began 10,000 × `r` after those.

## Not done

- Giving up a block that no peer has still needs the answers of all peers.
- `getEarliestSealTime` needs every peer, so with one of five down each read of `latest` waits for a barrier, as with one of three.
- Not simulated with five: a replaced machine that still runs, and the activation of a protocol version.
