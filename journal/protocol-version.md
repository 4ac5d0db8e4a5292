# The protocol version and entry format 3

## Problem

Several planned changes each needed a new entry or proof format: five producers, payments with several transfers, expiring payments and effects.
The block limits of the genesis also capped a chain at 476,190 transfers a block for life. One format change was to serve all of them, at a block, without a stop.

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| What selects a block's version? | The changes in that block's own chain. | "Once the record is final": finality is a node's knowledge, so an auditor could not check it. A solo chain that lacks the record passes the height in the old format, and is abandoned like any chain that lacks a final block. |
| How does a broker know it? | Each entry names its version and members, and an ack copies them. | Announcing the change to brokers, as for keys: a broker that missed it would sign the wrong layout. |
| What do proof statements name? | A statement version, the members and the signer. | The protocol version, which was the first draft: every later activation would have broken merchants' verifiers. |
| Unknown settings in a proof's list | Accepted, unless the name starts with `producer` or `broker`. | Refusing all breaks verifiers at the first key change after any new setting. Accepting all would hide a later change of the signers. |
| Unknown sections in an entry | Refused. | Skipping: a section may alter the state. |
| Where do effects go? | In the record, behind a flag in its length. | A second section: every reader of a batch would need two cursors. |
| The salt of a transfer | From the signed bytes. | From the signature field: a reader would need to know the payment's type. From the hash: it is public. |
| A transaction's gas above the block limit | Checked only at submission, against the greatest limit of any block. | In `ParsePayment`: verifier nodes have no schedule, and a lowered limit would have made old payments invalid, and refused their resends. |

Entries grow by 17 bytes, or 12 for an `open`. A plain transfer costs no more bytes.

## The timestamp

The first entry fixes it, so a block that began before an outage keeps a date from before the outage. Payments that arrive afterwards would be misdated,
and expiring ones judged by an old clock. So a leader adds no batch to a block that is too old; the payments wait for the next one.
The first bound was 30 s. The existing test of dates after a restart demands about 3 s, so it is now 1.5 intervals and 2 s.
A forward step of the majority's clocks therefore delays payments once, by up to an interval.

Three simulator tests compared a block's date with the time of its seal. They now compare it with the first entry's, and each new batch's with a bound of 3 s.

## The default limits

25 billion gas and 160 MiB permit 1,190,000 transfers. No frame, file or index format breaks: they were sized for 256 MiB. From the code, not from a run, such blocks meet these bounds:

| Bound | At 1,190,000 transfers a block, about 440 MB decoded |
| --- | --- |
| 1 GiB of entries that are not final | 2.4 blocks. A solo leader then refuses payments. |
| 2 GiB of blocks that the history has yet to store | 4.9 blocks |
| 256 MiB of recent blocks on a producer; a broker's default retention of 64 MiB | Less than one block, so only the minimum number of blocks is kept. |
| Index merges at 64 MiB/s | About 300,000 payments/s |

Each of these refuses or slows, and none loses data. They belong to the work on throughput.

## An older program on a newer chain

A build with a pretended version 3 activated it under 300 payments/s, with all checks of `bench` passing. Three nodes were then started with the normal build.
The gateway and the broker stopped with the intended error. The producer logged its stored blocks as corrupt, and then panicked: the first design checked only messages and downloads.
It now refuses to start, before it opens the history, if its stored changes name a version that it lacks.
