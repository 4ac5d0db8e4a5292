# crash-50: a restored producer never started if its peers lacked the index of its block

**Found by** a model testing backups.

**Symptom.** It logged `waiting for a running producer` for ever, although all peers answered.

**Cause.** `ConfirmChain` needed the verdict "same" from all peers. One without the block and without a verified index answers "unknown".

**Fix.** A peer also judges a block by the parent hash of the next one. "Unknown" from every peer confirms the chain if no recovery has intervened: the peers are in the backup's generation, or their oldest later block is a quorum's block of it.

Accepting every "unknown", as the manual's wording allowed, was rejected. The producer would serve the blocks of a replaced chain as final. In that case it now logs why it waits.

**Test.** `TestRestoredChainIsConfirmedByPeersWithoutItsIndex`.

**What remains.** A restore of all producers by v0.1.0 or d2651fa began no generation. A backup of the chain that it replaced is accepted if no peer has a verified index of its block.
Those releases recorded nothing of the restore, and the peers have neither the block nor a trusted hash of it, so no answer of theirs tells the two chains apart. Refusing would bring back this bug for every such chain. `TestKnownIssueBackupOfAChainThatAnEarlyReleaseReplacedIsConfirmed` shows it.
