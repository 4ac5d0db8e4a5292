# ops-56: a full stop for a configuration that the new program refused

**Found by** a model upgrading a deployment of 872b478, with systemd and sshd. It is fixed.

**Cause.** `check-upgrade` decoded only the files from which it took a URL, and validated none. `restart_nodes` had the same gap. `wait_until_ready` printed nothing for 600 s.

**Fix.** Staging a program now runs `zanzibar check-configuration` with it, on the node's machine and as its user, on the new `node.toml` and token keys beside the installed bundle.
So it also finds a missing file, an expired certificate, and a listen address that the machine lacks. All nodes are checked before the first one stops. A wait prints its reason every 15 s.

**Rejected.** A check on the workstation, which lacks the files that only a machine has, such as those of `rpc_tls`.
Going back needs the check too, with a program that lacks the command. Every release loads the configuration before it refuses another role's command, so the functions use that.

**Tests.** `TestNoNodeStopsBeforeEveryConfigurationIsChecked` and `TestEarlierProgramChecksTheConfigurationToo`.
