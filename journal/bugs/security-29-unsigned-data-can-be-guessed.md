# security-29: a public hash confirmed a guess of a private payment

**Found by** the model that built the APIs (the root) and the one that tested them (the expiry). **Fixed.** It was in no release.

Hashes in headers and proofs hide a payment only because its signature cannot be guessed. Two values had none.

**The receipts root.** A block with one asset transfer has a root that follows from the asset, both parties, the amount and the gas in the header. A customer who knows some addresses could try amounts offline.
Without exact blooms, a block with logs now has the Keccak-256 of that root and the lattice. An operator can still check it. A chain with exact blooms, which shows its parties anyway, keeps Ethereum's root.
Leaving the logs out of the trie would be cheaper, but the header would no longer commit to them, and the root builders would need the schedule.

**The expiry of a hold.** Its bytes followed from the payer, the ID and `expiresAt`, and IDs such as `ride-17` are easy to guess. Its hash then gave a status to anyone, and its leaf, whose salts follow from the bytes, the amount.
The timer's 11 spare bytes now hold a salt from the transaction that authorized the hold, and the expiry has it as an argument. A payment hashes itself once for all its holds.

**Tests.** `TestHeaderWithoutExactBloomsConfirmsNoGuessOfItsLogs`, `TestExpiryDependsOnTheSignatureOfItsHold`. Both failed first.
