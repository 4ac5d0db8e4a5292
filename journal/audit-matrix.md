# The audit of five producers, payment types, private access and object storage

## The problem

The rig sent only plain transfers to a public chain that kept all blocks. So it could judge no promise of `payment-types.md` or `access.md`, and none about the object storage.
It also accepted a void after any fault on the log, even if a quorum of producers had none. [audit-promises.md](audit-promises.md) has what is checked now, and what still is not.

## Decisions

- **The new types are part of the same load and record,** and not a separate test. So the checks of the five promises judge them unchanged. An envelope carries its ID in the tip, which is never paid.
  The two hashes of a sponsored intent share the tip, so bit 0 of the ID comes from the hash.
- **A model of the ledger replays what the wallets signed,** in the order of the final chain. It was written from the docs. The header's `mixHash` commits to every transfer, so one comparison for each block checks them all, also the refunds of holds, which no client asks for.
  Comparing only final balances would miss a freeze that was ignored, or a hold that ended late.
- **A temporary refusal is judged only as possible or impossible.** Its truth depends on the node's pending state, perhaps on a chain that is abandoned later. A refusal that allows a new signature is judged exactly, because only that can cause a double payment.
- **Backups force the deletion of blocks.** At these rates a producer saves no snapshot in a run, and so deletes nothing. Without them, no answer would depend on the storage alone.
- **CI runs the same load as before.** The corruptions of the new checks run in the matrix.

## Runs

