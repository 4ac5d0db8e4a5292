# loss-50: an earlier release opened data that it could not decode

**Found by** a model that compared every stored format with 872b478. No release had the bug.

**Symptom.** Protocol version 2 added entry format 3 and the members in certificates, and a broker's state gained the fence. But `identity.json` kept version 2 on a producer and 1 elsewhere, and the backup kept version 3.
So 872b478 accepted both. It treats a block, a slot or a snapshot that it cannot decode as corrupt.

**Cause.** Each new format names itself, which looked sufficient. That helps only a reader that knows the format. And only a producer ever raised its directory's version.

**Fix.** Every role has directory version 3, and `OpenDataDirectory` raises it, so no role can omit that. So does the fence of a stopped broker. A backup has version 4, and a history file of `bench` version 3.
Block records, slots, checked files and segments have version 2, and a snapshot of a block of protocol version 2 has version 3. Those also stop 872b478 on a producer or a broker whose `identity.json` was deleted.

| When to raise the directory's version | Verdict |
| --- | --- |
| At the activation | Rejected for this release: the states of a producer and of a broker change at the first start. A release that permits going back must wait for it. |
| **At the first start** | Chosen. A command that refuses still changes nothing. |

**Tests.** `checkVersionsAreRaised` in `test/compatibility`, and `TestDirectoryOfAnUpgradedNodeHasAVersionThatEarlierReleasesRefuse`.
