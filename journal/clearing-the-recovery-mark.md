# Clearing the needs-recovery mark

## Problem

A marked disk votes only after answers from two unmarked peers. When two producers lose their disks, each replacement has only one such peer, so
the survivor seals provisional blocks forever. `TestTwoProducersLostForGood` shows that state: both replacements follow the survivor, and nothing becomes final.

## Options

Only the chosen option was built. The others were ruled out by reading `rotation/recovery.go`.

| Option | Outcome |
| --- | --- |
| Clear both replacements | Each accepts the other's answer as enough while the survivor is unreachable. They can then form a quorum without its blocks. |
| Clear one, with the other absent | The survivor and the log remember the lost disk's votes, so the cleared producer is "behind" and one answer is not enough. It may never vote. |
| Clear an empty disk before its first start | An unmarked disk may seal solo, so it could start a second chain from the genesis. |
| **Start both, let them copy the chain, clear one** | The marked one gets two unmarked answers, one of them the survivor's, and recovers. That gives the cleared one two unmarked answers too. |

With the last option, every quorum includes the survivor or the producer that caught up with it.

## Consequences

`zanzibar clear-recovery-mark` refuses a disk without a final block. It works offline and sees one disk, so it cannot stop an operator from clearing both.
That same freedom restores a chain whose three producers are all lost: there, two of three disks restored from one backup must be cleared.

## A race found later

A later fix made a producer mark its own disk when anybody shows it a vote that the disk lacks. The survivor always shows that to a cleared replacement,
so the procedure worked only if the other replacement saw it unmarked first. `TestTwoProducersLostForGood` failed once that way, with finality stopped for good.
The state record now has a `Cleared` flag. Such a disk still needs both answers, but does not mark itself again. `TestClearedRecoveryFlagSurvivesEvidenceOfLostVotes` forces the order.

[`zanzibar recover`](recovery-command.md) has since replaced the command and the flag.
