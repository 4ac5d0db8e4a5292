# security-6: `verify` passed a file that showed a false hash

**Found by:** A model testing the clients.

**Cause.** `encoding/json` ignores the case of keys and takes the last of repeated ones, while gjson takes the first. A reader saw one value, and another was verified.

**Fix.** `strictjson.Unmarshal`, on the JSON v2 library, decodes proofs, the JSON-RPC response around them, and files of configuration changes. It refuses unknown, repeated and differently cased keys at any depth.

**Test.** `TestProofFileThatShowsAnotherClaimIsRefused`, `TestFileThatShowsAnotherValueIsRefused`.

**Cost.** The program links one more module. A saved response may have only `jsonrpc`, `id` and `result`.
