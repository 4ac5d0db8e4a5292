# ops-55: full disks refused every payment, and every status said healthy

**Found by** a model filling the producers' disks of a deployment. It is fixed.

**Cause.** A producer votes into preallocated files, so empty blocks go on with a full disk. From an archive lag of 30 blocks it refuses payments, but only its admission knew that.
The runbook's retention needed `restart_nodes`, which wrote a second copy of the program and of `node.toml`.

**Fix.** The producer's status has the reason of its admission. Its tile is `refusing`, and the headline is critical if it leads.
Each gateway and producer asks the leader for that reason once a second, and fails `/readyz/preconfirming` after two answers with one.
An unchanged program is linked instead of copied, the check of a configuration runs in `/dev/shm`, and a file that has no room for a copy is overwritten within its blocks. Keys never are.

**The first fix was not enough.** It passed with idle producers and a filler file. When payments filled the disks, the entry stores failed too, and two more faults showed:

- Without a quorum, `restart_nodes` refused every producer. It now restarts those that report that they cannot write, together, since none is ready before a quorum has space.
- The retention then deleted nothing. A block is deleted only once its index is on disk, and the whole index was still in memory. So the functions keep a `reserve` file, and delete it when they install a retention on a full disk.
  Deleting a block before its index is durable would risk the index, and other writers could take that space first.

With 900 MiB disks filled by 3 KB memos, under systemd and sshd, `retention_blocks = 10` and `restart_nodes` then brought payments back. A producer that was not deployed with the functions has no reserve.

**Rejected.** Failing a producer's `/readyz`: it still votes, and `restart_nodes` would then refuse the remedy for lack of a ready majority.
A gateway's own refusals as evidence: it has none without traffic, which a balancer takes away from a failing gateway. A flag in the leader's proofs would need a new message version.

**Tests.** `TestNoStatusIsHealthyWhileFullDisksRefuseEveryPayment`, `TestRestartInstallsAConfigurationOnAFullDisk`,
`TestProducersThatFullDisksKeepFromVotingAreRestartedTogether` and `TestReserveIsReleasedOnlyForARetentionOnAFullDisk`.

**Cost.** One small HTTP request a second from each gateway and producer to the leader's metrics port, and 512 MiB of each producer's disk.
