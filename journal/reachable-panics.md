# Panics that a message, a file or a disk error can reach

A model read every `panic` and `Must` call outside the tests, and every index that comes from a message. Two were reachable, and are fixed.

| Place | Reachable by | Result |
| --- | --- | --- |
| `execution.Chain.MoveTo`, "ledger diverged", and the tree's use of an entry's offset | An entry that a retired key signed | Fixed with security-2. A key in use can still reach them: a producer that lies is outside the fault model. |
| The signer of a producer | A key file that was not read again | Fixed with crash-7. |
| `senderkey.invertAll` | A signature whose sum is the point at infinity | Its caller skips that case, and has a test. |
| `hashindex.Add`, `requireReadable`, the encoders | Only a defect | Their callers check first. |
| The ledger's `mmap`, and its limit of accounts | No memory | The node cannot go on. |

No file is mapped into memory, so a read error is an error value and never a signal. A failed write of the entry store ends the node on purpose, because the state of
the disk is then unknown. `FuzzGatewayWithRetiredKeys` covers the path from a gateway's bytes to the state machines, which `FuzzGatewayMessages` lacked for key changes.
