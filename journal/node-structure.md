# Where the implementation leaves the starting design

These were decided by reasoning before there was code. No alternative was built, so there are no comparative figures.

| Problem | Options | Choice and reason |
| --- | --- | --- |
| A producer serves wallets, but the seal path may share no lock with them. | One ledger under a lock; a second ledger in an embedded gateway | The embedded gateway. It costs a second account table, and the wallet logic exists once. |
| Telling a gateway that its payment was sequenced | A reply per payment; finding it in the stream | The stream. The leader needs no hash index, and a gateway never reports what it cannot serve. A lagging gateway delays its own clients. |
| Promises, acks and recovery over lossy links | One message type each, with retransmission; one status with all of them | One status. A lost one is replaced by the next. The simulator then found that a status delivered late needs its own check. |
| A compact proof | A chain of entry headers up to each ack; a Merkle root of the block so far in each entry | The root. One certificate per block proves every earlier payment, in logarithmic size. |
| Which acks a certificate may use | Any; only those of committed entries | Committed ones, or a proof could name entries that no node keeps. |
| The producer's view of the log | Following the whole stream; nonce reads, and fetching only when needed | Nonce reads. One mechanism gives both gateway health and the takeover read. |
| A leader that loses its peers | Going solo at the second seal; after 250 ms | 250 ms, so that it rarely writes an uncommitted quorum seal that would outrank a survivor's solo chain. |
| Rejections and per-payment voids | In the history; in the ledger state | The state, so that a rejected payment can never be sequenced later, and snapshots carry both. |
