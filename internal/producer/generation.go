package producer

import (
	"errors"
	"fmt"

	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// ErrGenerationStarted is returned for a disk that has voted in the generation that is to begin, or in a later one.
var ErrGenerationStarted = errors.New("the producer has already voted in that generation or a later one")

// StoredSummary is what the state record of a stopped producer says.
type StoredSummary struct {
	Promised        uint64
	Accepted, Final chain.Position
	NeedsRecovery   bool
	Certificates    []*chain.Certificate
}

// Summarize decodes the state record.
func (s *Stored) Summarize() (StoredSummary, error) {
	state, err := s.decodeState()
	return StoredSummary{
		Promised: state.Rotation.Promised, Accepted: state.Rotation.Accepted, Final: state.Final,
		NeedsRecovery: state.Rotation.NeedsRecovery, Certificates: state.Certificates,
	}, err
}

// BuildRecoveredState returns the state record with which a stopped producer joins a new generation, after a loss of
// most disks. accepted is the tip that the generation keeps, or the zero position if this producer does not hold it.
// final is the newest final seal, which the caller must store on this disk. Both may be lower than the stored ones.
//
// The record has no recovery flag, and promises the first epoch of generation, so no evidence of an earlier vote sets
// the flag again. The producer votes only after all others have answered it, and adopts the greatest of their tips.
// The call may be repeated until the producer has voted.
func (s *Stored) BuildRecoveredState(generation uint64, accepted, final chain.Position) ([]byte, error) {
	state, err := s.decodeState()
	if err != nil {
		return nil, err
	}
	// The generation after 0, at a clock of generation, is generation.
	epoch := chain.GetNextGenerationEpoch(0, generation)
	if chain.GetGeneration(epoch) != generation || epoch <= max(accepted.Epoch, final.Epoch) {
		return nil, fmt.Errorf("generation %d is out of range, or not above that of the tip %s and the final seal %s",
			generation, accepted, final)
	}
	if state.Rotation.Promised > epoch {
		return nil, fmt.Errorf("%w: it has promised epoch %d, and generation %d begins at epoch %d",
			ErrGenerationStarted, state.Rotation.Promised, generation, epoch)
	}
	state.Rotation = rotation.State{Promised: epoch, Accepted: accepted}
	// These versions exceed all of earlier generations, so a lost disk that returns learns that it was replaced.
	for index := range state.Rotation.DiskVersions {
		state.Rotation.DiskVersions[index] = epoch
	}
	state.Final = final
	state.MayLackBatches = true
	if s.State == nil {
		state.ResubmitFromBlock = final.Block + 1
	}
	// The blocks after final are written again, and their abandoned batches must be resubmitted.
	state.ResubmitFromBlock = min(state.ResubmitFromBlock, final.Block+1)
	return state.encode(), nil
}
