# ops-53: uploads had no checksum, which a bucket with Object Lock requires

**Found by** a model, with a proxy that applies that rule.

**Cause.** The contents have checksums of their own, so the request's was left out. A damaged replacement could also overwrite a verified block.

**Fix.** Each upload and each part has `Content-MD5`.

**Test.** `TestS3Faults`.

**Cost.** One MD5 of each uploaded byte, off the seal path.
