# loss-52: a second recovery required a change that the first had given up

**Found by** a model testing `zanzibar recover`, on real processes. It was never released.

**Symptom.** A recovery gives up a key change. One broker that holds it stays down until the next recovery. That plan refused with "the recovered chain ends after block 12",
and advised `--accept-loss-after 12`, although the survivor and four brokers held the final chain up to about block 40.

**Cause.** The plan extends the published list by the longest list of any trusted source, because a change may be final and not yet published. It did not ask which generation that list belongs to.
Under the lost key, the later entries did not connect, so the error named a gap.

**Fix.** A list counts only if its source has stored a vote or an entry of the newest generation. A trusted gateway keeps lost changes on purpose, so its list counts only on a chain without a recovery.
A refusal now names the change list whenever that excludes a trusted entry, as it does if the operator gives an outdated list.

**Tests.** `TestChangeThatAnEarlierRecoveryGaveUpIsNotRequired`, `TestListWithAnUnrecordedKeyChangeIsNamedAsTheCause`, `TestSecondRecoveryIgnoresTheKeyChangeThatTheFirstGaveUp`.
