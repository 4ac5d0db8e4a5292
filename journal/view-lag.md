# A solo producer showed its own seal late

Finding D6 of the [audit](independent-check.md). At 50,000 payments/s, a solo producer's API showed blocks 314 and 315 1.56 s apart, although the seal was on time.

## Cause

The first guess was that the embedded gateway's step of 577 ms held up the seal. The log refutes that: the step ended before the seal existed.

| Time, s | Event |
| --- | --- |
| 328.84 | The producer shows block 314. |
| 328.90 to 329.47 | The long step. It sends no probe. |
| 329.76 | The first gateway shows block 315. |
| 329.91 | The producer's view turns stale, with no slow step: its probes are answered, but it lacks the seal that they name. |
| 330.28 to 330.38 | It applies block 315. |

Two defects turned a long step into a late seal. Both were found by reading, and confirmed on a devnet. The audit's log does not record fetches.

1. **The subscription expired.** A producer stops pushing entries to a gateway that has sent no probe for 500 ms, and it treated its embedded gateway alike.
   The next probe renewed the subscription, but the entries in between were lost. A solo leader names only its seals, so the gateway saw the gap only at the next seal.
2. **The fetch began at the start of the block.** The request named the view's head and the best quorum entry as known. On a solo chain neither is after the last seal.
   So the answers repeated what the gateway held, at one MiB per round trip through a busy sealer. Each such answer counted as a failure: it doubled the extra
   delay, up to 160 ms, and sent the next request to another producer. Gateway processes have the same code, and three of four whose logs were read had gaps of over 2 s
   in those seconds; this may be why.

## Options

| Option | Verdict |
| --- | --- |
| **The request also names the entry that was connected last** | No format change: a request may name 8 entries, and named 4. |
| **The embedded gateway's subscription never expires** | Its mailbox is bounded, and drops entries past 16 MiB. The fetch covers that. |
| Name the newest held entry of the target's block | Wrong when the gap lies in an earlier block. |
| Fetch as soon as an entry lacks its parent | Not built. It would help gateway processes before the seal, but adds fetches under overload. |
| Apply a solo block before its seal | Not built. It would remove the step of about 2 µs per payment at each solo seal, but every read would need a second, visible head. |

## Measurement

One 32-vCPU AMD EPYC VM, **shared with other work** (load average 14 to 50), loopback, fsync not timed. A devnet with 3 brokers and 6 gateways gets 50,000
payments/s, and `producer-0` is confined to 8 cores. It is cut off with four gateways for 7 s. One second after it starts to resubmit, both peers are
killed, and one returns 11 s later.

**The long step itself did not recur**, so a temporary patch slept 577 ms in the embedded gateway, 50 ms after every third provisional seal. The figures are for the block
after each sleep, 6 to 9 per run. The three builds ran alternately.

| Build | Worst gap on the producer's view, runs 1 to 3 | Most fetches for one block |
| --- | --- | --- |
| Old (12b18e2) | 1.28; 1.22; 1.23 s | 10; 8; 6 |
| The fetch alone | 1.26; 1.08; 1.18 s | 2; 1; 1 |
| The fetch and the subscription | 1.02; 1.02; 1.09 s | 0; 0; 0 |

An earlier run of the old build, in which the peers were killed at once and the sealer's steps took 50 to 90 ms, showed a gap of 1.53 s, with three fetches.
The subscription change was not measured alone.

## Not explained: the 577 ms

Without the sleep, the longest step in any run was 231 ms, and confining the producer to 4 or 5 cores made none longer.

- In two execution traces, the 20 longest steps (37 to 123 ms) were running nearly throughout. None waited more than 4 ms for a lock, so readers were not the cause there.
- The longest steps of most runs applied a whole block at its seal.
- The admission of abandoned payments took up to 25 ms of a step, and sending them up to 27 ms, on 4 cores.
- `judgeRefused` reads every waiting refusal in each step, and a solo leader's refusals wait for its seal. That was 31% of the loop's CPU time in one profile,
  but it is spread over many short steps. It was left.

A step that is still running at a seal delays that seal's visibility by the rest of its duration. One of 577 ms at the wrong time could therefore still break promise 1.
