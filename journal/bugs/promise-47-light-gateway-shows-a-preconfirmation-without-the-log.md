# promise-47: a light gateway without the log showed preconfirmations

The first run of the audit rig with light gateways (4 of 6, 150 s at 1,500 payments/s, seed 4711) violated `frozen-view` 15 times. A light gateway that was cut from the brokers or the producers
still reached its replica, and passed on that replica's status `preconfirmed`. Those answers were true, but promise 5 is stated for the gateway that the client asks. Sends already kept it.

While it is not preconfirming, a light gateway now shows such a status as `accepted`, and withholds a preconfirmation whose block it does not have as final. `zanzibar_getPaymentProof` waits for that block, as on any gateway.
The first fix gave that refusal the code -32603, which the rig's check `reads` reported on the same seed.

**Subscriptions** were still relayed unchanged in df36867a, as a model testing gateways saw. The light gateway now tells the replica of each subscription, within 25 ms, when it loses or regains the log. That subscriber leaves the feed, and walks snapshots that are not preconfirming, so its stream has no gap and its cursors stay valid. The message is an unsolicited pong, which an earlier replica ignores.

Filtering on the light gateway would need to decode both protocols, and to hold a block of `sequence` events for each subscriber. Closing the connection would also end the sends on it.

`TestLightGatewayWithoutTheLogGetsOnlyFinalEvents` fails if the feed ignores the message, and `TestReplicaLearnsWhenToWithholdPreconfirmations` covers the light gateway. **Cost:** meanwhile such a subscriber gets no checkpoints, and costs its replica a catch-up step for each block.
