package execution

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// checkpoint is the ledger version after one applied entry.
type checkpoint struct {
	hash    common.Hash
	version ledger.Version
}

// checkpointList holds the checkpoints of consecutive entries. No method overwrites an element, so a copy stays valid.
type checkpointList struct {
	// elements[index] belongs to the entry with sequence number firstSequence+index.
	elements      []checkpoint
	firstSequence uint64
}

func (l *checkpointList) getVersion(position chain.Position) (ledger.Version, bool) {
	index := position.Sequence - l.firstSequence
	if position.Sequence < l.firstSequence || index >= uint64(len(l.elements)) || l.elements[index].hash != position.Hash {
		return 0, false
	}
	return l.elements[index].version, true
}

// getVersionAt takes a sequence number that the list holds, as do truncateAfter and dropBefore.
func (l *checkpointList) getVersionAt(sequence uint64) ledger.Version {
	return l.elements[sequence-l.firstSequence].version
}

func (l *checkpointList) add(entry *chain.Entry, version ledger.Version) {
	l.elements = append(l.elements, checkpoint{entry.Hash, version})
}

func (l *checkpointList) truncateAfter(sequence uint64) {
	l.elements = slices.Clip(l.elements[:sequence-l.firstSequence+1])
}

func (l *checkpointList) dropBefore(sequence uint64) {
	l.elements = l.elements[sequence-l.firstSequence:]
	l.firstSequence = sequence
}
