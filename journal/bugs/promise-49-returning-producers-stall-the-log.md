# promise-49: producers that return from a partition stall the log

**Found by** the first run of `five-two-lost`, on four busy cores. It is fixed. 872b478 has the cause too, but one returning producer made no visible pause (185 ms in `leader-cut`, which is the takeover).

**Symptom.** About 230 ms after a cut of 2 s was healed, the leader stopped preconfirming. The longest pauses of three runs were 740, 493 and 471 ms.

**Wrong guess.** A stall of the shared disk. The second and third run were on tmpfs.

**Cause.** A producer without a healthy gateway reads the log through all of them: every 25 ms through two, and every 150 ms through the other ten. On a stalled link those reads queue.
After 2 s, two producers release about 580, which five brokers sign and the producers verify. In the 0.6 s after the heal the cluster used 1.3 core-seconds, against 0.5 in an idle one, and brokers' steps took up to 354 ms.

**Fix.** A gateway probes every producer at least each 100 ms, whatever the state of its brokers. So 250 ms without any message shows a stalled link, and reads through it then go out once a second. The first probe that arrives restores their rate.
The next two runs had 300 and 184 ms.

**Option not built.** Backing off after unanswered reads. A gateway that is cut from the brokers answers none either, and the log's return would then be noticed late.

**Still so.** If only the direction from the producer to the gateway is stalled, probes arrive and the reads still queue. A broker signs at most 24 of one link in a step.

**Tests.** `TestReadsDoNotQueueOnTheLinksOfSilentGateways`, and the target `longest_pause` of `five-two-lost`.
