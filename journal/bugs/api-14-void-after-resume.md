# api-14: a merchant that resumes on another gateway misses a payment's `void` event

**Found by** a model reading [reader-fan-out.md](../reader-fan-out.md), where 1 of 32 runs still lacked the events.

**Cause.** The second gateway never received the abandoned entries, so it can void only their position. Both SDKs passed that event on, and a merchant that handles only payment events saw nothing.

**Fix.** The Go and TypeScript followers remember the payments that they have yielded and that are not final. They yield a `void` event for each one that a position cancels, and then the position.

**What no gateway can do.** An event needs the payment's addresses and value. A void arises when the survivor cannot read the log, and then the only copies may be on the dead leader, on brokers out of reach and at the reader. Notices come only when a producer returns, and have no addresses.
A cursor cannot carry the payments, because all subscribers share an event's bytes.

**The rest.** That argument overlooked the reader, which has them. A subscription now takes `openPayments`, and the gateway sends a `void` with the hash and the position for each that it cancels. The SDKs take the open payments of an earlier run, and yield their whole events. A reader that names none still gets the void of the position. A first design gave these events no progress of their own, and would have repeated a full window for ever, so the subscriber's list records it.

**Tests.** `TestFollowersLeaveAFrozenGateway`, `TestRestartedFollowerYieldsTheVoidOfAnOpenPayment`, "the void of a position becomes a void event for each payment that it cancels" in the TypeScript package, and `TestGatewayThatNeverSawAPaymentNamesItsVoid`, which passes `openPayments`.

**Still open.** A reader that resumes with only a cursor, on a gateway that never saw its preconfirmed payments, gets one `void` of the position and none for each payment. That is a raw client without `openPayments`, or a restarted program that gives the SDK no open payments. `TestKnownIssueCursorAloneNamesNoVoidPayment` shows it and is expected to fail. The fix had replaced that case with the one of `openPayments`; a model reviewing the tests found the omission.

**Cost.** A follower holds its payments until they are final. If the gateway's position is earlier than the fork, a payment gets `void` and is then confirmed again.
