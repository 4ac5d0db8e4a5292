# ops-35: set-access lost a bundle's fields, or stopped halfway

**Found by** a model that edited `node.toml` as operators do. No release had it.

**Symptoms.** The documented key rotation silently replaced a bundle's own `allowed_origins` and `token_keys_file`. A quoted key, or a `]` in a comment, made the command fail on valid TOML.
After any failure the earlier bundles were already changed: producer-0 was public while the topology said private, and the next restart would have opened it.

**Cause.** A regular expression found the fields, and each file was written before the next was read.

**Fix.** The TOML parser finds them, and all files are checked before any is written. A bundle keeps its own values, which the command prints. Refusing them instead would block key rotation for gateways that serve different sites.

**Tests.** `TestSetAccessEditsAnyValidTOML`, `TestFailedSetAccessChangesNoBundle`, `TestKeyRotationKeepsTheFieldsOfABundle`.
