# promise-13: answers that came late

**Found by** the simulator, and by a model testing answers.

**A producer without its link to the leader** answered a fifth of its calls only at the final block. Its embedded gateway sent its probes to the first producer that followed the leader, which could be its own. That one reaches the leader only through the third, and relays no probe, so the view was never fresh. A report now says whether the link is direct, and gateways prefer such a follower. Test: `TestProducerThatLostItsLinkToTheLeaderStillPreconfirms`.

**Sends that hung for 4 s after a heal.** One copy was lost, so the refusal of the second was no verdict, and nothing sent a third until the answer timeout. The payment is now sent again 250 ms after such a refusal. Test: `TestPaymentIsSentAgainAfterARefusalThatIsNoVerdict`.

**A link reset** does not hang calls on real processes, because a gateway resends on each new link.

**Cost.** One field in the producer's report.
