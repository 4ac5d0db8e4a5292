# promise-26: brokers kept a lost key change if another change followed it

**Found by** a model testing the fix of promise-20. Both cases begin with a chain that has lost a rotation of producer 1 with two disks.

1. Producer 0 was rotated before the height of the lost change. All brokers kept the lost change, and still trusted the retired key of producer 0. Two of three turns had no preconfirmation.
2. A broker was down until producer 1 had been rotated again. It kept the lost change, and stayed impaired.

**Cause.** In case 1, only producer 2 attested with a key that the broker held as the newest. In case 2, a peer with a conflicting list was no confirmation of the broker's keys.

**Fix.** That of [promise-23](promise-23-two-lost-key-changes.md) gives case 1 its attestations. In case 2, peers that report the announced list count as a confirmation. A broker also takes a
later list from peers that are a majority without it, so that one misled broker misleads no other.

The same mechanism had three more faults, now fixed:

- A broker dropped a list only near the height of its first lost change, although another change had its place, or a later lost change had a lower height.
- A gateway could replay the attestations of an earlier generation at a greater block, and so undo a change of the new one.
- A producer kept a lost change from an announcement until it led, and took it again from a replay.

**Tests.** `linkauth/lost_change_test.go`, and `TestRestartedBrokerKeepsTheGenerationOfItsChanges`.

**Cost.** That of promise-23.
