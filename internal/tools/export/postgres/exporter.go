// Package postgres loads the final chain into PostgreSQL.
//
// One transaction holds a run of blocks and moves the position in export_state from the hash that it continues. So
// each block is stored once, whatever became of an earlier commit or of another exporter. After any failure of the
// database, a new session reads the position again. An advisory lock only keeps a second exporter idle.
package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/tools/export/finalchain"
)

const (
	reconnectDelay = time.Second
	connectTimeout = 10 * time.Second
	// storeTimeout bounds the transaction of one run of blocks.
	storeTimeout     = 5 * time.Minute
	progressInterval = 10 * time.Second

	// connectionSettings make the server end the session of a client that is gone, and so release its locks.
	connectionSettings = `SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 4;
		SET client_connection_check_interval = '1s'; SET statement_timeout = 0;
		SET idle_in_transaction_session_timeout = '1min'`
	// followerSettings do the same for an exporter that is paused between two transactions.
	followerSettings = `SET idle_session_timeout = '5min'`
)

// transientClasses are the SQLSTATE classes that can end without a change to the exporter: connection, transaction
// state, rollback, resources, object state, operator intervention and system errors. XX000 is what a race in the
// catalog, a pooler or a managed service's failover reports, unlike the rest of its class, which is corruption.
var transientClasses = []string{"08", "25", "40", "53", "55", "57", "58", "XX000"}

// Options configure Run.
type Options struct {
	// DatabaseURL is a connection string of libpq, whose environment variables and password file apply too.
	DatabaseURL string
	Source      *finalchain.Source
	// ReadAccounts returns the opening balances. Run calls it only for an empty database, and verifies the result.
	ReadAccounts func() (*ledger.Ledger, error)
	// LastBlock, unless it is nil, ends Run once the database has that block.
	LastBlock *uint64
	// AcceptLossAfter, unless it is nil, lets Run follow a replaced chain whose last common block has that number.
	AcceptLossAfter *uint64
	// LostHash must be that of the last exported block if a loss after the same block has been accepted before.
	LostHash common.Hash
	Logger   *slog.Logger
}

// permanentError marks a failure that a new session would repeat.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

func isPermanent(err error) bool {
	if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		return !slices.ContainsFunc(transientClasses, func(class string) bool {
			return strings.HasPrefix(serverError.Code, class)
		})
	}
	return errors.As(err, new(permanentError))
}

type exporter struct {
	Options
	config *pgx.ConnConfig
	layout layout
}

// layout holds the sizes and durations that tests reduce.
type layout struct {
	// partitionBlockCount is part of the schema version.
	partitionBlockCount uint64
	// minSnapshotDistance is the least number of transfers between two snapshots.
	minSnapshotDistance int64
	// snapshotInterval is the time between two checks whether a snapshot is due.
	snapshotInterval time.Duration
	// stallTimeout is how long the holder of the lock may leave its transaction waiting for data.
	stallTimeout time.Duration
}

// defaultLayout keeps a partition below PostgreSQL's 32 TB at 500,000 payments/s.
var defaultLayout = layout{
	partitionBlockCount: 200_000, minSnapshotDistance: 10_000_000, snapshotInterval: 10 * time.Minute,
	stallTimeout: time.Minute,
}

// Run follows the chain until ctx ends, and waits out failures of the database and of nodes.
func Run(ctx context.Context, options Options) error {
	return runWithLayout(ctx, options, defaultLayout)
}

func runWithLayout(ctx context.Context, options Options, layout layout) error {
	config, err := pgx.ParseConfig(options.DatabaseURL)
	if err != nil {
		return err
	}
	// Unlike a deadline of the whole call, this timeout applies to each host of the URL.
	config.ConnectTimeout = cmp.Or(config.ConnectTimeout, connectTimeout)
	if config.ValidateConnect == nil {
		// A standby would otherwise take every connection, and refuse every write.
		config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	}
	e := &exporter{Options: options, config: config, layout: layout}
	for {
		err := e.runSession(ctx)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err == nil || isPermanent(err) {
			return err
		}
		e.Logger.Warn("connecting to the database again", "reason", err)
		if err := ctxtime.Sleep(ctx, reconnectDelay); err != nil {
			return err
		}
	}
}

