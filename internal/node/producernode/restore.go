package producernode

import (
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/producer"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/archive"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveserver"
)

// restoreArchive returns the state with which the producer starts, and its seal.
func (s *sealer) restoreArchive(stored *producer.Stored) (*ledger.Ledger, *chain.Entry, error) {
	final, err := stored.GetFinal()
	// Blocks without a state record came from a backup, which may be one of a replaced chain.
	if err == nil && stored.State == nil && !s.archive.IsEmpty() {
		err = s.confirmChain()
	}
	if err != nil {
		return nil, nil, err
	}
	s.StoredFinalHeight = final.Block
	isReplaced := !stored.IsInitialized && (stored.State == nil || s.archive.IsEmpty())
	s.archive.SetStoredEntries(archive.StoredEntries{Entries: stored.Entries, Final: final, IsReplaced: isReplaced})
	return s.archive.Restore(s.Stopping)
}

// confirmChain is archive.Store.ConfirmChain. Meanwhile the cluster port answers only the same question of the
// peers, which may all have been restored.
func (s *sealer) confirmChain() error {
	listener, err := s.Listen("cluster_listen", s.ClusterListen)
	if err != nil {
		return err
	}
	mesh := transport.NewMesh(
		transport.Options{Credentials: s.Credentials, Logger: s.Logger, IsAllowed: s.IsAllowed, RefusesLinks: true},
	)
	var serving errgroup.Group
	serving.Go(func() error { return mesh.Serve(listener, archiveserver.NewComparisonHandler(s.archive)) })
	err = s.archive.ConfirmChain(s.Stopping)
	mesh.Close()
	return errors.Join(err, serving.Wait())
}

// unreadableRetryInterval is the pause before an unreadable entry store is read again.
const unreadableRetryInterval = 500 * time.Millisecond

// canSkipUnreadableEntries lets the producer give up the unreadable part of its entry store only if a running peer has
// each entry that a quorum has stored. Without those peers it could not recover from the loss, and the fault may end.
func (s *sealer) canSkipUnreadableEntries(failure error) (bool, error) {
	if s.archive.CountRunningPeers(s.Stopping) >= s.Genesis.Members().BlockingSize() {
		return true, nil
	}
	s.Logger.Error("the entry store is unreadable; waiting for the disk or for the peers", "error", failure)
	return false, ctxtime.Sleep(s.Stopping, unreadableRetryInterval)
}
