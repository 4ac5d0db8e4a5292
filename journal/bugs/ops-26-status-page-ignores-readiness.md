# ops-26: the status page was green while every gateway failed `/readyz`

**Found by** a model that restored a chain from before a key change.

**Cause.** The page derived each state from the report's details, which lack a retired key, and ignored the report's readiness.

**Fix.** A node that fails `/readyz` is never healthy, whatever the reason. The headline is critical if no gateway is ready.

**Test.** `TestNodeThatIsNotReadyIsNotHealthy` in `internal/node/statuspage` failed without the fix, and the finder's script passes. **Cost:** none.
