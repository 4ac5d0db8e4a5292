# security-24: three unsafe defaults of a deployment

**Found by** a model reading the code and the manual.

| Default | Fix | Option not taken |
| --- | --- | --- |
| Without `chain_id` a chain had the devnet's ID, and the example had 7701, so payments could be replayed between chains. | `init` draws a random ID, and refuses 1234. The example has none, so a trial from the same file gets another ID. | Requiring the field invites copying a number. An explicit 7701 only warns, because scripts that follow the released manual use it. |
| `bench --funding-key-file` paid wallets whose keys are public. | The wallets' keys are derived from the funding key. | Refusing chains that are not marked as trials would need a genesis field, and would stop load tests of a deployment and of other Ethereum nodes. |
| A producer served its API without TLS on all interfaces. | `init` binds it to loopback unless the producer has a `listen_host`. Commands with `--dir` leave out such a port. `devnet bundles` keeps it open for `bench --producer`. | Changing the meaning of a stored `rpc_listen` would cut off clients silently, so existing bundles have an upgrade step. |

**Tests.** `TestDeploymentsShareNoChainIDByDefault`, `TestOnlyATestDeploymentTakesTheChainIDOfTheDevnet`, `TestProducerServesItsAPIOnLoopbackByDefault`, `TestAPIOnTheLoopbackOfAnotherMachineHasNoURL` and `TestFundingKeyPaysNoWalletWhoseKeyIsPublic` failed without the fixes.
