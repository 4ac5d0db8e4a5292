# Recovery from lost producers is an offline command

## Problem

[loss-36](bugs/loss-36-revocation-loses-final-blocks.md), [loss-37](bugs/loss-37-minority-of-restarted-brokers.md), loss-44, loss-45, loss-47 and security-18 were one defect. A running survivor decided what to give up for good,
from timers and from what gateways relayed, and `clear-recovery-mark` saw one disk. One code path had to refuse a thief and believe a dead producer on equal inputs, so each fix moved the failure.

## Decision

`zanzibar recover` collects every disk, fences the brokers, plans with a pure function, and applies the plan. It selects by rank and not by proof: every quorum entry that was sent contains each seal committed at a lower rank.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What does an empty producer get? | Only a cleared flag and the promise, or the whole chain | The whole chain: snapshot, final blocks and tail. With only a flag, two replacements form a quorum that lacks the survivor as soon as one rule of the start is bypassed ([loss-13](bugs/loss-13-operator-mistakes.md)). It costs one copy of the snapshot for each producer. |
| Extend or replace the entry store? | Append, or write a new one | A new one, with the old kept beside it. A producer prefers any stored entry of a higher rank, also one that the plan has rejected, and cannot hold two signatures of one hash. Abandoned batches are copied without their opens and seals, so they are resubmitted but cannot win. |
| Which blocks does the plan call final? | All of best, or only proven ones | Only proven ones. Two different plans, or a lost disk that returns early, then cause an ordinary election and no conflict between final blocks. |
| Who seals the void blocks? | A running survivor, or each producer offline | Each producer, offline. No election can then run before they exist, and no timer is involved. The price is one fork for each producer. |
| A published change that the chain lost | Gateways submit it again, or the void blocks record it | The void blocks. Otherwise they would pass its height and revive the retired key. An entry whose chain can no longer record the change is unusable, which also enforces the retirement. |
| One generation for all machines? | Agree first, or take the greatest | The greatest, chosen by the plan. A broker's fence first followed its clock, and one that was fenced after the plan then ended all preconfirmations. It now ends only the generation of its own entries. |
| A fence by mistake | An `unfence` step, or a guard | `fence` needs a `--lost` that leaves no quorum. Brokers copy the greatest fence from each other, so undoing one safely would need all of them. |
| Uncertified seals that only gateways hold | Ignore and print, or refuse | Refuse until `--trust` or `--accept-loss-after`. A client may have seen them as final. |
| How does `apply` trust the plan? | Ship the chain, or compute it again | Compute it again from the evidence and compare. The plan file stays small, and a damaged copy writes nothing. |

## What failed

- **Certificates were not enough.** See [security-26](bugs/security-26-plan-takes-a-fork-of-retired-keys.md).
- **Two empty archives waited for each other.** A block counts as pruned only once every peer says so, and each replacement answered "not here yet". They never copied the pruned index. The plan now carries the oldest retained block.
- **I assumed that void blocks are cheap.** A backup of a day ago needs 86,400. See [crash-39](bugs/crash-39-long-solo-chain-stalls-a-gateway.md).
- **The fence erased evidence of damage.** Its write repairs the entry store, after which the broker counted toward the guarantee. `TestDamagedBrokerStaysOutOfTheGuarantee` covers it.

## Cost

No block is sealed between the fence and the start, where the old procedure kept one producer sealing. Every recovery leaves at least one void mark.
One run of `devnet recover` with 2 million wallets at 3,000 payments/s, on 4 cores of a loaded machine, with the survivor 11 blocks behind: all steps of 11 nodes in series took 21.6 s and 201 MiB,
the evidence took 258 MB, and all 57,692 preconfirmations were honored.
