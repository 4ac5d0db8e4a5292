package postgres

import (
	"context"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/jackc/pgx/v5"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/tools/export/finalchain"
)

// An exporter of the release df36867a stored the bytes that protocol version 2 records in place of some memos. The
// table memo_progress has the block up to which no row has them. That release ignores the table, so the rows that it
// adds after a rollback are checked too. The table is unlogged, so that no publication has it: a subscriber stops at a
// table or a column that it lacks. A crash of the database empties it, which only repeats the check.

// memoPageBlockCount is the number of blocks between two saves of the progress.
const memoPageBlockCount = 256

// mayHaveWrongMemos reports whether the chain can have a block of protocol version 2.
func (e *exporter) mayHaveWrongMemos() bool {
	return e.Source.GetGenesis().ProtocolVersion < chain.ProtocolVersion3
}

// loadMemoProgress returns checked_block, and creates the table and its row if they are missing.
func loadMemoProgress(ctx context.Context, connection *pgx.Conn) (checkedBlock uint64, _ error) {
	_, err := connection.Exec(ctx, `DO $$ BEGIN
		IF to_regclass('zanzibar.memo_progress') IS NULL THEN
			CREATE UNLOGGED TABLE zanzibar.memo_progress (checked_block bigint NOT NULL);
		END IF;
		INSERT INTO zanzibar.memo_progress SELECT 0 WHERE NOT EXISTS (SELECT FROM zanzibar.memo_progress);
	END $$`)
	if err != nil {
		return 0, err
	}
	err = connection.QueryRow(ctx, "SELECT checked_block FROM zanzibar.memo_progress").Scan(&checkedBlock)
	return checkedBlock, err
}

// advanceMemoProgress notes that this exporter has stored the blocks after parentBlock, up to lastBlock.
func advanceMemoProgress(ctx context.Context, transaction pgx.Tx, parentBlock, lastBlock uint64) error {
	_, err := transaction.Exec(ctx,
		"UPDATE zanzibar.memo_progress SET checked_block = $2 WHERE checked_block >= $1",
		parentBlock, lastBlock)
	return err
}

// correctMemos gives the unchecked rows up to lastBlock the memos of their signed transactions.
func (e *exporter) correctMemos(ctx context.Context, connection *pgx.Conn, lastBlock uint64) error {
	checkedBlock, err := loadMemoProgress(ctx, connection)
	if err != nil || checkedBlock >= lastBlock {
		return err
	}
	// After a recovery the chain may lack the newest exported blocks, and a read of one would wait.
	height, err := e.Source.FindHeight(ctx)
	if err != nil {
		return permanentError{err}
	}
	lastBlock = min(lastBlock, height)
	e.Logger.Info("checking the memos of an earlier release", "after_block", checkedBlock, "last_block", lastBlock)
	schedule := chain.Schedule{Genesis: e.Source.GetGenesis(), Changes: e.Source.GetConfigChanges()}
	for checkedBlock < lastBlock {
		pageEnd := min(checkedBlock+memoPageBlockCount, lastBlock)
		// The error is also that of CollectRows.
		rows, _ := connection.Query(ctx, `SELECT DISTINCT block_number FROM zanzibar.transfers
			WHERE block_number > $1 AND block_number <= $2 AND transfer_index = 0 AND asset <> $3 AND length(memo) = 32
			ORDER BY 1`, checkedBlock, pageEnd, common.Address{}.Bytes())
		numbers, err := pgx.CollectRows(rows, pgx.RowTo[uint64])
		if err != nil {
			return err
		}
		for _, number := range numbers {
			if schedule.GetProtocolVersion(number) >= chain.ProtocolVersion3 {
				break
			}
			if err := e.correctBlockMemos(ctx, connection, number); err != nil {
				return err
			}
		}
		_, err = connection.Exec(ctx, "UPDATE zanzibar.memo_progress SET checked_block = $1", pageEnd)
		if err != nil {
			return err
		}
		checkedBlock = pageEnd
	}
	return nil
}

// correctBlockMemos matches rows by their hashes too, because a recovery may have replaced the block.
func (e *exporter) correctBlockMemos(ctx context.Context, connection *pgx.Conn, number uint64) error {
	block, err := e.Source.ReadBlock(ctx, number)
	if errors.Is(err, finalchain.ErrPruned) {
		e.Logger.Warn("the memos of a pruned block cannot be checked", "block", number)
		return nil
	}
	if err != nil {
		return permanentError{err}
	}
	var indexes []uint32
	var hashes, memos [][]byte
	for index, payment := range block.Payments() {
		if payment.Effects != nil && effects.FindTransferWithMemo(payment.Raw) != nil {
			indexes = append(indexes, index)
			hashes = append(hashes, payment.Hash[:])
			memos = append(memos, payment.Effects.Transfers[0].GetMemo(payment.Raw))
		}
	}
	_, err = connection.Exec(ctx, `UPDATE zanzibar.transfers t SET memo = signed.memo
		FROM unnest($2::integer[], $3::bytea[], $4::bytea[]) signed (payment_index, hash, memo)
			JOIN zanzibar.payments p USING (payment_index, hash)
		WHERE p.block_number = $1 AND t.block_number = $1 AND t.payment_index = signed.payment_index
			AND t.memo <> signed.memo`, number, indexes, hashes, memos)
	return err
}
