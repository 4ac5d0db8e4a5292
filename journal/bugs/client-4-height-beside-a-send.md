# client-4: ethers threw -32005 for a payment that executed

**Found by** a model testing clients.

**Symptom.** A gateway's links stalled for 1.2 s. `broadcastTransaction` threw "not taken", and the payment became final.

**Cause.** ethers calls `eth_blockNumber` beside the send and throws the first error of either. The send was forwarded in the 150 ms before the gateway noticed the stall, and the read was refused 500 ms later.

**Fix.** `waitBesideSends` refuses that read only if every send that may belong to it was refused too. If the node could have forwarded one within 250 ms of the read, the read waits up to 3 s for the link, and then gets the held height, or [-32002](promise-24-height-goes-back-beside-sends.md) if that may be outdated. During a lasting cut it waits 750 ms, because a send that arrives just after it can still be forwarded when the link heals.

**Rejected.** Serving the held height whenever a call is open: a busy gateway would then answer from a frozen view for 30 s.

**What remains.** Behind a load balancer, the two calls can reach different gateways: [client-49](client-49-cached-height-behind-a-balancer.md).

**Test.** `TestHeightIsRefusedOnlyIfTheSendBesideItIs` in `internal/node`.

**Cost.** On a gateway that takes payments, a read that arrives in the first 0.5 s of a lasting cut can get -32002, and later ones are refused after 750 ms instead of 500 ms.
