package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

const (
	// certificateDelay bounds how long an uploaded certificate stays in memory when no block follows it.
	certificateDelay = 2 * time.Second
)

// PutCertificates queues certificates of this producer's final chain for the disk and for the peers. It does
// not block, and the write starts at once.
func (s *Store) PutCertificates(certificates chain.BlockCertificates) {
	s.queueCertificates(certificates)
	s.queued.Notify()
	if s.uploader != nil {
		s.uploader.PutCertificates(certificates)
	}
}

// PutDetachedCertificate is PutCertificates for a certificate whose entries a void may have abandoned. If the stored
// block has them, it is queued as attached: its payment hashes would make every producer rewrite the segment.
func (s *Store) PutDetachedCertificate(detached *chain.DetachedCertificate) {
	certificates := chain.BlockCertificates{Block: detached.Certificate.Prefix.Position.Block}
	isAttached, err := s.blocks.ContainsPrefixes(certificates.Block, detached.Certificate.ListPrefixes())
	if err == nil && isAttached {
		certificates.Attached = detached.Certificate
	} else {
		certificates.Detached = []*chain.DetachedCertificate{detached}
	}
	s.PutCertificates(certificates)
}

func (s *Store) queueCertificates(certificates chain.BlockCertificates) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.certificates[certificates.Block] = s.mu.certificates[certificates.Block].Merge(certificates)
	s.cold.recordCertificates(certificates.Block)
}

func (s *Store) writeCertificates(ctx context.Context, written []chain.BlockCertificates) error {
	if err := diskio.RetryWhileFull(
		ctx,
		s.options.Logger,
		func() error { return s.segments.WriteCertificates(written) },
	); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, certificates := range written {
		// queueCertificates has recorded those of the queue.
		if _, isQueued := s.mu.certificates[certificates.Block]; !isQueued {
			s.cold.recordCertificates(certificates.Block)
		}
		if s.mu.certificates[certificates.Block].Subtract(certificates).IsEmpty() {
			delete(s.mu.certificates, certificates.Block)
		}
	}
	return nil
}

// readCertificates returns the stored and the queued certificates of a block, and reports whether all are on disk.
func (s *Store) readCertificates(number uint64) (_ chain.BlockCertificates, isDurable bool, _ error) {
	if number == 0 {
		return chain.BlockCertificates{}, true, nil
	}
	if err := s.checkRetained(number, number); err != nil {
		return chain.BlockCertificates{}, false, err
	}
	// A certificate leaves the queue after its sync, so the queue is read first.
	s.mu.Lock()
	queued := s.mu.certificates[number]
	s.mu.Unlock()
	stored, err := s.segments.ReadCertificates(number)
	held := queued.Merge(stored)
	if err == nil && held.IsEmpty() && !s.blocks.GetCoverage().Covers(number, number) {
		err = fmt.Errorf("block %d: %w", number, history.ErrMissing)
	}
	return held, queued.IsEmpty(), err
}

// FindLocalCertificates answers CertificatesMethod. A zero hash asks for all certificates of the block.
func (s *Store) FindLocalCertificates(slot chain.Slot, hash common.Hash) (*chain.BlockCertificates, error) {
	held, _, err := s.readCertificates(slot.Block)
	if hash != (common.Hash{}) {
		held = held.Select(slot.Index, hash)
	}
	return &held, err
}

// FindCertificate implements Reader. A producer misses the certificates that are issued while it is down,
// so it also asks the peers.
func (s *Store) FindCertificate(ctx context.Context, slot chain.Slot, hash common.Hash) (chain.BlockCertificates, error) {
	s.WaitForStoredHeight(ctx, slot.Block)
	local, err := archiveapi.LookUpInTiers(s, func(local archiveapi.Lookups) (*chain.BlockCertificates, error) {
		return local.FindLocalCertificates(slot, hash)
	})
	if !local.IsEmpty() {
		return *local, nil
	} else if s.options.Remote == nil {
		return *local, archiveapi.MarkUnavailable(err)
	}
	certificates, remoteErr := s.options.Remote.FindCertificate(ctx, slot, hash)
	if remoteErr == nil && certificates.IsEmpty() && errors.Is(err, chainview.ErrPruned) {
		return certificates, err
	}
	return certificates, s.selectError(err, remoteErr)
}

// AcceptCertificates queues those of another node's certificates that are new and valid. It reports whether that
// node may forget them: it need not send again what is on disk, invalid or pruned. It checks none after ctx ends.
func (s *Store) AcceptCertificates(ctx context.Context, uploaded chain.BlockCertificates) bool {
	held, isDurable, err := s.readCertificates(uploaded.Block)
	if err != nil {
		return errors.Is(err, chainview.ErrPruned)
	}
	return s.queueValidCertificates(ctx, uploaded, held) && isDurable
}

// queueValidCertificates queues those of uploaded that are valid and not in held. It reports whether it has checked all
// and found none.
func (s *Store) queueValidCertificates(ctx context.Context, uploaded, held chain.BlockCertificates) bool {
	isHeld := true
	added := uploaded.Subtract(held)
	if added.Attached != nil {
		added.Detached = append(added.Detached, &chain.DetachedCertificate{Certificate: added.Attached})
	}
	// The sender may not know the final chain, and a gateway is not trusted, so the stored block decides what is attached.
	for _, candidate := range added.Detached {
		if ctx.Err() != nil {
			return false
		}
		if candidate.Certificate.Prefix.Position.Block != uploaded.Block || s.authenticator.IsForged(candidate.Certificate) {
			break
		}
		isAttached, err := s.blocks.ContainsPrefixes(uploaded.Block, candidate.Certificate.ListPrefixes())
		valid := chain.BlockCertificates{Block: uploaded.Block}
		switch {
		case err != nil:
			return false
		case isAttached:
			valid.Attached = candidate.Certificate
		case candidate.IsConsistent():
			valid.Detached = []*chain.DetachedCertificate{candidate}
		}
		if !valid.Subtract(held).IsEmpty() {
			s.queueCertificates(valid)
			isHeld = false
		}
	}
	return isHeld
}