Each devnet had four gateways, and shared four cores with the rig and SeaweedFS, on a busy machine. No run was repeated. The faults and the rates are in [the rig's README](../test/audit/README.md#the-matrix).

| Devnet | Seed | Load, s | Faults | Final payments; rejected | Worst seal gap, s | Slowest void, s | Slowest outcome, s | Violations, once the rig's mistakes are corrected |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `five-private-storage` | 9001 | 75 | 19 | 30,190; 0 | 1.008 | No case | 2.4 | None |
| `three-types` | 9002 | 240 | 66 | 149,596; 139 | 1.077 | 0.892 | 19.8 | None |
| `three-private-storage` | 9002 | 240 | 66 | 135,246; 73 | 1.058 | 0.830 | 17.4 | Mistake 7 leaves one upload undecided |
| `five-types` | 9003 | 240 | 65 | 152,368; 76 | 1.027 | 0.820 | 13.3 | None |
| `five-private-storage` | 9004 | 240 | 68 | 93,728; 39 | 1.079 | 1.041 | 22.8 | **One late heartbeat** |
| `three-plain` | 9005 | 200 | 53 | 510,523; 6 | 1.088 | 0.396 | 10.1 | None |
| `five-plain` | 9005 | 200 | 52 | 280,602; 1 | 1.103 | 0.816 | 9.5 | None |
| `three-private-storage` | 9006 | 420 | 118 | 240,560; 77 | 1.264 | 1.037 | 22.9 | None |

No run found a wrong answer, lost data or a double payment. The last one reported all 65 corruptions of its record. The builds were bcd831a3 to 4381b498, and the devnets ran one at a time.

**The late heartbeat** came after 670 ms, at 235.6 s, through a light gateway, with no fault in force. The burst of 64 large payments had started at 235 s.
Both replicas logged steps of 50 to 95 ms and lost their freshness, and a gateway took 274 ms for a status. So 14 nodes on four cores probably lacked CPU time, which was not measured. The check does not excuse it.

## The rig's mistakes

The first runs reported these, and each was traced to the rig before its check changed.

| | Report | Cause |
| --- | --- | --- |
| 1 | An asset's balance gave an error. | The read was of a block before the asset's creation. The model now requires that error. |
| 2 | A listing lacked an `unfreeze` or a `createAsset`, and an address token could not read such an `unfreeze`. | An account that is not frozen gets no event, and an issuer is not indexed, as the docs say. |
| 3 | `invalid call` for a capture or a hold | The amount exceeded the hold, or `expiresAt` had passed. |
| 4 | A token showed foreign logs, a memo, or a transaction by its index. | They were of payments that a covered address had sent or received. |
| 5 | A sponsor's token was refused the raw transaction. | A sponsor is one of the other parties. The check is now that much stricter. |
| 6 | A producer did not know `zanzibar_subscribe`. | Only gateways serve streams. |
| 7 | A block was uploaded 15.5 s after an outage had ended. | It had not ended. After a kill, SeaweedFS takes the rig's object of one byte in 3 s, but logs `assign volume` failures for larger ones. Without any producer, one of 256 KiB needed 17.5 s. The outage now ends with that. |
| 8 | Three corruptions went unreported. | Two edited the expiry of a hold in place of a payment. One also moved the final receipt of a repeat, and so the seal. |
| 9 | An address token got null for a block's first transaction, and no refusal. | Block 218 was empty. |

A second model found three of these corrections too lenient, and a third tightened them in ae80b539, each with a unit test:

- Mistake 9: null passed for any block. The probe now records the block, which must be empty.
- Mistake 4: an address token could read any expiry or `moveFrozenFunds`. It must now be listed for a covered address, and be redacted.
- Mistake 3: `invalid call` passed for every hold and capture. It now needs an `expiresAt` that may have passed, or an amount above the hold's.

No document said that a freeze that changes nothing has no event (mistake 2), or gave those two bounds. `payment-types.md` now does.

## The audit after the last fix

Commit 411fce53, `run-matrix 32493`: six devnets at once for 420 s, on four cores each. The simulator ran on the same cores at idle priority, and the host took about 10% of their time (steal).
**The matrix failed: four devnets had late heartbeats.** Every other check that had a case held, and all 318 corruptions were reported. No answer was wrong, nothing was lost, and nothing was paid twice.

| Devnet | Faults | Final payments; rejected | Worst seal gap, s | Slowest void, s | Slowest outcome, s | Heartbeats later than 500 ms, in ms |
| --- | --- | --- | --- | --- | --- | --- |
| `three-plain` | 113 | 1,029,942; 11 | 1.251 | 0.859 | 9.9 | None |
| `five-plain` | 112 | 581,553; 2 | 1.076 | 0.936 | 9.9 | **721** |
| `three-types` | 113 | 265,700; 188 | 1.101 | 1.002 | 12.2 | **603** |
| `five-types` | 113 | 265,524; 260 | 1.055 | 0.836 | 17.3 | **559, 521** |
| `three-private-storage` | 118 | 227,733; 75 | 1.099 | 1.082 | 22.4 | None |
| `five-private-storage` | 117 | 161,650; 99 | 1.066 | 0.950 | 27.7 | **540, 600** |

The slowest upload took 8.2 s. One rejection of `three-private-storage` is undecided, because no poll was answered in time.

**The late heartbeats.** Five came within 2 s of a burst of large payments, and one while three brokers restarted. Around each, that gateway logged event loop steps of 50 to 413 ms, and lost its freshness.
The feed's timer does not wait for that loop, so the hypothesis was that the whole process lacked CPU time. To test it, the three devnets with five producers ran with the same seed on eight cores each. That does not replace the result above.

| Cores for each devnet | Steal | Gateways' steps over 200 ms | Late heartbeats | Other violations |
| --- | --- | --- | --- | --- |
| 4 | 10 to 11% | 230 | 5 | None |
| 8 | 3 to 4% | 3 | 0 | **3 of `reads`** |

That supports the hypothesis, but it is one run, and the time in the run queue was not measured. The period of 300 ms leaves a starved gateway a margin of only 200 ms. The check is unchanged.

**The three reads** were receipts from the two light gateways of `five-private-storage`, at 102.3 s. Four of five producers were killed just then, so the payments were not final within 2 s, and the answer was -32002 in place of null.
`access.md` documents that answer while a recent block exceeds viem's 10 MiB, and block 101 had the large payments, about 55 MB by the node's estimate. It is safe, since it says that the payment may execute. Two things are open:

- On a WebSocket the limit is 100 MiB. A forwarded call has no connection (`IsOnWebSocket`), so through a light gateway the limit of HTTP applies. That is from reading the code, and has no test.
- `reads` allows only -32005, so it reports this documented answer. The check is unchanged.
