# Load that pays as a stock wallet does

Throughput was known only for clients that send bytes which they signed earlier, over a few shared WebSockets. A wallet also reads, has its own token, and fetches a proof.

## What viem sends

Recorded with `onFetchRequest`, from default viem 2.58.15 at `/wallet` of a private devnet:

| Action | Calls |
| --- | --- |
| `sendTransactionSync` | `eth_fillTransaction`, `eth_sendRawTransactionSync` |
| `sendTransaction`, then `waitForTransactionReceipt` | `eth_fillTransaction`, `eth_sendRawTransaction`, a null receipt, `eth_blockNumber`, `eth_getTransactionByHash`, a null receipt, `eth_getBlockByNumber`; 4 s later `eth_blockNumber` and the receipt |

There is no `eth_chainId` and no separate read of the nonce. Only the first action ever sees a preconfirmation, so `--wallet-calls` models that one, and adds the proof.

## Decisions

| Question | Choice | Rejected without being built |
| --- | --- | --- |
| Transport | One HTTP request per call on pooled connections, which is viem's default | A WebSocket has one token, so it would take one per sender. Tokens of 100 addresses would hide the nodes' first checks, at 140 µs each. |
| A sender's payments | They overlap | Waiting for the previous one is a closed loop: Zipf's busiest sender has about a tenth of the load, and would be limited to one payment per latency. |
| The right nonce | Linearizable, judged by the checker from recorded times. It is exact for a sender with one payment in flight. | Equality with the signed nonce is wrong when payments overlap. |
| Proofs | Hash and position of each one, signatures of a sample | Four signature checks for each payment would cost several times the rest of the generator. |
| A refused proof | The payment is a miss | Otherwise a node could improve its latency by shedding proofs. |

## Cost

Against a server that replays recorded responses, with the generator on 2 cores of a busy Xeon: 76 µs per payment at 15,000/s, 30 µs of them in the kernel, and 82 µs at 25,000/s,
which saturated the 2 cores. Validating and searching JSON took 15%. 50,000/s was not run, and by these figures needs 4 cores. A token takes 71 µs to issue, and has 330 bytes.

At 300 payments/s the check passed in the scenarios `leader-kill`, `leader-cut`, `leader-pause`, `two-producers-lost`, `frozen-tail`, `log-outage`, `restart-all` and `survivor-voids` (136 voided).

## The first measurement

4820c81 on one machine of 32 vCPUs (AMD EPYC), a private default devnet, 15 s from a cold start, three runs. The host withheld much CPU time in the first two. No check failed.

| Offered/s | Confirmed/s | p50, ms | p99, ms | Gateways, cores | Generator, cores |
| --- | --- | --- | --- | --- | --- |
| 20,000 | all | 19, 26, 16 | 71, 62, 27 | 11.3, 11.2, 10.9 | 5.1, 4.8, 5.3 |
| 50,000 | 33,309, 36,167, 43,476 | 2,140, 1,535, 175 | miss, 11,444, 7,201 | 13.6, 14.6, 15.3 | 5.4, 5.8, 6.1 |

The target of 50,000/s is not met. The estimate of 4 cores for the generator was wrong: it takes 5 at 20,000/s. At 50,000/s nearly all of the latency was the generator's scheduling lag. Whether the generator or the gateways held it back is not known; neither was profiled.
