package chainview

import (
	"errors"
	"fmt"
)

// maxReportedLeadBlocks is how far a block that another node reported as final may lie past the head
// of a view that has passed a barrier. The barrier alone implies 0; the rest is slack.
const maxReportedLeadBlocks = 2

// ErrChainReplaced means that a client holds final blocks which this chain lacks. Final blocks are
// replaced only when all producers are restored from an older backup.
var ErrChainReplaced = errors.New("chain replaced")

// NewReplacedBlockError describes a cursor whose final block differs from this chain's.
func NewReplacedBlockError(number uint64) error {
	return fmt.Errorf("%w: the cursor's final block %d differs from this chain's, which was restored from a backup", ErrChainReplaced, number)
}

// IsFarBehind reports whether the block with that number lies further past the view than the lag of a fresh view explains.
func (v *View) IsFarBehind(number uint64) bool { return number > v.Head().Block+maxReportedLeadBlocks }

// CheckReportedBlock fails if a block that some node reported as final lies far past the view. That
// proves ErrChainReplaced only if the view has passed a quorum's barrier.
func (v *View) CheckReportedBlock(number uint64) error {
	if !v.IsFarBehind(number) {
		return nil
	}
	return fmt.Errorf("%w: the cursor's block %d is past this chain's final block %d; it was restored from a backup", ErrChainReplaced, number, v.Final.Block)
}
