# security-19: a second key change by the runbook submitted the first one

**Found by** a model that followed "A key is compromised" twice. d2651fa has it too.

**Symptom.** The commands ended with `Final` and status 0, and the stolen key stayed current.

**Cause.** They always used `key.json`, and were not chained. `propose` refused the existing file, and `approve` and `submit` went on with it. The blocks for a rotation and for the fee had the same mistake.

**Fix.** All three take a new file name, and stop at the first failure. `submit` says so if the chain had the change already. It still succeeds then, because it is documented as safe to repeat.

**Tests.** `TestDocumentedChangeSubmitsNoFileOfAnEarlierOne` in `test/operations` runs each block twice, and failed without the fix. **Cost:** none.
