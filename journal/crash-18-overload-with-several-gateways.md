# crash-18: a lasting overload collapses if senders use several gateways (open)

**Found by** a model measuring overload: 23,000 of 250,000 calls a second were served. [overload.md](overload.md#senders-that-use-every-gateway) has the runs and four attempts that failed.

**Cause.** Each gateway refuses by itself, so the others admit payments behind the refused nonce. Those use up the signature checks, and expire in the parking table.

**Not reproduced on four cores.** With the nodes on three shared cores, 4 gateways, 2,500 payments/s and 3 s at eight times that, the clients' backlog was gone after 20 s with `--batch 20`,
and after 18 s with each sender on one gateway (one run each). At 4,000/s these cores refused payments before the surge. The backlog then stayed for as long as the load, before and after the changes for security-8.

**No fix was built,** because none could be measured here. Parked payments are no longer sent again (security-8), which removes some of the wasted checks; its effect at 250,000 calls/s is unknown.

**Test.** `TestOverloadAdmitsNoPaymentBehindARefusedNonce` in `internal/gateway` is expected to fail. It shows the cause, not the loss of throughput.
