# api-45: a claim that should be ignored invalidated a token

**Found by** a model testing the libraries that users have. **Fixed.**

**Symptom.** A token with a name cut inside an emoji, or with a repeated claim, got HTTP 401.

**Cause.** The JSON decoder refuses invalid Unicode and repeated names anywhere, also in members that it skips.

**Fix.** It allows both, in the claims and in the header. A member that the node uses still must not be repeated, and the error says so.

**Found beside it,** by a model comparing the code with specifications: the header `crit` was ignored, which RFC 7515 forbids, and a JSON Web Key beside a PEM key in `token_keys_file` was skipped as a comment. Both are now refused, with the reason.

**Tests.** `TestOnlyUsedClaimsAndHeadersMustBeUniqueAndValidText`, `TestKeyFileWithAJSONWebKeyIsRefused`. Both failed first. **Cost:** none.
