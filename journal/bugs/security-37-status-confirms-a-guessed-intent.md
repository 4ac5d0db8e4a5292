# security-37: a status confirmed a guessed intent ID

**Found by** a model testing private chains. **Fixed,** with two limits below.

**Symptom.** Without a token, the status of the right one among 500 guessed intent IDs was `unknown` like the others. But on a WebSocket it came first, and once its block was pruned it gave -32001.

**Cause.** The API looked the key up like an operator, and replaced the result afterwards. By then the lookup had skipped its barrier, and an error was not replaced at all. Reading the code showed two more ways: a displaced envelope had the status `accepted` without a payment to check, and the filter of old payments sent only the right guess to a producer.

**Fix.** A request carries an `IntentScope`, and each source treats an intent ID outside it as absent: the view, its cache, the filter and the producers. The lookup then takes the steps of any absent hash. The pruned index could not tell an intent ID from a hash, so each intent ID now has a marker item with a 24-bit tag of its sender. The scope travels in an HTTP header, and the marker is a key that df36867a never looks up, so both releases work together.

**Rejected.** `unknown` for every pruned match would tell a payer that a final payment never happened. -32001 for every absent hash would end all negative answers. A key space of their own for intent IDs would leave df36867a unable to find them after a rollback.

**Limits.** A block that df36867a has indexed and that is pruned has no markers, and nothing is left from which to compute them. And where a gateway's filter does not cover the history, a producer takes one more read for the right guess.

**Tests.** `TestHiddenIntentIDHasTheLocalStatusOfAnAbsentHash`, `TestIntentIDIsAbsentOutsideTheScope`, `TestIntentIDOutsideTheScopeIsAbsent`. Each fails if its source ignores the scope.

**Cost.** One more index item for each envelope. On a private node, a third key in the filter for each envelope, and a probe of the filter for each address of a token.
