# ops-21: changing a producer's host left the verifiers on the old one

**Found by** a model reading the operator's procedures, as a lead, and confirmed on real processes.

**Symptom.** After the documented steps, a verifier had links to two producers, and to the moved one only after its own restart.

**Cause.** Verifiers dial the producers and read `node.toml` at their start. The procedure restarted only the gateways and the nodes of the moved role.

**Fix.** It restarts the verifiers with the gateways.

**Test.** `TestHostChangeRestartsGatewaysAndVerifiers` runs the documented command with a stub of `restart_nodes`. It failed without the fix.

**Cost.** One more restart for each verifier.
