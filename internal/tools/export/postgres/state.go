package postgres

import (
	"context"
	_ "embed"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/jackc/pgx/v5"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/tools/audit"
	"github.com/zamora-pay/zanzibar/internal/tools/export/finalchain"
)

const schemaVersion = 1

//go:embed schema.sql
var schemaSQL string

// ErrOtherChain reports a database that holds the export of another genesis.
var ErrOtherChain = errors.New("the database is of another chain")

// loadPosition returns nil for a database without the schema.
func (e *exporter) loadPosition(ctx context.Context, connection *pgx.Conn) (*finalchain.Position, error) {
	var hasSchema bool
	err := connection.QueryRow(ctx, "SELECT to_regclass('zanzibar.export_state') IS NOT NULL").Scan(&hasSchema)
	if err != nil || !hasSchema {
		return nil, err
	}
	var version int
	var genesisHash common.Hash
	err = connection.QueryRow(ctx, "SELECT schema_version, genesis_hash FROM zanzibar.export_state").
		Scan(&version, &genesisHash)
	expectedHash := e.Source.GetGenesis().ComputeHash()
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return nil, permanentError{errors.New("the table zanzibar.export_state is empty, expected one row")}
	case err != nil:
		return nil, err
	case genesisHash != expectedHash:
		return nil, permanentError{
			fmt.Errorf("%w: its genesis hash is %s, expected %s", ErrOtherChain, genesisHash, expectedHash),
		}
	case version != schemaVersion:
		return nil, permanentError{
			fmt.Errorf("the database has schema version %d, expected %d", version, schemaVersion),
		}
	}
	var position finalchain.Position
	var changes []chain.ConfigChange
	err = connection.QueryRow(ctx, `SELECT number, hash, generation, config_changes
		FROM zanzibar.export_state, (SELECT * FROM zanzibar.blocks ORDER BY number DESC LIMIT 1) newest
		WHERE hash = block_hash`).Scan(&position.Number, &position.Hash, &position.Generation, &changes)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, permanentError{errors.New("the newest row of zanzibar.blocks is not the exporter's last block")}
	}
	if err != nil {
		return nil, err
	}
	if err := e.Source.LearnConfigChanges(changes); err != nil {
		return nil, permanentError{fmt.Errorf("the configuration changes in the database: %w", err)}
	}
	return &position, nil
}

// createSchema stores the schema, block 0 and the opening balances in one transaction.
func (e *exporter) createSchema(ctx context.Context, connection *pgx.Conn) (*finalchain.Position, error) {
	genesis := e.Source.GetGenesis()
	accounts, err := e.ReadAccounts()
	if err != nil {
		return nil, permanentError{err}
	}
	defer accounts.Close()
	e.Logger.Info("loading the opening balances", "account_count", accounts.AccountCount())
	if _, err := audit.NewAuditor(genesis, accounts); err != nil {
		return nil, permanentError{fmt.Errorf("the opening balances: %w", err)}
	}
	seal := genesis.BuildSeal()
	position := finalchain.GetPosition(seal)
	return &position, pgx.BeginFunc(ctx, connection, func(transaction pgx.Tx) error {
		if _, err := transaction.Exec(ctx, schemaSQL); err != nil {
			return err
		}
		_, err := transaction.Exec(ctx, "INSERT INTO zanzibar.export_state VALUES (true, $1, $2, $2, '[]')",
			schemaVersion, position.Hash[:])
		if err != nil {
			return err
		}
		if err := e.copyBlocks(ctx, transaction, []*chain.Block{{Entries: []*chain.Entry{seal}}}); err != nil {
			return err
		}
		if err := copyRows(ctx, transaction, "snapshot_balances", encodeOpeningBalances(accounts)); err != nil {
			return err
		}
		_, err = transaction.Exec(ctx, "INSERT INTO zanzibar.snapshots VALUES (0, $1)", accounts.AccountCount())
		return err
	})
}

// movePosition fails unless the position is fromHash. Its row lock then excludes any other writer until the commit.
func movePosition(
	ctx context.Context, transaction pgx.Tx, fromHash, toHash common.Hash, changes []chain.ConfigChange,
) error {
	result, err := transaction.Exec(ctx,
		"UPDATE zanzibar.export_state SET block_hash = $2, config_changes = $3 WHERE block_hash = $1",
		fromHash[:], toHash[:], append([]chain.ConfigChange{}, changes...))
	if err == nil && result.RowsAffected() != 1 {
		return fmt.Errorf("the last block of the database is no longer %s", fromHash)
	}
	return err
}