func (e *exporter) openConnection(ctx context.Context) (*pgx.Conn, error) {
	connection, err := pgx.ConnectConfig(ctx, e.config)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if _, err := connection.Exec(ctx, connectionSettings); err != nil {
		return nil, errors.Join(err, connection.Close(ctx))
	}
	return connection, nil
}

func (e *exporter) runSession(ctx context.Context) error {
	connection, err := e.openConnection(ctx)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	if err := e.waitForLock(ctx, connection); err != nil {
		return err
	}
	position, err := e.loadPosition(ctx, connection)
	if err == nil && position == nil {
		position, err = e.createSchema(ctx, connection)
	}
	if err != nil {
		return err
	}
	if _, err := connection.Exec(ctx, followerSettings); err != nil {
		return err
	}
	if e.mayHaveWrongMemos() {
		if err := e.correctMemos(ctx, connection, position.Number); err != nil {
			return err
		}
	}
	for {
		e.Logger.Info("exporting", "after_block", position.Number)
		err := e.followChain(ctx, connection, *position)
		replaced, isReplaced := errors.AsType[*finalchain.ReplacedError](err)
		if !isReplaced {
			return err
		}
		position, err = e.rewindToCommonBlock(ctx, connection, replaced)
		if err != nil {
			return err
		}
	}
}

func (e *exporter) hasReachedLastBlock(position finalchain.Position) bool {
	return e.LastBlock != nil && position.Number >= *e.LastBlock
}

// followChain reads a run of blocks while it stores the one before. It stores all that precedes a failed read.
func (e *exporter) followChain(ctx context.Context, connection *pgx.Conn, position finalchain.Position) error {
	var workers errgroup.Group
	defer func() { _ = workers.Wait() }() // It follows cancel, and the reader's error no longer matters.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	runs := make(chan []*chain.Block)
	firstPosition := position
	workers.Go(func() error {
		defer close(runs)
		return e.readRuns(ctx, firstPosition, runs)
	})
	workers.Go(func() error {
		e.keepSnapshots(ctx)
		return nil
	})
	progress := rate.Sometimes{Interval: progressInterval}
	for blocks := range runs {
		if err := e.storeBlocks(ctx, connection, position, blocks); err != nil {
			return fmt.Errorf("store the blocks after %d: %w", position.Number, err)
		}
		seal := blocks[len(blocks)-1].SealEntry()
		position = finalchain.GetPosition(seal)
		progress.Do(func() { e.Logger.Info("exported", "block", seal.Block, "block_time", getBlockTime(seal)) })
	}
	cancel()
	if err := workers.Wait(); err != nil {
		return permanentError{err}
	}
	return nil
}

func (e *exporter) readRuns(ctx context.Context, position finalchain.Position, runs chan<- []*chain.Block) error {
	for !e.hasReachedLastBlock(position) {
		blocks, err := e.Source.ReadBlocks(ctx, position)
		if err != nil {
			return err
		}
		if e.LastBlock != nil {
			blocks = blocks[:min(uint64(len(blocks)), *e.LastBlock-position.Number)]
		}
		select {
		case runs <- blocks:
			position = finalchain.GetPosition(blocks[len(blocks)-1].SealEntry())
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (e *exporter) storeBlocks(
	ctx context.Context, connection *pgx.Conn, parent finalchain.Position, blocks []*chain.Block,
) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return pgx.BeginFunc(ctx, connection, func(transaction pgx.Tx) error {
		lastHash := blocks[len(blocks)-1].SealEntry().Seal().BlockHash
		if err := movePosition(ctx, transaction, parent.Hash, lastHash, e.Source.GetConfigChanges()); err != nil {
			return err
		}
		if e.mayHaveWrongMemos() {
			if err := advanceMemoProgress(ctx, transaction, parent.Number, blocks[len(blocks)-1].Number()); err != nil {
				return err
			}
		}
		return e.copyBlocks(ctx, transaction, blocks)
	})
}
