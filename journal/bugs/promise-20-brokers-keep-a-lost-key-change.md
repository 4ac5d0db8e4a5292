# promise-20: brokers kept a key change that the chain had lost

**Found by** a model testing the operator's tools. After "Two producers lost for good", one producer's turns had no preconfirmations from the height of the lost change on.

**Cause.** A broker's list could only grow. The change had been final, so a proof of finality does not help.

**Fix.** Gateways announce the list even if it is empty, as long as a broker holds changes, and an attestation also says that no other key change is final up to its block. A broker drops a change once two
producers attest a list without it at a block after the last that could record it. An older attestation is therefore harmless. The signatures must have the newest keys that
the broker knows, or two retired keys could undo their retirement. The broker then refuses the lost change from its peers too.

**Tests.** `TestBrokerDropsAChangeThatTheChainHasLost`, `TestBrokersDropAKeyChangeThatTheChainLacks`.

**Cost.** If the lost changes replace the keys of two producers, no two attestations counted, which was [promise-23](promise-23-two-lost-key-changes.md).
