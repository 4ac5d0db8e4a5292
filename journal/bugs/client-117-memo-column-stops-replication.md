# client-117: the PostgreSQL exporter stopped the logical replication of its database

**Found by** a model testing the fixes of the clients and exports.

**Symptom.** After an upgrade of the exporter, a subscriber got no more rows: `missing replicated column: "memos_checked_through"`.

**Cause.** The fix of [api-40](api-40-signature-recorded-as-memo.md) added that column to a published table, and PostgreSQL does not replicate `ALTER TABLE`.

**Fix.** The progress is in the unlogged table `memo_progress`, which no publication includes. The check skips blocks of protocol version 3. The exporter's only other `ALTER TABLE` sets a replica identity, and changes no column.

**Rejected.** A subscriber would lack a logged table too. A `COMMENT` would write to the catalog with each block.

**Test.** `TestExport/released_memos` requires that `schema.sql` has each published column, and empties the table as a crash does.

**Cost.** A crash or a failover of the database repeats the check of the version 2 blocks that have a memo, before the export continues.
