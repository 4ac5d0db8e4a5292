# ops-8: two failures of deploy/functions.sh

**Found by** a model testing the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An interrupted `install_program` installed a truncated program, which failed at the node's next start. `install_file` could do the same to a key. | When the connection ends, the remote `cat` reads the end of its input and exits 0. | The remote command compares `cksum` with the workstation's. The program must also run, and is then renamed into place. |
| With IPv6 hosts, every wait failed. | The URLs had no brackets. | One function builds all URLs. |

**Tests.** `TestInterruptedCopyInstallsNothing` and `TestURLsOfIPv6HostsHaveBrackets` in `test/operations`, with stubs for ssh and curl.

**Cost.** None.
