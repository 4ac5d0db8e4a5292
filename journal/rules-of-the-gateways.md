# The exact rules of the gateways, and under load

These are the internal rules and thresholds, for a block interval of 1 s. They stood in the manual until it was shortened, and describe commit 94f4015b. No operator or client acts on them. [Architecture](../docs/architecture.md) gives the design, and the code decides where the two differ.

## Reads and statuses

A client may write to one gateway and read from another. So a `pending` read, a null answer and any status that is not permanent wait for a **barrier**: a probe that the gateway sends after the request
arrived, and that the leader answers only after a quorum has confirmed that it still leads. No clock is involved.

One pure function, `gateway.ResolveStatus`, derives a lookup's [status](../docs/outcomes.md) from the node's view, the producers' stored batches and the history. Its callers only weaken the answer: they refuse one from an outdated view, and show `provisional` as `accepted` to stock clients.
Every quorum includes a holder of an accepted payment. The function answers `unknown` only after the barrier of a quorum leader, and with one of these from each member of a quorum, from after the request arrived:

- A report of the producer's stored batches, all of which the view contains.
- The producer's answer that it does not hold the payment.

Silence counts for nothing. Neither does a producer whose disk was empty or possibly old at its start, until it has seen that no peer has a batch outside its chain: a recovery does not copy abandoned batches.

A gateway forwards a payment from the default path only if a leader with a quorum has answered in the last 250 ms, and its view lacks at most 4 final blocks. The payment waits 500 ms for that, and is then refused.
While a producer follows a new leader whose epoch has not committed, it waits until 2 s after the last answer of a leader with a quorum.

