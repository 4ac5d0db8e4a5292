# ops-60: steps of the manual failed as typed

**Found by** a model following the manual on machines with systemd and sshd. It is fixed.

| Step | Cause | Fix |
| --- | --- | --- |
| The first light gateway never became ready. | The replicas open their cluster ports only at a restart, which the steps put last. | Its own steps, with that restart first. `add-gateway` says so too. |
| `add-gateway` on a topology with sites | The step had no `--site`, and the error was about a field. | The step and the error name the flag. |
| Changing a gateway's host | Step 2 restarted the gateway on a machine that had no bundle yet. | A gateway or verifier is installed first. |
| `$USD` of `asset create` | The command prints several lines, and the example set no variable. | The example and the help select the line. The output is unchanged, because scripts may read it. |
| `sudo -u zanzibar zanzibar` | A `secure_path` may lack `/usr/local/bin`. | The manual and the recovery's functions use the full path. |
| An upgrade while a gateway's machine is off | It needed every machine, and blamed the program. | It skips a gateway or verifier whose SSH and metrics ports are both silent, and fails at the end with that name. |

Of 20 contradictions between pages, one was a fault of the program: [security-45](security-45-revoked-light-gateway-keeps-its-links.md). The others are corrected in the text, or went with their bugs.

**Tests.** `TestUpgradeSkipsOnlyAGatewayWhoseMachineIsOff` and `TestDocumentedAssetCommands`. The steps for gateways and the backup ran by script with systemd and sshd, and have no test in the repository.
