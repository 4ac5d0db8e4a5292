# The status page's diagnosis

## Problem

The page judged each node by its own report alone. A producer that was cut from its peers reported the role `follower`, so the page said "all nodes are
healthy". With the gateways cut from the producers it said only that preconfirmations were paused, because the producers' own views counted as service.

## Options for cuts

| Option | Result |
| --- | --- |
| Add a rule for each symptom (a stale producer, stale gateways). | Covers the two reported cuts. A cut between two producers, between brokers, or of one gateway from one producer has no symptom until a second fault. |
| Report the peers that the rotation and the gateway hear. | Needs a field in three state machines, and brokers have no such notion. |
| Report the transport's live links, and compare both ends. | Chosen. Keepalives already detect 500 ms of silence on every link, so it costs nothing until a page asks. |

Marking both ends of each failed link turns every node yellow when one is isolated. So a link is attributed to the end that lost the greater share of its links
to the other's role, and to both on a tie. Nine kinds of cut on a devnet of 20 nodes each named the expected nodes, and each healed to "all nodes are healthy".

The headline is now computed from the best service level among the gateways, separately from that among all nodes.

## Void marks and the payment rate

Raising the limit of 20 marks only delays the loss of the one that matters, so consecutive marks are one range. Timing `eth_sendRawTransaction` would add a closure
per payment, so the rate comes from the payment counts of the sealed blocks.

## Failures

- A producer has two meshes. The first version reported the embedded gateway's, and showed a healthy cluster as cut off.
- The first version read marks from the view's window. A test with 266 solo blocks that became final at once lost all but the last two. Marks now come from `GetVoids`.
- Sixty seconds after a cut, the page showed a false gap of 3.98 s: the healthy nodes had dropped a height that the lagging node still listed with its late sighting.
  A height is now dated no later than any height above it.
