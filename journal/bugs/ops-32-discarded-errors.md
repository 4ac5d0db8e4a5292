# ops-32: a failed renewal of a certificate was silent

**Found by** a model operating a cluster with `rpc_tls`.

**Cause.** A handshake reloaded the files and discarded the error, so the node served the old certificate until it expired. No metric had that date.

**Fix.** A task reloads the files every 5 s, logs a failure and sets `zanzibar_tls_files_invalid`. The certificate has an expiry metric, and both have an alert.

A search of every discarded result in the nodes, the SDK and the commands found three more that matter:

| Error | Harm | Now |
| --- | --- | --- |
| Reloading `cluster_tls` | A damaged `ca.crt` silently left a revoked key valid. | The same log line, metric and alert. |
| Removing a vote note that could not be written | The old note could later prove a disk that lacks votes. | The producer stops before it votes. |
| Reading the container's memory limit | It counted as no limit, so a small container could get the 2 GiB heap region. | No region, and a warning. |

The others are retried and reported elsewhere, or come from writes to a closed connection or to a hash.

**Tests.** `TestProducerStopsIfItCanNeitherUpdateNorRemoveItsVoteNote` failed without its fix. `TestFailedRenewalIsReportedAndKeepsTheCertificate` and `TestUnreadableContainerLimitGivesNoRegion` use what the fixes add.
