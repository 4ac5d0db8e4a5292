# client-103: the PostgreSQL export failed in ordinary setups

**Found by** models testing a warehouse with replication, two hosts and a prepared schema.

| Symptom | Cause | Fix |
| --- | --- | --- |
| No rewind under a publication `FOR ALL TABLES` | `snapshot_balances` has no primary key, so its rows could not be deleted | A rewind first sets `REPLICA IDENTITY FULL`, which also serves existing databases. |
| The second host was never tried | One deadline of 10 s covered all hosts | The timeout applies to each. A read-only host is skipped too. |
| An administrator's schema was refused | `CREATE SCHEMA IF NOT EXISTS` checks the right first | The schema is created only if it is missing. |
| SQLSTATE XX000 ended the export (a lead) | Its class counted as permanent | It is retried. Corruption, XX001 and XX002, still ends it. |

**Tests.** `internal/tools/export/postgres/recovery_test.go`. The read-only host has none.

**Cost.** The first rewind waits for running queries of the balances.
