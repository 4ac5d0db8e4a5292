# An early solo seal lengthens the next gap

Open. `TestScenario/producer-links` failed promise 1 with a gap of 1.511 s (limit 1.5 s), with the rotation code of `4a4f163`. Four devnets
shared 32 cores, at a five-minute load average of 49. The workload's seed was 8089930846532287. Every other check passed.

Producer 1 could hear its peers but not reach them. The logs, in seconds of one minute:

| Time | Event |
| --- | --- |
| 54.225 | Producer 1 holds 976 of the 1,442 payments of block 22, finds the seal overdue and opens a solo epoch. It seals 22 at 54.234. |
| 54.266 | The quorum's final block 22 replaces that chain. |
| 54.267 | It finds the seal overdue again, and seals 23 at 54.277. |
| 54.775 | The quorum's leader ends its turn with block 23, half a second later. |
| 55.667 | Producer 1 reaches its deadline for 24, 1.39 s after its own 23, and opens a solo epoch in the quorum's block 23. |
| 55.726 | The quorum's final block 23 replaces that chain. It opens another solo epoch. |
| 55.785 | It seals 24 after a step of 60 ms, and logs a gap of 1.508 s. The quorum's 24 reaches it at 55.796. |

So height 23 came early, and height 24 depended on the deadline. The chain replacement and the slow step took 118 ms, and the margin was 110 ms.

The likely reason for the early seal comes from reading `adoptSeal`, and no test reproduces it yet. The producer's own seal 22 was 32 ms old, so
`isOwnSealUnseen` held, and the schedule went back to seal 21. The adopted seal 22 was not yet timed by a report, so a seal still looked overdue.
That rule is right when clients have seen no seal of that height. Here the adopted one was final.

| Option | Verdict |
| --- | --- |
| Raise the limit, or run fewer devnets at once | Rejected. The early seal happens in the product, and load only exposes it. |
| Keep the schedule when the adopted seal is final and at least as high | Not tried. That seal may have been shown long before, so it needs its age from a report. |
| Seal earlier than the deadline after a solo seal | Not tried. It makes more abandoned blocks. |

A fix should start with a simulator case: a one-way cut, a follower whose fetch lags, and a final seal that arrives within `SoloTimeout` of its own.
