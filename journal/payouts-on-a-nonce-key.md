# Payouts on a nonce key

**Problem.** `RunPayouts` shared the account's nonce with every other program and with the copies of its own journal. A payment whose nonce was taken had to be signed at another nonce, and only that made a second payment possible.
Telling copies apart took a tag and an ID digest in the fee bits, a reservation in the tip, and cancellations: 1,170 lines, and most of the SDK's bugs.

With a nonce key that only the journal's copies use, a payout keeps its nonce, and signing again at the same nonce is always safe. One hard case remains: two copies that add different payouts, and so disagree on what a nonce pays.

| Option for added payouts | Why not, or why |
| --- | --- |
| A nonce key for each payout, derived from its ID | Paid is then one read of the state, whatever the copies, restores and pruning. But an account has 65,536 keys for good, and each is state forever. |
| The next nonces, all sent at once | Copy A has X at nonce 10, and copy B has Y at 10 and X at 11. X is paid twice. |
| The first added payment claims a range | That is the reservation again. An older copy whose list has grown further cannot learn what the range holds, and restoring yesterday's journal beside today's list is the usual case. |
| One payout per block | Safe, but 1,000 additions take 17 minutes. |
| **One envelope of up to 256 payouts per block, with their digests in the access list** | Nothing is signed above the final nonce, so nothing needs reserving or cancelling, and any copy can read what another has paid. It costs 1,900 gas per payout, and added payouts share a hash. |

The first run's payouts keep one payment each and are all sent at once, because every copy has their order.

**Journals of released versions.** Keeping the old code for them would have deleted nothing. A run now only sends their stored transactions. Before it pays a dead one on a nonce key, it spends the account's next nonce:
every earlier SDK began a replacement there, and from version 2 on sent the rest only after it. Then it reads the account's unknown payments, and stops if one has the journal's tag.
This loses two things. An older copy of such a journal is refused where the old code merged it, and a new signature needs protocol version 2.

**Wrong guess.** Receivers were assumed not to care that a payout had become an envelope. The payroll test failed: a listing had no `value`, because every payment with explicit effects had only `transfers`.
Listings and streams now keep `to`, `value` and `memo` for a reader that sees one native transfer.
