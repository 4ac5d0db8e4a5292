package eventloop

import (
	"context"
	"fmt"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/entrystore"
)

type writeRequest struct {
	entries []*chain.Entry
	state   []byte
}

// DiskWriter implements groupcommit.Disk on an entry store.
type DiskWriter struct {
	store *entrystore.Store
	// requests has room for the one write that a state machine may have in progress.
	requests chan writeRequest
}

func NewDiskWriter(store *entrystore.Store) *DiskWriter {
	return &DiskWriter{store: store, requests: make(chan writeRequest, 1)}
}

func (d *DiskWriter) Write(entries []*chain.Entry, state []byte) {
	d.requests <- writeRequest{entries, state}
}

func (d *DiskWriter) Trim(belowBlock uint64) { d.store.Trim(belowBlock) }

// Run performs the writes and calls onDurable after each. It closes the store when ctx ends. A failed
// write ends the process, because the state of the disk is unknown after a failed fsync.
func (d *DiskWriter) Run(ctx context.Context, onDurable func() error) error {
	closed := make(chan error, 1)
	context.AfterFunc(ctx, func() { closed <- d.store.Close() })
	for {
		select {
		case err := <-closed:
			return err
		case request := <-d.requests:
			err := d.store.Write(request.entries, request.state)
			if ctx.Err() != nil {
				return <-closed
			}
			if err == nil {
				err = onDurable()
			}
			if err != nil {
				return fmt.Errorf("write to the entry store: %w", err)
			}
		}
	}
}
