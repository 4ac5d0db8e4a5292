package postgres

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"sort"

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
	if e.AcceptLossAfter == nil || *e.AcceptLossAfter != shared.Number {
		return nil, permanentError{fmt.Errorf("%w. The last common block is %d. Reconcile the later ones, and "+
			"continue with --accept-loss-after %[2]d, which moves them to the tables replaced_*",
			replaced, shared.Number)}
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

// findCommonBlock searches backwards from maxBlock in doubling steps, so that it needs no block that is much older.
func (e *exporter) findCommonBlock(
	ctx context.Context, connection *pgx.Conn, maxBlock uint64,
) (shared finalchain.Position, err error) {
	// isShared is true after an error, which ends the search. Its last true result is for the newest common block.
	isShared := func(distance int) bool {
		if err != nil {
			return true
		}
		stored := finalchain.Position{Number: maxBlock - min(maxBlock, uint64(distance))}
		err = connection.QueryRow(ctx, "SELECT hash, generation FROM zanzibar.blocks WHERE number = $1", stored.Number).
			Scan(&stored.Hash, &stored.Generation)
		if err != nil {
			return true
		}
		hasBlock, sourceError := e.Source.HasBlock(ctx, stored.Number, stored.Hash)
		if sourceError != nil {
			err = permanentError{sourceError}
		} else if hasBlock {
			shared = stored
		}
		return hasBlock || err != nil
	}
	distance := 0
	for !isShared(distance) {
		distance = 2*distance + 1
	}
	sort.Search(distance, isShared)
	return shared, err
}
