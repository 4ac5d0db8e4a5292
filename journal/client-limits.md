# What no client or node can fix

These remainders of earlier client bugs were examined again. The SDKs avoid each one that concerns a stock client.

| Remainder | Why it stays |
| --- | --- |
| Two purchases with equal bytes both succeed, if over 1 s apart or across a partition ([client-71](bugs/client-71-separate-purchases-collapse.md)). | The second purchase and a resend of the first are the same request. A resend must succeed, so any answer is wrong for one of them. Only the signer can make them differ, and both SDKs do. |
| Default ethers gets three of five quick purchases refused. | It signs them with one nonce. At most one can execute, so a refusal is the true answer. |
| ethers or viem report a failure for a payment that executes, without a retrying balancer or at a second paused gateway ([client-49](bugs/client-49-cached-height-behind-a-balancer.md), [client-83](bugs/client-83-paused-gateway-behind-a-balancer.md)). | The failure is the client's own timeout, or the error of another call. A paused node sends nothing, and bytes without an expiry stay valid. |
| ethers fails a wait on a removed token key ([client-78](bugs/client-78-poll-with-a-removed-key.md)). | The node must not serve the receipt, and ethers ends a wait on any error. |
| ethers gets -32002 after a block of over 10 MiB ([client-79](bugs/client-79-websocket-wait-ends-after-a-large-block.md)). | Its poll equals that of viem, which would download the block. The answer is true: the outcome is open. Through a light gateway, WebSockets get it too. That part could be fixed with a new version of the link to the replica, and is not. |
| After a void, stock viem's wait returns the receipt of the payment that took the nonce. | viem finds it in blocks that must show it. `defineZanzibarChain` turns that search off. |
| viem without the chain definition drops an envelope's fields, and ethclient cannot decode envelopes. | The first happens before the signature, and the second after a correct answer. `sendPayment` refuses such a chain. |
| A lost payout journal's payments execute if the key is funded again ([client-72](bugs/client-72-pruned-reservation.md)). | Its nonce key is lost with it, so nobody can cancel them. An expiry would bound that for new journals, but an interrupted run could then not finish with its stored payments, and every late run would sign again. That trade was not made. |
| The CSV reader takes `250,2024` as two cells ([client-73](bugs/client-73-csv-readings.md)). | Amounts are whole numbers, and `2024` is no group of thousands, so that is the only valid reading. |
