# ops-28: the upgrade step that revokes a removed gateway ran with the old program

**Found by** a model that followed the upgrade from d2651fa.

**Cause.** The procedure put the changelog's steps before the replacement of the program. The old one answered that there is no such gateway, and revoked nothing.

**Fix.** The steps follow the replacement, where the finder's control run revoked the key. Only documents changed, so there is no test. **Cost:** none.
