package producernode

import (
	"context"
	"errors"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/node/shell"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

// Resubmit implements producer.Environment. It keeps the order of its calls.
func (s *sealer) Resubmit(batches []*chain.Entry, firstBlock uint64) {
	previous, done := s.resubmitted, make(chan struct{})
	s.resubmitted = done
	// Batches from the disk are not decoded yet, which would take most of the event loop's time for them.
	go func() { _ = chain.DecodeBodies(batches) }()
	go func() {
		defer close(done)
		checked := slices.Clone(batches)
		for index, batch := range checked {
			if hasForgedSender(s.Keys.Links, batch) {
				s.Logger.Error(
					"dropped an abandoned batch with a forged sender", "batch", batch.Position(), "producer", batch.Producer,
				)
				// An entry without payments keeps the count of the batches.
				checked[index] = chain.NewOpen(chain.NewChildHeader(batch, chain.KindOpen), chain.NullSigner{})
			}
		}
		if previous != nil {
			<-previous
		}
		s.follower.Loop.Schedule(func(monotime.Time) { s.follower.Machine.Resubmit(checked, firstBlock) })
	}()
}

// RequestArchivedBlock implements producer.Environment.
func (s *sealer) RequestArchivedBlock(number uint64) {
	go func() {
		ctx, cancel := context.WithTimeout(s.Context, shell.BlockDownloadTimeout)
		defer cancel()
		block, err := s.archive.GetBlock(ctx, number)
		if err == nil {
			err = chain.DecodeBodies(block.Entries)
		}
		if err != nil {
			block = nil
		}
		s.loop.Schedule(
			func(monotime.Time) { s.machine.HandleArchivedBlock(number, block, errors.Is(err, chainview.ErrPruned)) },
		)
	}()
}

// hasForgedSender reports whether a payment of batch is not signed by the sender that the batch states. A leader takes that sender
// on trust. The payments are checked unless the batch came from a producer or the disk, and has the signature of a key in use.
func hasForgedSender(verifier *chain.Verifier, batch *chain.Entry) bool {
	schedule := verifier.GetSchedule()
	if !batch.IsRelayed && (len(schedule.GetKeyChanges(chain.NewestBlock)) == 0 || verifier.IsLiveKey(batch.Producer, batch.Block) && verifier.VerifyEntry(batch)) {
		return false
	}
	return slices.ContainsFunc(batch.Payments(), func(payment chain.Payment) bool {
		return !rule.IsExpiry(&payment) && payment.CheckSigners(schedule.Genesis.ChainID) != nil
	})
}
