# loss-23: two disks that are known to be old vote unattended

**Found by** a model testing the fix of loss-10. Two data directories were rolled back without a reboot. Each producer logged that its disk lacked a vote, took the other's answer as healthy, and a final payment's nonce was spent again.

**Cause.** A disk that was behind its vote note only needed both answers. Those prove nothing if the other holder is old or empty too.

**Fix.** Such a disk gets the recovery flag. One still recovers unattended from two healthy peers, and two need `--accept-data-loss`. Two details keep intact disks unflagged: the first note after a recovery claims no durable vote, and a note counts only for the path of the data directory that wrote it.

**Test.** `TestTwoDisksThatAreKnownToBeOldNeedAnOperator`.

**Cost.** Putting old copies of two or three data directories back in place now stops finality until an operator acts. After a reboot there is no note, and two old disks remain outside the fault model.
