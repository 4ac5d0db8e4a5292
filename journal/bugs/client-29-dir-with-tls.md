# client-29: commands with --dir cannot reach a node that has rpc_tls

**Found by** a model reading the code, as a lead.

**Cause.** URLs were built from the topology alone, always with `http://`.

**Fix.** The scheme follows the `rpc_tls` table of the node's `node.toml` in the cluster directory.

**Test.** `TestNodeWithRPCTLSHasAnHTTPSURL`. **Cost:** none.