// rewindToCommonBlock moves the rows that the chain has lost to the tables replaced_*, if AcceptLossAfter permits it.
func (e *exporter) rewindToCommonBlock(
	ctx context.Context, connection *pgx.Conn, replaced *finalchain.ReplacedError,
) (*finalchain.Position, error) {
	shared, err := e.findCommonBlock(ctx, connection, replaced.MaxCommonBlock)
	if err != nil {
		return nil, fmt.Errorf("%w; find the last common block: %w", replaced, err)
	}
	if err := e.checkAcceptedLoss(ctx, connection, replaced, shared.Number); err != nil {
		return nil, err
	}
	if _, err := connection.Exec(ctx, setReplicaIdentities); err != nil {
		return nil, err
	}
	e.Logger.Warn("moving the replaced blocks", "first_block", shared.Number+1, "last_block", replaced.Lost.Number)
	return &shared, pgx.BeginFunc(ctx, connection, func(transaction pgx.Tx) error {
		err := movePosition(ctx, transaction, replaced.Lost.Hash, shared.Hash, e.Source.GetConfigChanges())
		if err != nil {
			return err
		}
		const moveRows = `WITH moved AS (DELETE FROM zanzibar.%[1]s WHERE %[2]s > $1 RETURNING *)
			INSERT INTO zanzibar.replaced_%[1]s SELECT now(), * FROM moved`
		for _, statement := range []string{
			"DELETE FROM zanzibar.snapshots WHERE block_number > $1",
			"DELETE FROM zanzibar.snapshot_balances WHERE block_number > $1",
			fmt.Sprintf(moveRows, "hold_events", "block_number"),
			fmt.Sprintf(moveRows, "transfers", "block_number"),
			fmt.Sprintf(moveRows, "payments", "block_number"),
			fmt.Sprintf(moveRows, "blocks", "number"),
		} {
			if _, err := transaction.Exec(ctx, statement, shared.Number); err != nil {
				return err
			}
		}
		return nil
	})
}

// setReplicaIdentities lets rows be deleted from the tables without a primary key, which PostgreSQL otherwise refuses
// if a publication has them.
const setReplicaIdentities = `DO $$
	DECLARE
		target regclass;
	BEGIN
		FOR target IN SELECT relid FROM pg_partition_tree('zanzibar.snapshot_balances') JOIN pg_class ON oid = relid
			WHERE relreplident = 'd'
		LOOP
			EXECUTE format('ALTER TABLE %s REPLICA IDENTITY FULL', target);
		END LOOP;
	END $$`

// checkAcceptedLoss fails unless the options accept this loss. AcceptLossAfter alone accepts one loss after its block,
// so that a flag which stays in a service's command line does not accept the next restore of the same backup.
func (e *exporter) checkAcceptedLoss(
	ctx context.Context, connection *pgx.Conn, replaced *finalchain.ReplacedError, commonBlock uint64,
) error {
	var wasAccepted bool
	err := connection.QueryRow(ctx, `SELECT EXISTS (
		SELECT FROM zanzibar.replaced_blocks GROUP BY replaced_at HAVING min(number) = $1)`, commonBlock+1).
		Scan(&wasAccepted)
	if err != nil {
		return err
	}
	isAccepted := e.AcceptLossAfter != nil && *e.AcceptLossAfter == commonBlock
	flags := fmt.Sprint("--accept-loss-after ", commonBlock)
	if wasAccepted {
		isAccepted = isAccepted && e.LostHash == replaced.Lost.Hash
		flags += fmt.Sprint(" --lost-hash ", replaced.Lost.Hash)
	}
	if isAccepted {
		return nil
	}
	return permanentError{fmt.Errorf("%w. The last common block is %d. Reconcile the later ones, and "+
		"continue with %s, which moves them to the tables replaced_*", replaced, commonBlock, flags)}
}

func (e *exporter) findCommonBlock(
	ctx context.Context, connection *pgx.Conn, maxBlock uint64,
) (finalchain.Position, error) {
	var queryError error
	shared, err := e.Source.FindCommonBlock(ctx, 0, maxBlock, func(position finalchain.Position) (isStored bool, _ error) {
		queryError = connection.QueryRow(ctx, "SELECT hash = $2 FROM zanzibar.blocks WHERE number = $1",
			position.Number, position.Hash[:]).Scan(&isStored)
		return isStored, queryError
	})
	if err != nil && queryError == nil {
		err = permanentError{err}
	}
	return shared, err
}
