# promise-26: brokers keep a lost key change if another change follows it (open)

**Found by** a model testing the fix of promise-20. Both cases begin with a chain that has lost a rotation of producer 1 with two disks.

1. Producer 0 is rotated before the height of the lost change. All brokers keep the lost change, and still trust the retired key of producer 0. Two of three turns have no preconfirmation, and every node is ready.
2. A broker is down until producer 1 has been rotated again. It keeps the lost change, and stays impaired.

**Cause.** In case 1, `dropLostChanges` checks the attestations with the newest keys of the broker's own list, and only producer 2 signs with one of them.
In case 2, an announcement needs confirmed keys, and neither a peer's conflicting list nor a gateway's different digest confirms them.

**Not fixed.** No fix was tried, for lack of time. Both proposals widen what a broker believes, so they need a review against retired keys:
accept an attestation by a key that the announced list introduces with the approvals of two of the broker's newest keys; and drop a change without a confirmation if a majority of the brokers report the announced list.

**Workaround.** Stop the affected brokers, delete `config-changes.json` on all of them, and then start them.

**Tests.** `TestBrokerDropsALostChangeAfterAnotherProducerIsRotated` and `TestReturningBrokerDropsALostChangeThatItsPeersHaveReplaced`, both expected failures.
