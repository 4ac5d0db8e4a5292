# ops-52: one 503 ended an audit or a restore, and restarted a whole upload

**Found by** a model testing S3 as it really behaves.

**Cause.** The client made one attempt, on the ground that its callers repeat. The commands did not, and a producer repeated all parts.

**Fix.** Each request has 8 attempts, and a broken download resumes if the object's version is unchanged. The race detector then showed that the library rewinds a body which `net/http` still reads after an early answer, so a transport ends those reads.

The same review gave four more. A refusal of a request without credentials says why there were none. Uploads that a crash has left are deleted after a day. Calls on a `file://` mount end with their timeout. Files there are open to those who may write the root, because the producers' user IDs may differ.

**Tests.** `objectstore/faults_test.go`.

**Cost.** A request to a storage that is down fails after up to 5.4 s instead of at once. A lookup still ends after 1.5 s.
