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

No second model has read these corrections.
