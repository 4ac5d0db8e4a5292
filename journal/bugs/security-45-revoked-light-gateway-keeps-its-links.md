# security-45: a revocation left the links between light gateways and replicas open

**Found by** a model comparing the runbook, by which each node closes a revoked key's links within a second, with the page on light gateways. It is fixed.

**Cause.** These connections belong to the API's server and not to the mesh, so only their handshakes checked the revocations. A light gateway also kept taking answers from a revoked replica.

**Fix.** Both ends register each connection with the credentials, and the mesh's check closes it. The references are weak, because a connection passes through the HTTP server and the WebSocket code, which report no close.

**Test.** `TestRevocationClosesTheLinksBetweenALightGatewayAndItsReplicas`.

**Cost.** While any key is revoked, a gateway checks each such connection once a second.
