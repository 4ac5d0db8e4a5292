# ops-14: "Two producers lost for good" did not say to start the brokers

**Found by** a model testing keys and generations.

**Symptom.** After a power loss that also took two producers' disks, an operator who followed the steps before the brokers returned gave up 75 to 118 confirmed payments that the brokers' disks held. The survivor had been about 5 blocks behind.

**Cause.** The procedure said to leave the brokers running, but not to start stopped ones, and named no way to see what `--accept-data-loss` gives up.

**Fix.** Step 1 starts them, and step 3 compares the final heights. The command cannot require the brokers, whose disks may be lost too.

**Test.** `TestTwoProducersLostKeepsWhatTheBrokersHold` in `test/operations` follows the procedure after such a power loss, and requires the preconfirmed payments of five missed blocks at their positions.

**Cost.** None.
