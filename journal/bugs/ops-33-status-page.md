# ops-33: five faults of the status page

**Found by** a model operating a cluster from the page. Each was reproduced on a devnet or in Chromium first.

| Fault | Cause | Fix |
| --- | --- | --- |
| With two producers down, no word of refused payments | Only stale gateways counted as refusing. | Gateways that serve only `/provisional` count too, and the headline starts with the refusal. |
| A wiped solo producer looked able to vote, and the intact one was flagged | The role hid the recovery flag, and without a quorum every node fails `/readyz`. | The state `solo, cannot vote`. A follower that can vote is not flagged for the lost quorum. |
| Unknown figures shown as 0, and a gap of 309 ms after a stop of 6 s | No node reported a chain, or all had restarted. A gap across skipped heights was dropped too. | Figures say "unknown", the gap names the span that is known, and skipped heights count. Block timestamps could date the stop, but only by wall clocks. |
| Green for 3.5 s behind a hung node; healthy nodes blamed | Only a failed request ended the green state. A browser reports a refused origin like a dead node. | A timer ends it after 1.5 s. `localhost` counts as 127.0.0.1, and a page of another origin names only its own node. |
| Words broken at 1280 px | `overflow-wrap: anywhere` let the two parts of a heading shrink. | The heading wraps between them. |

**Tests.** Three tests in `summary_test.go`, `TestStatusPageOfABrokerShowsOnlyWhatItKnows` and the check of whole words in `TestStatusPageThroughFaults` failed without the fixes.

**Cost.** An open page polls twice a second, which the serving node's cache already allowed.
