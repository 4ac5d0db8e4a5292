# client-104: byte order marks, a numeric nonce key and the longest expiry

**Found by** a model testing files as Windows saves them.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Token, key, PEM, genesis and secret files with a byte order mark were refused with misleading messages. | Only TOML and CSV were decoded. | Package `textfile` decodes these too, and proofs, `changes.json`, the list of nodes and the recovery plan. |
| A `nonceKey` that is a JavaScript number always signed nonce 0. | The next nonce was read only for a `bigint`. | It is converted first. |
| `send --expires 5m` was refused in one of six runs. | The open block's timestamp is behind the clock, so the expiry was over 300 s ahead. | `SendEnvelope` repeats `not yet valid` for up to 15 s if the envelope is valid by its own clock. |

165 rewritten forms of eight kinds of file gave the same result or an error, except that a memo keeps its Unicode form. A PEM file with bare carriage returns is still refused.

**Tests.** `TestFilesWithAByteOrderMarkAreRead`, `TestPlanWithAByteOrderMarkIsApplied`, `TestLongestValidityWaitsForTheTimestampOfTheChain`, and "a nonceKey that is a number gets its next nonce".

**Cost.** None.
