# client-83: a paused gateway behind a balancer made viem pay twice

**Found by** a model testing the fix of [client-49](client-49-cached-height-behind-a-balancer.md).

**Symptom.** Gateways were paused for 10.3 and 10.6 s. Payers that sign again after a plain failure paid 9 of 368 invoices twice behind nginx, and 1 of 457 behind HAProxy.

**Cause.** Both shipped files waited 35 s for an answer. viem gave up after 10 s, the gateway resumed and executed the payment, and the payer then read the next nonce. HAProxy's health check does not move a request that is already sent.

**Fix.** Both leave a gateway after 8.5 s, which is between a send's longest wait and viem's timeout. The bytes go to another gateway, so the copy in the paused one is harmless.
A WebSocket keeps 35 s, because its pings are 15 s apart.

`eth_sendRawTransactionSync` may wait 30 s. nginx gives its second attempt 35 s. HAProxy has one timeout for all attempts, and would end such a call with status 504, so the node deducts the time since `X-Request-Start`.
It leaves 5 s, so that a balancer's wrong clock shortens no default wait. With one producer left, a call of 30 s got error 4 after 35 s behind nginx, and after 41 s behind HAProxy.

**What remains.** Without a balancer, or if the retry meets a second paused gateway, viem's timeout is still an unknown outcome. `sendPayment` repeats the same bytes then.

**Tests.** `TestBalancers/paused_gateway` failed for both balancers before. With the same pauses, none of 1,043 invoices then had an error. `TestTimeInABalancerCountsTowardALongSyncTimeout` covers the deduction.
