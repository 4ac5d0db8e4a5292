# ops-23: the upgrade stops a cluster whose TLS keys are ECDSA or RSA

**Found by** a model testing the fix of [security-13](security-13-two-faulty-gateways.md), which caused it. No release had it.

**Symptom.** Certificates that another tool has issued work on d2651fa, whose documents name no key type. After the upgrade every producer and broker exits with `expected Ed25519`.

**Cause.** Statements were signed only with Ed25519, so the node refused any other key.

**Fix.** A statement is signed and verified by the type of the key (`transport/signature.go`).

**Test.** `TestProducerSignsStatementsWithAnECDSAOrRSAKey`, which fails without the fix.

**Cost.** A leader with an RSA key of 2,048 bits spends 1.0 ms on each signed heartbeat, against 0.02 ms with Ed25519. Its throughput was not measured.
