# security-32: the refusal of a `history_url` repeated its secret

**Found by** a model reading the code. It was never released.

**Symptom.** A secret key with a slash, as in `s3://KEY:SE/CRET@BUCKET`, appeared in part as an "invalid port". A signed `https://` URL appeared whole. Credentials in `endpoint` were accepted and ignored.

**Fix.** No error repeats the URL, and an endpoint with a user name is refused.

**Test.** `TestBadURLIsRefused`.

The source of `minio-go` 7.4.1 names a metadata address only in its IAM provider, which the bucket does not create.
