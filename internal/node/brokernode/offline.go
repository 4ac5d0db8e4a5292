package brokernode

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/zamora-pay/zanzibar/internal/broker"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/changefile"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/entrystore"
)

// Fence durably makes the stopped broker of directory acknowledge no entry of a generation below that of request.
func Fence(directory *datadir.Directory, request broker.FenceRequest, logger *slog.Logger) error {
	if err := directory.RaiseVersion(); err != nil {
		return err
	}
	store, contents, err := entrystore.Open(directory.EntriesPath(), entrystore.Options{
		Logger: logger, FailsIfFull: true,
		// The write would replace a state that may be intact, and this disk may be the last witness.
		CanSkipUnreadable: func(failure error) (bool, error) { return false, failure },
	})
	if err != nil {
		return err
	}
	state, err := broker.RaiseFence(contents.State, contents.IsDamaged || isEmpty(contents), request)
	if err == nil {
		err = store.Write(nil, state)
	}
	return errors.Join(err, directory.Invalidate(), store.Close())
}

// InstallChanges replaces the configuration changes of the stopped broker of directory by those with which the chain
// continues in generation. The caller has verified them.
func InstallChanges(directory *datadir.Directory, changes []chain.ConfigChange, generation uint64) error {
	path := directory.ConfigChangesPath()
	// The list comes first: with the new generation beside it, the old list would spread to the other brokers.
	if err := changefile.Write(path, changes); err != nil {
		return fmt.Errorf("store the configuration changes: %w", err)
	}
	if err := changefile.WriteGeneration(path, generation); err != nil {
		return fmt.Errorf("store the generation of the configuration changes: %w", err)
	}
	return nil
}
