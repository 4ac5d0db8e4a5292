# loss-60: `history_url` in the topology had no effect, so a retention deleted the history

**Found by** a model that followed the manual on a running chain.

**How it showed.** The manual said to set `history_url` "in the topology" and to restart, and then to add a retention. Every producer was ready, the storage metrics read 0, and the old blocks were gone for good.

**Cause.** Only `init` turned the topology into bundles. The same held for every other field: `trusted_proxies`, `read_access`, `allowed_origins`, hosts, ports, `service`, the genesis parameters and `leader_priority`, and nodes added or removed by hand.

**Fix.** `topology.synced.toml` keeps the last version that the bundles agreed with. `zanzibar init sync` compares the two. It copies an edit of the four fields that the nodes share into their `node.toml`, and refuses any other edit that the bundles lack, before it writes anything. `restart_nodes`, `upgrade_nodes` and `install_node` run it first. A node that runs inside the cluster directory copies the four fields at its start. [security-48](security-48-topology-edit-misses-bundles.md) has the rule for a directory of an earlier release.

**Rejected.** A comparison of the topology with the bundles alone would refuse every operator who has set a field in `node.toml`, which the manual also offers. A sentence in the manual would leave the same trap for the other fields.

**Tests.** `TestEditsOfTheTopologyReachTheBundles`, `TestEditOfTheTopologyWithoutAnEffectIsRefused` and the others of `provision/sync_test.go`; `TestNoNodeIsChangedWhileAnEditOfTheTopologyHasNoEffect`.

**Limit.** An edit of the file that was given to `init`, and not of the copy in the cluster directory, is not seen.
