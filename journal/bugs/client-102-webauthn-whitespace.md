# client-102: whitespace after WebAuthn client data made a block unreadable for viem

**Found by** a model comparing the ledger with an independent implementation.

**Symptom.** After one payment whose `clientDataJSON` ended with a space, viem with the envelope formatters threw for that transaction and for its whole block.

**Cause.** JSON may end with whitespace, so the chain accepts it. viem searches backwards from a closing brace for the start of the client data.

**Fix.** `webauthnData` ends with the brace, and the whitespace is in `webauthnDataSuffix`. A refusal would have left the existing blocks unreadable.

**Other fields.** The test also sends the greatest fees, gas, validity window, nonce key and nonce, the zero address, empty access lists, leading whitespace, invalid UTF-8, and braces in strings and in the authenticator data. viem, ethers and cast read all of them. A fee above 128 bits was a wrong guess: cast reads it.

**Test.** `TestPayersChoicesMisleadNoClient/blocks_stay_readable`.
