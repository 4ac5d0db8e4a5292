package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
)

// transfersPerBalance spaces the snapshots by their size. They then add a fixed share to the storage, and the cost of
// get_balances depends on the number of wallets, but not on the age of the chain.
const transfersPerBalance = 4

// dueSnapshotQuery selects the first block that is far enough from the newest snapshot.
const dueSnapshotQuery = `
	WITH newest AS (SELECT * FROM zanzibar.snapshots ORDER BY block_number DESC LIMIT 1)
	SELECT min(number) FROM (
		SELECT number, sum(greatest(transfer_count, payment_count, 1)) OVER (ORDER BY number) AS distance
		FROM zanzibar.blocks WHERE number > (SELECT block_number FROM newest)
	) later WHERE distance >= greatest($1::bigint, $2::bigint * (SELECT balance_count FROM newest))`

// keepSnapshots writes snapshots on a connection of its own until ctx ends. They only speed up queries, so a failure
// does not stop the export.
func (e *exporter) keepSnapshots(ctx context.Context) {
	for {
		if err := e.writeDueSnapshots(ctx); err != nil && ctx.Err() == nil {
			e.Logger.Warn("cannot write a snapshot of the balances", "reason", err)
		}
		if ctxtime.Sleep(ctx, e.layout.snapshotInterval) != nil {
			return
		}
	}
}

func (e *exporter) writeDueSnapshots(ctx context.Context) error {
	connection, err := e.openConnection(ctx)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	for {
		var block *int64
		err := connection.QueryRow(ctx, dueSnapshotQuery, e.layout.minSnapshotDistance, transfersPerBalance).
			Scan(&block)
		if err != nil || block == nil {
			return err
		}
		if err := writeSnapshot(ctx, connection, *block); err != nil {
			return err
		}
		e.Logger.Info("wrote a snapshot of the balances", "block", *block)
	}
}

// writeSnapshot fails if a concurrent rewind removes block, through the foreign key and the isolation level.
func writeSnapshot(ctx context.Context, connection *pgx.Conn, block int64) error {
	options := pgx.TxOptions{IsoLevel: pgx.RepeatableRead}
	return pgx.BeginTxFunc(ctx, connection, options, func(transaction pgx.Tx) error {
		result, err := transaction.Exec(ctx,
			"INSERT INTO zanzibar.snapshot_balances SELECT $1, * FROM zanzibar.get_balances($1)", block)
		if err != nil {
			return err
		}
		_, err = transaction.Exec(ctx, "INSERT INTO zanzibar.snapshots VALUES ($1, $2)", block, result.RowsAffected())
		return err
	})
}
