# A seal that nobody shows

The [audit](independent-check.md) saw no new block for 5.7 s (D1) and for 1.65 s (D2), although the producers' logs had every seal on time. The simulator's
cadence check timed the writing of seals, so a million seeds could not find either. A second check now times what the nodes show. With the fix of D1 alone,
it failed 18 of 2,000 seeds.

| Cause | Found by | Fix |
| --- | --- | --- |
| A solo seal was shown only after its fsync, on a disk of 20 operations a second. | D1 | Show it at its deadline. The heartbeat counts the unstored blocks, and a gateway answers no send from them. |
| A leader handed over with its seal, and no epoch opened: the peers were dead, or every disk was slow. Only leaders sent positions. | Most of those seeds; probably D2 | A follower with no leader answers probes with its provisional seal. |
| A producer sealed at its deadline and stepped back in the same step, for a dead leader whose statuses a slow link still delivered. | `TestLateStatusesDoNotPostponeTheDeadline` with the new check | It leads for 100 ms after such a seal. |
| A final block replaced a solo seal before anybody had seen it, and that seal still timed the next. | Seed 1098, and that test | The seal before it times the next. |
| A gateway ignored a solo producer for 250 ms after the arrival of a live leader's answer, however old that was. | Seed 17071 | The time counts from the probe. |
| A producer inherited an unshown seal that was late already, and waited the whole 350 ms again. | Seed 36349 | The deadline counts from the previous seal. |
| A leader stopped between its seal and the commit. Its followers held the seal, but waited out their timeouts, and the gateways theirs. | 12 of the first 19 seeds that failed this check in a run of a million | Every producer reports its newest provisional seal, and a gateway shows one that only extends its view. |
| A seal was abandoned within one probe period, or after a peer had reported it. | Seeds 601311, 354797 and 341267; then 2174693 | Neither postpones the deadline. Taking a stored solo seal for seen after 100 ms was too optimistic. |
| Gateways stayed with a solo producer for 250 ms after it had stepped back for another. | Seed 2056111 | They leave one that names another leader or none. |
| A survivor had heard of a seal that it lacked, from a leader that died before showing it. | Seeds 74135, 374878 and 526039 | A peer's seal postpones the deadline only once it is final or old enough to be shown. |
| A height was sealed a second time, late, and that restarted the schedule. Clients saw 1.515 s without a new height. | The audit, D3 | The first seal of a height times the next. |
| A sealer was behind its own embedded gateway, which shows no seal below its final block. After a replay from block 0 that hid blocks for 5.4 s. | The audit, D4; seed 2694651 | The gateway downloads in step with its sealer and tells it its final seal. The sealer reads blocks from the local archive first. |
| A gateway waited out a fetch timeout for an entry that nobody had, while a solo leader had a new seal. | Seed 2698946 | A new solo seal restarts the fetch. |

Reporting a follower's seal only while it was overdue was wrong: a view then fell back for 350 ms after each new seal. A mutation test showed that.

Options for the first:

| Option | Verdict |
| --- | --- |
| Document a slow disk as a limit | Promise 1 has no such exception. |
| Refuse payments on a slow disk, and show the empty blocks | They follow the unstored block, so the first stall remains. |
| Count the brokers' acks as storage | Nobody resubmits an abandoned batch from a broker, and the log may be down. |
| Show every solo seal at once | The simplest, and it removes the last cause too. But any power loss in the milliseconds of a normal fsync would drop a block that readers have seen. |
| Show a solo seal at once when the disk is known to be slow | Tried. Seed 1098 still failed, because that disk hung while it was idle. Removed. |
| **Wait for the disk until the deadline** | Unchanged on a working disk. |

A refusal that depends on an uncommitted entry counted once the view held that entry, which an uncommitted seal could bring about. It now waits for the commit.
