# promise-47: a light gateway without the log showed preconfirmations

The first run of the audit rig with light gateways (4 of 6, 150 s at 1,500 payments/s, seed 4711) violated `frozen-view` 15 times. A light gateway that was cut from the brokers or the producers
still reached its replica, and passed on that replica's status `preconfirmed`. Those answers were true, but promise 5 is stated for the gateway that the client asks. Sends already kept it.

While it is not preconfirming, a light gateway now shows such a status as `accepted`, and withholds a preconfirmation whose block it does not have as final. `zanzibar_getPaymentProof` waits for that block, as on any gateway.
The first fix gave that refusal the code -32603, which the rig's check `reads` reported on the same seed.

Subscriptions are relayed unchanged, so their events and heartbeats have the freshness of the replica. To weaken them, the light gateway would have to decode both stream protocols and hold events back.
No release had the bug.
