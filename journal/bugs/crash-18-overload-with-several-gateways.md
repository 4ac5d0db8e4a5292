# crash-18: a lasting overload collapses if senders use several gateways (cause fixed, target missed)

**Found by** a model measuring overload: 23,000 of 250,000 calls a second were served. [overload.md](../overload.md#senders-that-use-every-gateway) has the runs and four attempts that failed.

**Cause.** Each gateway refuses by itself, so the others admit payments behind the refused nonce. Those use up the signature checks, and expire in the parking table.

**Reproduced on five cores** of a busy machine: the three producers on one core, 6 gateways, 3 brokers, 100,000 wallets, and
`bench --rate 2500 --surge 8s --surge-factor 10 --resend-budget 10 --duration 18s --drain 6s`, which keeps the overload going to its end.

| Build | `--batch` | Confirmed in 24 s |
| --- | --- | --- |
| Before the fixes of crash-23 and security-14 | 20 | 28,000 |
| With them | 20 | 41,000; 37,000 |
| With them | 1, so that each sender keeps to one gateway | 81,000 |
| With them, and a cache of senders by hash at each producer | 20 | 47,000; 27,000 |

Each figure is one run. With the producers on two cores and a surge of 3 s at 20,000/s, the backlog of 46,000 was gone 6 s after the surge.

**A fifth attempt failed.** The cache was to make the resend of an expired payment free. It served at most 13% of the checks, and is not in the code.

**Why it stayed open.** A gateway had to decide once for a batch, which mixes senders that it does not know. So it leaves holes unless the gateways agree on whom to refuse, and
learning the sender costs the signature check that a refusal must save.

**Fix.** At 10 µs, a gateway that sheds can afford the sender: [sender-queues.md](../sender-queues.md). A model then keeps 90% of the capacity. Real processes on four cores did not, so [shedding by nonce](../shedding-by-nonce.md) replaced it.

**Test.** `TestOverloadKeepsItsGoodputAndEndsWithItsBacklog` in `internal/gateway`. Four of its six cases fail without the fix.
It replaces `TestOverloadAdmitsNoPaymentBehindARefusedNonce`, which called the deleted admission by nonce.
