# client-80: a login service that hung stopped the Go SDK's payments

**Found by** a model that tested access control. No release had it.

**Symptom.** The manual says that sends and statuses continue while the token source fails. They did only if it failed quickly. A source that took longer than `AttemptTimeout` never gave a token at all.

**Cause.** The source ran inside a request, with that request's timeout. When it returned, the request had no time left.

**Fix.** A renewal runs on its own goroutine, for at most 30 s. A request with a valid token does not wait for it, and a send or a status waits at most 250 ms from its start.

**Tests.** `TestSendPassesALoginServiceThatHangs`, `TestLoginServiceMayTakeLongerThanAnAttempt`.
