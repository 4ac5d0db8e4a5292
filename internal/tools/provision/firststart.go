package provision

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
)

const (
	// maxFirstStartAge makes PrepareFirstStart harmless in a script or manifest that outlives the launch.
	maxFirstStartAge    = 24 * time.Hour
	producerDialTimeout = 2 * time.Second
)

// ErrNotFirstStart means that the chain may have run already.
var ErrNotFirstStart = errors.New("this may not be the chain's first start; after a lost disk, start the producer on the empty volume, and it recovers from its peers")

// PrepareFirstStart records in a producer's empty data directory that it has never voted. On a chain that
// has run, that would let the producer contradict its lost votes, so it refuses at any sign of an earlier start.
func PrepareFirstStart(ctx context.Context, producer *config.Node, now time.Time) error {
	if createdAt := time.Unix(int64(producer.Genesis.Timestamp), 0); now.Sub(createdAt) > maxFirstStartAge {
		return fmt.Errorf("the chain was created at %s, over %.0f hours ago: %w", createdAt.UTC().Format(time.RFC3339), maxFirstStartAge.Hours(), ErrNotFirstStart)
	}
	dialer := net.Dialer{Timeout: producerDialTimeout}
	for index, endpoint := range producer.Producers {
		if index == int(producer.ID.Index) {
			continue
		}
		if connection, err := dialer.DialContext(ctx, "tcp", endpoint); err == nil {
			return errors.Join(fmt.Errorf("producer-%d is running at %s: %w", index, endpoint, ErrNotFirstStart), connection.Close())
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return datadir.Initialize(producer.DataDirectory, producer.ID, producer.Genesis.ComputeHash())
}
