# promise-23: brokers kept lost key changes of two producers

**Found by** the model that fixed [promise-20](promise-20-brokers-keep-a-lost-key-change.md), from the code.

**Symptom.** After "Two producers lost for good", the turns of two producers had no preconfirmations from the height of the lost changes on. Blocks and finality went on.

**Cause.** A broker drops a change on two attestations with the newest keys that it knows, and a producer attested only with the key that the chain gave it.
Lists also had no order across a loss of disks, which is the rest of [promise-26](promise-26-brokers-keep-lost-change.md).

**Fix.** A producer signs its attestation with the other keys in its key file too, up to 8, and the attestation names the chain's generation. A broker orders lists by the generation
and the block for which two of its newest keys have attested them (`linkauth/lost_change.go`), and stores the generation.

**Wrong guess.** A later generation alone proves nothing. The thief of two retired keys and one current key can sign any generation, and would undo the retirement
(`TestTwoRetiredKeysAndACurrentOneUndoNoChangeWithALaterGeneration`). Only possession of the lost keys tells the producers from that thief.
So if the private keys of two producers were lost with the disks, the operator must delete the brokers' lists, as the procedure says.

**Tests.** `TestBrokerDropsLostKeyChangesOfTwoProducers`, and `TestBrokersDropTheKeyChangesOfTwoLostProducers` on real processes.

**Cost.** Attestations and brokers' reports have new fields, and a broker has one more file. A producer reads its key file twice a second, and makes up to 8 more signatures per block.
