# The payout journal

## Problem

The payroll example kept nothing on disk. Killed after 1.5 s of 20,000 rows and run again, it paid 13,562 people twice.

## Options

| Option | Why it was or was not chosen |
| --- | --- |
| Put an ID in the memo, and scan the payer's history on a restart | Not built. It needs no file, but a scan misses payments in flight, and fails once history is pruned. It also costs gas and publishes the ID. |
| Append a record before each `Wallet.Submit` | Not built. After a torn tail, nobody can tell an unsynced record from a synced one that was damaged and whose payment was sent. The wallet's cancellations would need records too. |
| Sign the whole list, and replace one checksummed file atomically before sending | Chosen. A crash cannot tear it, so any damage is real and stops the run. |

The cost is that the first payment waits for all signatures, and that a signed row can no longer be edited. So the balance is checked
before anything is signed. The journal of 20,000 rows has 12 MB, and is written twice in a run without faults.

A payment is replaced only when it can never execute. `nonce too low` does not prove that, because the payment that took the nonce
may still be voided. The rule uses the final nonce, and then a status of `unknown` from a quorum. New payments start at the final nonce, not the pending
one: a pending payment of another program can be rejected, which would leave a gap that nobody fills. A collision costs one more round.

A run writes the journal before it sends, even if nothing has changed. Its predecessor may have been killed between the rename and the sync of the directory.

## Results

A devnet with 3 gateways on one machine of 32 cores, shared with other work at a load average of about 70. Each row is one run of 20,000 payouts, with every balance checked.

| Run | Result |
| --- | --- |
| No fault | All final after 5.7 s. |
| Killed after 1.5 s, with 5,632 paid, and run again | All paid once, after 4.5 s more. |
| Killed 11 times, while the leader was cut off, two producers and a gateway were killed, and `zanzibar send` used the same key | All paid once. 7 payments were replaced. |

## Mistakes

- The first version marked a payout as unknowable on any "cannot tell" answer. On a chain that v0.1.0 has pruned, every unknown hash gets that answer,
  so a payment that was only short of funds would have left a gap for good. The answer now counts only once the final nonce has passed the payment.
- The first tests passed with the pending nonce in place of the final one, and with no write after a replacement. Four mutations found those two holes.
- `GetPaymentStatus` at first reported a pruned match as final. The index keeps 62 bits of a hash, so a payer could construct a match. It is now an error that only the signer may take as final.

## Open

An older copy of a journal lacks the later replacements and rows, and pays them again. Only a scan of the chain could detect that. [That scan now exists](bugs/client-20-older-journal.md).
