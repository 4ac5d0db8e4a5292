# What a gateway can still do

## Problem

The design says that nobody takes a gateway's word. Package `linkauth` checked the signatures of what a gateway relays, and the simulator's
frozen gateways replayed old answers. No test sent a message that an honest gateway would not send. A code review by a model that had not
written the code found the cases below. Each fix has a test that fails on the code before it.

## Forgeries

| Field | Effect | Options | Choice |
| --- | --- | --- | --- |
| `Submission.RejectIf` | One message had any payment rejected for ever, even a final one. All nodes then answered `rejected`. | Ignore it from gateways. Or let the gateway attach the signed batch, as proof that the payment was accepted. | Ignore it. The proof needs a new message, and helps only while the sole holder of the batch is down. |
| `AppendRefusal`, unsigned | Three per block left 3 of 306 simulated calls preconfirmed. | Count a refusal only if every active gateway relayed it. Or sign it. | Sign it. The first needs state per gateway, and sends a refused record again at each replacement. |

The comment that excused the unsigned refusal said that dropping the appends costs as much. That was wrong: drops are hedged, and refusals were not.

A gateway process now stops tracking an abandoned payment at the point where it used to ask for the rejection. If the only producer that holds
the batch is down, an invalid payment has no rejection until that producer returns. It was sealed once, provisionally, so promise 4 holds.

## Replays at a broker

Appends and heartbeats are signed but have no date.

| Replay | Effect | Now |
| --- | --- | --- |
| One old append every 2 s | Pruning spared that block and all later ones, without bound. | It spares at most twice the retention, or 8 blocks. |
| Appends of two old blocks | They displaced the pending ack of the open block. Found while fixing the first. | The highest blocks are kept. |
| The first entry of any old block | It ended the recovery of a wiped broker. | The block must not be behind a tip that another broker reported. The broker waits up to 500 ms for two reports. |
| Heartbeats of two incarnations in turn | A dead producer looked live. | The broker remembers the last counter of each incarnation. |

For pruning, we first considered sparing only blocks that are new to the broker and above the pruned height. A wiped broker has no pruned height,
and the whole history is new to it, so only a hard bound is sound.

## Work per message

A mailbox counted 512 bytes for `Fetch.Known` and `Append.Origins`, which could fill 8 MiB, and one step answered any number of fetches.
`linkauth` now drops longer lists than an honest node sends, and a link gets six answers per step.

## From the same review

- An accepted link was visible to senders before its hello was written. Under a busy sender, 24 of 200 connections failed.
- A step can run on an RPC handler's goroutine, whose server recovers from panics. The node then ran on with its loop locked. Such a panic now ends the process.
- Under a flood of unfunded senders, the sender screen and the full parking table answered "insufficient funds" without the 2 s wait. That is
  wrong for a wallet whose funds are on their way, so both answer -32005.

## Certificates from gateways

A trial on separate machines lost the proof of a preconfirmed payment when the leader and a peer were killed. The newest certificates go to the waiting gateways
in unsigned heartbeats, and gateways handed a producer only signed ones. That is the probable cause: the simulator loses the certificate in the same way.

Signing those heartbeats would add a signature to every batch. Instead, a gateway that has lost the leader puts its two newest certificates into its probes for 5 s.
The author's signature does not cover the acks, so `linkauth` checks each of them, and the replica requires the promised entry in its chain as well as the acked ones.

## The fuzz target

`FuzzGatewayMessages` sends random messages through the real `linkauth`, and replays of signed ones, to every producer and broker of a simulated
cluster, with all invariants checked. It fails on its first seed if either forgery above is made possible again. 562 further executions found nothing.
The simulator's messages have no transport or mailboxes, so it says nothing about floods.

## Known weaknesses

- A wiped broker that reaches no other broker for 500 ms still accepts an old block as the open one.
- A broker that has restarted takes each old heartbeat as new, once and in order. A gateway can so replay a recorded run of a dead leader. The seal deadline bounds the effect.
- Both need a nonce of the broker in the producer's signed messages, which is a new message format.
- Gateways share a producer's log and probe mailboxes. One that floods them makes the producer drop messages of the others. This was not measured.

## A proof counted before its final block

Seed 12719172 gave a stale barrier read. A wiped producer's gateway was catching up, and held the leader's committed position only as part of a provisional block. Its newest committed and final positions
were two blocks further, so it had finalized nothing on the way. The proof counted, with a final height one below the leader's. A live leader's proof now also waits for that leader's final height.
