# crash-51: the return to a solo chain collapsed the goodput at 1 Gbit/s

**Fixed.** Found by a model testing limited links: 3,000/s with memos fell to about 200/s, and the producers received gigabytes after the last call.

**Cause.** Brokers do not acknowledge solo entries beyond their budget. The leader resent them without end, and every gateway left its broker for the solo leader. The merge then failed as in promise-66, and each abandoned chain was submitted again.

**Fix.** [Flow control](../flow-control.md): resends have a budget, a gateway stays with a broker that delivers, and a solo leader skips a peer whose link is full. Gateways also downloaded a newly final solo chain that their trees held.

**Test.** `TestGoodputReturnsOnLimitedLinks/return_of_a_quorum` fails on df36867a with the simulator's new links; `TestBlocksThatTheTreeHoldsNeedNoDownload` covers the download. On real processes: 2,976/s, one solo epoch, and nothing received after the last call.
