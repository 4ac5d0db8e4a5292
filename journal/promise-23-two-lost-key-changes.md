# promise-23: brokers keep lost key changes of two producers

**Found by** the model that fixed [promise-20](promise-20-brokers-keep-a-lost-key-change.md), from the code. It is open.

**Symptom.** After "Two producers lost for good", the turns of two producers have no preconfirmations from the height of the lost changes on. Blocks and finality go on.

**Cause.** A broker drops a change on two attestations with the newest keys that it knows, and only one producer still signs with such a key.

**Why it is not fixed.** The broker sees two retired keys and one current key deny a change. A thief of the two retired keys and of one current key can send the same message, and would undo the retirement.
So the broker must not accept it. Producers could attest with the lost keys too, if their key files still hold them. That needs several attestations per producer in the messages, and was not built.

**Wrong guess.** The brokers need not be wiped. Once one of the lost keys is recorded again and signs, two attestations count (`TestBrokerDropsLostKeyChangesOnceOneOfTheKeysSignsAgain`).

**Test.** `TestBrokerDropsLostKeyChangesOfTwoProducers` in `internal/protocol/linkauth` is expected to fail.
