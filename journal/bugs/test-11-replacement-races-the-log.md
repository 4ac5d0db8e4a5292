# test-11: a recovery test raced its own setup

**Found by** a run of `test/operations` on eight busy cores. `TestRecoverKeepsWhatOnlyTheBrokersHold` waited a minute for an empty replacement to show the survivor's solo chain. The setup alone then failed in five of nine runs.

**Cause.** The test started the replacements together with the brokers and gateways. In each failure the replacement stayed at block 5 or 6. Block 5 had a payment, and so was the lost chain's, not the fork's. It had read the log before it heard the survivor.
By the parent rule it then does not follow a fork that lacks that seal. Its API refuses reads as stale, and the survivor keeps sealing. That is right, and only the test's wait was wrong.

**Wrong guess.** A gateway's view no longer passes its own producer's, so a stalled sealer looked like a regression of that change.

**Check.** With that wait replaced by a pause, the whole test passed in six of six runs: two with the replacement at block 5, and four with it on the fork.

**Fix.** The replacements start first, so they hold the fork before the brokers start, as the test meant. It then also waits until a gateway follows that fork beside the running brokers. No assertion on the recovery has changed. It passed in six of six runs on the same cores.

**Left,** from another model's review. No test reliably recovers with a replacement that holds the lost blocks. Another use of `waitForSoloBlocks` can return before the first solo seal, if the survivor has fetched lost blocks from the gateways.
