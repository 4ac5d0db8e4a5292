# client-91 and client-107: a declined payment executed, and a provisional one counted as paid

**Found by** models testing the connectors behind the shipped HAProxy file, and at `/provisional`.

**Symptom.** With one gateway paused, `sendPayment` threw viem's error, which means "safe to sign again", and 7 of 24 orders were paid twice. `SendEnvelope` set `IsPaid` for a provisional receipt of a payment that was later rejected.

**Cause.** The SDKs took the refusal of their first request for the fate of the only copy, and assumed that the next payment would reuse the nonce. A balancer had given the first attempt to the paused gateway, and another order took the next turn. No receipt's `confirmation` was checked.

**Fix.** No client counts its own attempts to decide that bytes are dead.

| Verdict | Before | Now |
| --- | --- | --- |
| `sendPayment` | Threw a first temporary refusal | Spends the nonce on a transfer of zero, and throws once its own bytes get `nonce too low` |
| Go `Wallet` | Released the newest nonce, or reported after a preconfirmed cancellation | Always cancels, and reports after a final block. A lone payment is estimated before it is sent, so most declines still cost nothing. |
| `SendAndWait` | Returns a temporary refusal | The same, because it has no key. Its documentation allows only the same nonce, and says to check every hash signed with it. |
| `zanzibar send` | Gave a bare error | Says whether the command may be run again, and prints the bytes of an open plain transfer |
| `examples/wallet` | "Sign with the same nonce unless it is used", which a late copy does | Declines for good only on `nonce too low` or a rejection |
| Provisional receipt | Paid | Repeated, in both SDKs |
| `SendEnvelope`, `ResolveEnvelope`, the hot wallet, the marketplace, `RunPayouts` | Waited for a final block | Unchanged |

**Options that lost.** Only repeating until the timeout is safe too, but turns a decline into a minute of doubt, and blocks the later nonces meanwhile. Detecting a balancer's retry is impossible: the second gateway cannot know of the first.

**Tests.** `typescript/test/nonces.test.ts`, `TestDelayedCopyOfARefusedPaymentCannotExecute` and `TestProvisionalReceiptIsNotPaid`.

**Cost.** A decline after the signature costs one fee and about a block. An account that cannot pay that fee gets an unknown outcome. An idle `Wallet` takes one more round trip for a payment.
