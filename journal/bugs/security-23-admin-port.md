# security-23: any local user could call the admin port

**Found by** a model reading the code.

**Symptom.** A user with no access to the bundle could copy the ledger with `POST /backup`, read profiles, and confirm an old disk, which can replace final blocks.

**Options.**

| Option | Result |
| --- | --- |
| A Unix socket of mode 0600 | It needs a writable directory that the node and the command both find. A container's bundle is read-only, a verifier has no data directory, and the unit has `PrivateTmp`. A socket's path has at most 107 bytes, which a devnet in a temporary directory can exceed. It would also retire `admin_listen`, `ports.admin` and `--admin-port`. Not built. |
| A token in a header | Another user who takes the port of a stopped node receives the token, and can answer with a false backup. Not built. |
| TLS in which both ends hold the node's cluster key | Chosen. It adds no file and no field, and stored configurations work unchanged. Whoever can read that key can already act as the node. |

The ends compare public keys, not certificate chains: a backup must work with an expired certificate, and another node's key must not.

**Tests.** `TestRestartWhileAProducerIsDown` in `test/devnet` failed without the fix. `TestBothEndsMustHoldTheKeyOfTheNode` covers other keys, a false server and expiry.

**Cost.** A profile needs `curl --cert --key`. `zanzibar backup` must be able to read `node.key`.
