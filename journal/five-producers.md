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
| Fitness to lead | Compared a producer with its slowest peer | [promise-120](promise-120-two-slow-producers-excuse-each-other.md) |
| The planner of `zanzibar recover`, configuration changes, `zanzibar check` | Already asked `membership`, or counted nodes | Unchanged, and now tested with five |

## Sites

A site is only a name in the topology. No node reads it, because the protocol already prefers near peers by their round trips.
`init` does not refuse a placement that a site's loss would stop: one data centre is a legitimate choice. It prints the outcome for each site and each shared host, and `status` prints the same for the nodes that work now.

## The pause was in the return, not in the loss

The scenarios first had the target `preconfirmations_back`, which times the first preconfirmation after a fault. It was always met: 150 to 300 ms, also when the leader and its successor were lost together.
A new target, the longest pause anywhere in the run, showed 740 ms. It came about 230 ms after two producers that were cut off had returned: [promise-121](promise-121-returning-producers-stall-the-log.md).

## Not done

- Giving up a block that no peer has still needs the answers of all peers.
- `getEarliestSealTime` needs every peer, so with one of five down each read of `latest` waits for a barrier, as with one of three.
- Not simulated with five: a replaced machine that still runs, and the activation of a protocol version.
