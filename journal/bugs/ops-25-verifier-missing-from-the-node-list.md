# ops-25: an added verifier was missing from `nodes.txt`

**Found by** a model that read the fix of ops-21. It was not run on a cluster.

**Cause.** A host change restarts the verifiers in that file, and the steps that add one did not list it there, as those for a gateway do.

**Fix.** The steps that add and remove a verifier update the file. **Test:** none, as only the procedure changed. **Cost:** none.
