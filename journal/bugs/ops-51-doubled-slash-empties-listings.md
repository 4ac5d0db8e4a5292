# ops-51: a doubled slash in `history_url` made every listing empty

**Found by** a model testing S3 as it really behaves. Uploads worked, and `restore --history` found no chain.

**Cause.** Object names were cleaned, but the prefix that was cut from a listed name was not. `.` and `..` did the same.

**Fix.** The prefix is cleaned once. The names of existing objects are unchanged.

**Test.** `TestS3Faults`.
