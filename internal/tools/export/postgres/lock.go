package postgres

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
)

const (
	// lockKey is "zanzibar" in ASCII.
	lockKey          int64 = 0x7a616e7a69626172
	lockPollInterval       = 250 * time.Millisecond
)

// waitingHolderQuery selects the holder of the lock if it has this role, and its transaction waits for it.
const waitingHolderQuery = `
	SELECT pid, concat(query_start, ' ', bytes_processed) FROM pg_locks
	JOIN pg_stat_activity USING (pid) LEFT JOIN pg_stat_progress_copy USING (pid)
	WHERE locktype = 'advisory' AND granted AND (classid::bigint << 32 | objid::bigint) = $1
		AND pg_stat_activity.datname = current_database() AND usename = session_user
		AND xact_start IS NOT NULL AND wait_event = 'ClientRead'`

// holderProgress is a row of waitingHolderQuery, or the zero value.
type holderProgress struct {
	processID int32
	position  string
}

// waitForLock ends the session of a holder that is paused amid a statement, where no timeout of the server applies.
// That is safe whatever the holder does next, because each transaction checks the position.
func (e *exporter) waitForLock(ctx context.Context, connection *pgx.Conn) error {
	var observed holderProgress
	var observedAt time.Time
	for attemptCount := 0; ; attemptCount++ {
		var hasLock bool
		err := connection.QueryRow(ctx, "SELECT pg_try_advisory_lock($1)", lockKey).Scan(&hasLock)
		if err != nil || hasLock {
			return err
		}
		// The exporter of another chain fails now, and not when the first one ends.
		if _, err := e.loadPosition(ctx, connection); err != nil {
			return err
		}
		if attemptCount == 0 {
			e.Logger.Info("standing by: another exporter holds this database")
		}
		var current holderProgress
		err = connection.QueryRow(ctx, waitingHolderQuery, lockKey).Scan(&current.processID, &current.position)
		switch {
		case err != nil && !errors.Is(err, pgx.ErrNoRows):
			return err
		case err != nil || current != observed:
			observed = current
			observedAt = time.Now()
		case time.Since(observedAt) >= e.layout.stallTimeout:
			e.Logger.Warn("ending the session of a stalled exporter", "backend_pid", current.processID)
			if _, err := connection.Exec(ctx, "SELECT pg_terminate_backend($1)", current.processID); err != nil {
				return err
			}
		}
		if err := ctxtime.Sleep(ctx, lockPollInterval); err != nil {
			return err
		}
	}
}
