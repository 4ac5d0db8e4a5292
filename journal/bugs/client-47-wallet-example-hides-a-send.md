# client-47: the wallet example reported "not taken" for a payment that executed

**Found by** a model testing the examples. d2651fa has it too. It is [client-5](client-5-refusal-after-open-attempt.md) in the viem example.

**Symptom.** The first gateway forwarded the payment and gave -32002. The example threw the second gateway's -32005, and wallets that tried again paid twice.

**Cause.** viem's `fallback` throws only the last error, and `sendTransactionSync` drops the signed bytes. Each node's answer was right. The TypeScript package sends no payments.

**Fix.** The example signs once, and repeats those bytes for 60 s. Its error then says that the outcome is unknown, and holds the bytes. The list of errors explains why.

**Test.** `TestCommandsAndExamples/viem_wallet` in `test/readers` now runs behind a proxy with those answers, and failed without the fix.

**Cost.** A payment that a node refuses after the gas estimate is reported after 60 s.

A first version kept the last refusal as the `cause` of that error, where the finder's script still saw -32005.
