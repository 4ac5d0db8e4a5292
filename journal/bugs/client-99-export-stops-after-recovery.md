# client-99: with a retention, both exports stopped after a recovery

**Found by** a model testing exports with backups.

**Symptom.** The exporters ended with `the export needs pruned history`, although the common block and all later ones were retained.

**Cause.** Their search for the common block overshot into pruned blocks: PostgreSQL's by doubling steps, and the webhooks' because they store only a few positions.

**Fix.** Both use `Source.FindCommonBlock`, which takes a pruned block as the lower bound of its search, and reads a block's hash from its child. An endpoint keeps 8 bytes of each block's hash in a ring file, so it has the exact block too.

**Wrong guess.** The first plan needed no file: find the first block of the new generation. But a recovery may keep a survivor's abandoned blocks of the old generation, so the chains can part earlier, and deposits would be skipped.

**A lead** said that a leftover `--accept-loss-after` accepts a second restore of the same backup. It did. That case now needs `--lost-hash` too.

**Tests.** `TestReplacedChainIsFollowedIfOnlyTheBlocksAfterTheCommonOneAreRetained`, and "replaced and pruned" and "second restore" in `TestExport`.

**Cost.** Up to 32 MiB for each endpoint. For a loss that reaches back over 4 million blocks, or to before the upgrade, an endpoint still has only its few positions.
