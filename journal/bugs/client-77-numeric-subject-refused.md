# client-77: a token with a numeric "sub" was refused

**Found by** a model that tested access control. No release had it.

**Symptom.** Login services often put a numeric user ID in `sub` or `jti`. Such a token got status 401, though the manual says that other claims are ignored. The SDK could not read its expiry either.

**Cause.** The claims embedded the library's registered claims, whose fields are strings.

**Fix.** Only the five claims that a node uses are decoded.

**Tests.** `TestClaims`, `TestExpiryIsReadBesideOtherClaims`.
