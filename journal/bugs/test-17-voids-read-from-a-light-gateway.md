# test-17: the simulator read voids from a light gateway's own view

**Found by** seeds 110000770154 and 110752906442, as violations of I4. The check was wrong, and is replaced.

**Cause.** The check required the node that gave a preconfirmation to list its void in its own view, within 5 s of the mark. A light gateway's view has two gaps:

- It derives no void from a mark, because `IteratePayments` yields nothing for an excerpt. It learns of one only from the notice, which needs a quorum. In seed 110752906442 a producer sealed alone for over 5 s.
- A snapshot header has no notices, as in [crash-46](crash-46-light-gateway-resends-a-rejected-payment.md). In seed 110000770154 the gateway skipped the block with the notice.

No client reads that view: a replica answers `zanzibar_getTransactionStatus` and `zanzibar_getVoids`. The status page did, which was [ops-49](ops-49-lookups-on-light-gateways.md).

**Why the gaps stay.** A light gateway cannot tell whether a slot outside its excerpts holds another node's copy of the same payment, so it would derive false voids. And one that skips the marked block never sees the mark.

**Fix.** The full gateway now owes the report for each preconfirmation of a light one, within the same 5 s, once it has applied the batch. If it never did, it owes the report by the end of the run, as every node with a ledger does.
That case is a limit of the product: the client sees the mark at once, but the lost position in the payment's status only with the notice.

**What else a skip loses**, from reading the code:

| Lost | Consequence |
| --- | --- |
| Rejection notices | The leader's refusal ends the payment once it is final (crash-46). |
| Its own payments in the skipped blocks | They are sent again, refused for their nonce, and found in the history. |
| Certificates of the skipped blocks | They are not archived, which is a documented limit. |
| Configuration changes | None: the header has them. |

A model that did not write the change reviewed it by reading, and accepted it as equally strict. At its suggestion, each process of the full gateway adopts the preconfirmation anew.

**Tests.** `TestFullGatewayReportsTheVoidsOfLightOnes`, which fails with the former check; a mutation that it must detect; and both seeds in `TestSeedsThatOnceFailed`.
