# ops-44: the last preconfirming gateway failed its readiness check

**Found by** a review of the starvation check by a model that had not written it. No release had the bug.

**Cause.** A starved gateway counted each peer that passed `/readyz` as a better target. A frozen gateway passes that check, but fails `/readyz/preconfirming`, which the HAProxy configuration uses.
So with most gateways frozen, the others get all clients and may reach a CPU quota, while the frozen ones have no clients and no lag. The working gateways then failed too, and the balancer used its backup list, in which most calls wait for a seal.

**Fix.** Only a peer that preconfirms counts. With the log down no gateway fails for starvation, which costs little because every payment then waits for a seal.
`TestOnlyAPreconfirmingPeerCanReplaceAStarvedGateway` failed before.
So did a devnet with one throttled and one frozen gateway: both failed `/readyz/preconfirming`.