A leader's refusal counts only once the entry after which it judged the payment is committed, and one for funds or a nonce gap only while that epoch is the newest. One for a used nonce or a rejection waits until the final state shows it. A duplicate fails as "nonce too low", so the gateway then looks up the hash and returns the original outcome.
An envelope that is used or expired waits until a final block shows that. The gateway then looks up its [intent ID](../docs/formats/ledger.md#the-envelope), which also finds another hash of the same payment.

## Under load

Each message has a fixed cost, so the nodes send fewer and larger ones as the rate rises.

| Mechanism | Rule |
| --- | --- |
| Batch spacing | A batch waits for the leader's previous write, unless it is full. Batches are 1 ms apart up to 700 payments/s, rising to 4 ms at 2,900, and up to 25 ms while the log's acks queue. A full batch, a seal and a payment at an idle leader skip the spacing. |
| Hedging | The leader appends through one gateway, and through a second too once an ack is 10 ms later than usual. |
| Striping | A gateway sends each entry to all five brokers. So entries of 64 KiB or more alternate between the leader's gateways, which shares that traffic. |
| Ack filter | A gateway relays the brokers' acks only when they complete a majority, so the leader wakes once for each batch. |
| Routes | From 10,000 payments/s, a gateway groups its payments and [spreads their signature checks](../docs/verifiers.md#routes) over the verifiers, or over all producers if the leader lacks the cores. |
| Busy loops | An event loop that is over a quarter busy leaves its socket writes to the links' goroutines. |
| Calls | A connection's reader parses and hashes its payments. The goroutine that encodes a group of receipts also writes it. Large groups leave the loop. A call that must wait for the next group needs no step. |
| Memory | Producers and gateways reserve 2 to 8 GiB of addresses with huge pages for the heap, and map them shortly before it grows into them. |

### Large payments

Payments of 4 KiB or more share links and queues with small ones, so their backlog waits at the gateway, where it delays nothing else.

| Place | Rule |
| --- | --- |
| Gateway | It has a [window](flow-control.md) of them, at most 2 MiB, on the way to their first execution, which the leader reports. The others wait in arrival order, and one that is sent again regains its position. |
| Leader | It sequences 24 MiB/s of them, into at most half of a block. They get half of the window of its peers. |
| Log | They also get half of a window of the brokers' acks. They do not wait for a log whose acks stand still for 250 ms, or that is over 40 ms away. |

Small payments therefore overtake large ones. If one is then refused for its funds or its nonce, and an earlier payment at the same gateway may supply that, the gateway waits for that payment and sends the small one again.

### Parked payments

A payment that is ahead of its nonce or its funds is **parked** at the leader. The leader reports those to their gateways after 100 ms and then every second, and merges any copies.
A reported payment is sent again only if that leader or the link is lost. A gateway itself answers the nonce gap to a call that ends before another call for the same payment.
Each budget below applies to small payments, and separately to large ones. Past it, a payment gets -32005.

| Budget | Size |
| --- | --- |
| A gateway's payments that are not sequenced, counting 1 KiB more for each | 96 MiB |
| Of those, parked at the leader | 32 MiB |
| Parked payments of all gateways | 64 MiB |
| Parked payments of one sender | 65,536 |

The last eighth of both parking budgets is for senders with fewer than 16 parked payments. At a bound, the leader evicts a sender's highest nonce first. Its gateway [holds](#overload) such a payment once more before it refuses it. After its turn, it passes on at most 250,000 parked payments a second.

A sender that retries each payment alone needs all of them at the leader at one time. So when a payment in a queue of 16 or more times out, although its sender advanced during that wait, the leader **retains** the queue until 10 s after the sender's last advance.
Its calls end with -32002, and its payments execute once each missing nonce has been sent again. Accepted payments are not retained.

### Overload

A refusal strands its sender's later nonces. So a gateway holds what the cluster cannot serve yet, and refuses, with error -32005, only in a lasting overload.

The probes on a gateway's routes measure the wait for the signature check and for the leader. A wait above 70 ms is an overload if it keeps growing, has not shrunk for 400 ms, or comes with a surge above the peak rate of a second before. The last two tests take the backlog of all routes together.
The gateway then applies an **admission window**: it keeps only as many payments in those queues as leave them in 70 ms, and **holds** the others in arrival order.
Under a light load no probes run, and gateways hold payments while the leader or all followers report a queue that has not emptied for 1 s.
A gateway that holds most of a long queue of signature checks is served apart from the others, at half the rate, and only it is told of the overload.
A gateway that itself lacks CPU starts no refusals. It reads its sockets later, so its clients' latency rises.

A slow or silent route makes a gateway send its payments again, and an overload makes every route look so. The first such copy therefore waits 500 ms during an overload. The second always waits 1 s, and later ones 2 s.

A backlog is a lasting overload once a payment has been held for 1 s, or the unsequenced ones take 72 MiB. So is one of 250 ms in a surge: a load that has risen to 1.25 times what working producers serve, other than after a pause.
The gateway refuses that backlog and **sheds** load. It sends or refuses each new payment on arrival, at a rate that keeps 50 to 80 ms in the queues.

| While a gateway sheds | Reason |
| --- | --- |
| It admits the lowest nonces, whoever sent them. | Each sender loses only a suffix, and no signature is checked. Gateways that share senders reach similar thresholds. |
| For 250 ms after each seal, the order starts at a higher nonce, which follows from the block's number. | Old accounts get a turn every few seconds. They still get less than new ones. |
| It admits less while the leader parks its payments. | Its threshold is above another gateway's. Those payments wait for their sender's resend, for up to seconds. |
| 100 ms after a refusal in a JSON-RPC batch, its held calls get -32005 and its parked ones -32002. | The client would otherwise not learn of the refusal. |

Shedding ends 500 ms after the last refusal. For 2 s more, a hold of 100 ms starts it again.

Invalid and repeated payments are **wasted** calls. A WebSocket or an HTTP request that has 32 more of them than useful ones is paused, so that all together stay within 2,000 a second per core.

## Routes

Below 10,000 payments/s on the chain, a gateway sends its payments straight to the leader. Above that rate it chooses among
**routes**: one through each verifier, one through each follower, and the direct one. The node on the route checks the signatures and passes the payments to the
leader. The gateway groups the payments of 4 ms into one message. Only a refusal travels back. The API of a producer uses the producers' routes only.

Every 20 ms the gateway sends a probe on each route. The probe waits in the same queues as payments, and the leader returns it.

| A route that | Gets |
| --- | --- |
| keeps up | Its share of the payments. Producers get some only while every verifier is slow. The leader gets them all while its route keeps up and a third of its cores suffices, by its measured time per check. Otherwise it gets half as many as a follower. |
| lacks an answer that another route gave 20 ms ago (the best verifier may trail by 40 ms more) | No new payments. Its share is halved, and then grows back within 1.3 s. |
| still lacks one 20 ms later, or more after a stall of all routes | Its payments in flight, but not the parked ones, are sent again on other routes, [with a backoff](../docs/architecture.md#overload). It is a last resort until it has kept up for 1 s, which doubles with each failure, up to 32 s. |
| passes through a leader that was replaced and is silent | The same, at once, and nothing until it answers again. |
| passes through an [unfit](../docs/architecture.md#fitness-to-lead) follower | Probes that are 50 ms late, so it gets payments only when the other routes are as slow. |

So a verifier or a follower that is dead, paused, slow or cut off delays some payments by about 100 ms and refuses none. With no verifier left, the
producers check the signatures themselves, on threads of low priority, and blocks stay on time. A load above their capacity is then refused as an
[overload](../docs/architecture.md#overload).

## Light gateways

| Call | Answered by |
| --- | --- |
| A send | The light gateway, from its own excerpts of the stream and the leader's certificate. It proves the leader and the brokers fresh as any gateway does. |
| A send whose nonce is used, such as a repeat of bytes that another node took | A replica. While the light gateway is not preconfirming, it waits for the final block and asks a producer instead. |
| A send while no leader has a quorum | A replica, which may hold it as accepted. A light gateway that is not preconfirming turns a replica's preconfirmation into error 4. |
| `eth_blockNumber`, `eth_chainId`, the gas price and tip, `eth_syncing`, `zanzibar_getStatus`, and other constants | The light gateway, so sends work with every replica down. |
| Any other read | A replica, with the client's token, address and path. It applies its own access rules, limits and barrier. A light gateway that is not preconfirming shows `preconfirmed` as `accepted`, and withholds that proof. |
| A subscription | A replica, over a WebSocket of its own, so its events and heartbeats have the freshness of that replica. If that replica fails, the client's connection closes as `stale`, and its cursors resume anywhere. |

A call goes to a fresh replica if there is one. It moves to the next if its replica is stale, or has been silent for 1 s. With none in reach, reads get -32005, a send that needs one gets -32002, and `/readyz` fails.
A private light gateway refuses to use a public replica.

## The status page

| State | Of | Meaning |
| --- | --- | --- |
| `impaired` | producer, broker | It counts toward no quorum. A write has taken 3 s. Or a producer has reached no peer for 3 s, or waits for its archive. Or a broker lacks its key or a [confirmation of the keys that it knows](../docs/changes.md#how-nodes-learn-of-a-key-change), is over 3 blocks behind another, or has heard no gateway for 3 s while another broker is silent too. |

The headline gives the worst that is true for clients, such as "No gateway accepts payments" or a p99 above 100 ms. Beside it are the nodes that are not healthy. A failed link is shown on
the end that has lost the greater share of such links, or on both ends, and the tile names the other end. A node that is `stale`, `frozen` or `solo` keeps that state
and lists its failed links.

| Figure | Meaning |
| --- | --- |
| Block gap | The time between the first sightings of two consecutive heights by any node. After a restart of all nodes, the page says which span it knows. |
| Payments | The payments in the blocks of the last 5 s, per second, however they were sent. |
| Latency | Measured inside the nodes, without the client's network, and interpolated within histogram buckets, up to the greatest latency measured. It covers the calls that wait for a confirmation, including those that get a final receipt because no preconfirmation is available. `eth_sendRawTransaction` does not wait for one. |
| Void marks | The marks that the nodes have seen since their start. A run of blocks that a producer sealed alone is one range, which begins with the mark that cut the open block. A node keeps its last 256 ranges; the wallet API has all marks. |

The lookup shows a payment's status, sender, receiver, amount and time, or an address's final balance and last 10 payments. On a private chain it needs an [operator token](../docs/access.md).
For a payment it asks the node with the freshest view. If that node has no quorum or does not know the payment, the lookup also asks the other producers and up to 16 gateways, and merges the answers as
the SDK does. Without a quorum it never reports `unknown` or `accepted`: it says "Cannot tell", or shows the `final` answer that the open page got earlier.
