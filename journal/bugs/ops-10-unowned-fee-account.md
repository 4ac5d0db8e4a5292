# ops-10: `change propose` took a fee account that nobody owns

**Found by** a model testing the operator's tools, as a lead. It accepted the keyless default account and the devnet wallets, whose keys are public.

**Cause.** Only `init` had that check.

**Fix.** `propose` makes it too, unless `--dir` is a running devnet. The rule for recorded changes stays, because chains may hold such a record.

**Test.** Two refusals in `TestReplaceCompromisedKeysAndChangeTheFee`.

**Cost.** None.
