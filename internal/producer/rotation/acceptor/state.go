package acceptor

import (
	"fmt"
	"io"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// DiskVersions holds a version for each producer index. Package recovery describes them.
type DiskVersions = [membership.IndexLimit]uint64

// State is what a producer keeps on disk besides its entries.
type State struct {
	// Promised is the epoch below which the producer accepts nothing. It never decreases.
	Promised uint64
	// Accepted is the quorum entry of highest rank that the producer has accepted. It never decreases.
	Accepted chain.Position
	// NeedsRecovery is the recovery flag. It is set on a disk that is empty, restored, damaged or shown to be old,
	// until its recovery ends.
	NeedsRecovery bool
	// DiskVersions holds the version of this disk, and the greatest known one of each peer.
	DiskVersions DiskVersions
}

// Votes is the part of State that a disk must never forget.
type Votes struct {
	Promised uint64
	Accepted chain.Position
}

// GetVotes returns the votes of the state.
func (s *State) GetVotes() Votes { return Votes{Promised: s.Promised, Accepted: s.Accepted} }

// LacksVotes reports whether the state is older than votes that the producer has sent. An ack of a generation before
// that of the promise does not count: either the disk is newer than that ack, or an operator has given it up.
func (s *State) LacksVotes(sent Votes) bool {
	isAckBinding := chain.GetGeneration(sent.Accepted.Epoch) >= chain.GetGeneration(s.Promised)
	return sent.Promised > s.Promised || (isAckBinding && sent.Accepted.Outranks(s.Accepted))
}

// IsAtGenerationStart reports whether an operator has begun a generation, and the producer has not voted in it.
func (s *State) IsAtGenerationStart() bool {
	return s.Promised != 0 && chain.GetEpochInGeneration(s.Promised) == 0
}

// stateRecord is the stored form of State.
type stateRecord struct {
	Promised      uint64
	Accepted      chain.Position
	NeedsRecovery bool
	// WasFlagCleared was set by earlier releases while an operator had removed the flag. Such a disk gets it back.
	WasFlagCleared bool `rlp:"optional"`
	// DiskVersions may omit zeros at its end.
	DiskVersions []uint64 `rlp:"optional"`
}

// EncodeRLP implements rlp.Encoder.
func (s State) EncodeRLP(writer io.Writer) error {
	versions := s.DiskVersions[:]
	for len(versions) > membership.MinSize && versions[len(versions)-1] == 0 {
		versions = versions[:len(versions)-1]
	}
	return rlp.Encode(writer, &stateRecord{
		Promised: s.Promised, Accepted: s.Accepted, NeedsRecovery: s.NeedsRecovery, DiskVersions: versions,
	})
}

// DecodeRLP implements rlp.Decoder.
func (s *State) DecodeRLP(stream *rlp.Stream) error {
	var record stateRecord
	if err := stream.Decode(&record); err != nil {
		return err
	}
	if len(record.DiskVersions) > len(s.DiskVersions) {
		return fmt.Errorf("it has %d disk versions, expected at most %d", len(record.DiskVersions), len(s.DiskVersions))
	}
	*s = State{Promised: record.Promised, Accepted: record.Accepted, NeedsRecovery: record.NeedsRecovery}
	s.NeedsRecovery = s.NeedsRecovery || record.WasFlagCleared
	copy(s.DiskVersions[:], record.DiskVersions)
	return nil
}
