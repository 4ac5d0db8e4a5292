# client-66: the wallet example reported a rejected payment as final

**Found by** a model testing the clients, in 5 of 8 rounds. d2651fa has the same code.

**Cause.** After a void, another payment of the key took the nonce. viem's `waitForTransactionReceipt` returns the receipt of that one, and the example did not compare the hashes. It also exited with an error after a final payment if its read of the balance was refused.

**Fix.** It compares the hashes, and ignores a failure of that read. The wallet API's page tells viem's users to compare them too. The TypeScript package and the Go SDK ask by hash only.

**Test.** `testViemWalletOutcomes` in `test/readers` failed in both cases without the fix. **Cost:** none.
