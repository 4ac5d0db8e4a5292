// Package planner decides which chain continues after a majority of the producers has lost its disks.
//
//  1. The base is the newest authentic snapshot of a producer or a backup. The root is their greatest final seal.
//  2. Entries connect to the base by their hash links. Each needs the signature of the key that the change records
//     of its own chain give, and that chain must be able to record every change of the published list.
//  3. Producers, brokers and backups do not lie. An entry that only gateways hold counts if a certificate covers it,
//     or if the operator trusts one of those gateways. certificates.go has the exceptions.
//  4. Best is the connected quorum entry of greatest rank. Every quorum entry that was sent contains each seal that
//     was committed at a lower rank, so best needs no proof that it was committed itself.
//  5. A solo chain is kept only if it contains best, and while it is not dated in the future.
//     The result is executed and checked as in an audit.
//  6. If valid evidence names something that the result lacks, or a source was not read, the operator
//
// must accept its loss.
//
// The package has no clock, socket or file. It holds a fixed-size record for each entry after the base, and reads the
// entries themselves one block at a time.
package planner

import (
	"errors"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	archived "github.com/zamora-pay/zanzibar/internal/storage/history"
)

// The reasons for which Build refuses. Each is wrapped with the values and the remedy.
var (
	ErrSilentNode     = errors.New("a node is neither collected nor named as lost")
	ErrNotFenced      = errors.New("the old generation is not fenced")
	ErrQuorumReadable = errors.New("a majority of the producers has its disks")
	ErrNoBase         = errors.New("no producer or backup supplies a valid snapshot")
	ErrChangeList     = errors.New("the published change list disagrees with the chain")
	ErrGap            = errors.New("evidence names entries that the recovered chain lacks")
	ErrUncertified    = errors.New("only gateways hold the newest blocks, and no certificate covers them")
	ErrUnreadSource   = errors.New("a source may hold later blocks")
	ErrInvalidChain   = errors.New("the evidence holds an invalid chain")
	ErrTooManyEntries = errors.New("the evidence holds too many entries")
)

// Input is all that a plan depends on.
type Input struct {
	Genesis *chain.Genesis
	// Gateways are those of the topology. The genesis gives the producers and the brokers.
	Gateways []wire.NodeID
	// Sources may hold several collections of one node.
	Sources []*Source
	// Changes is the published change list.
	Changes []chain.ConfigChange
	// Lost names the nodes whose original disk will never run again. What was collected from them still counts.
	Lost []wire.NodeID
	// Trusted names the gateways whose entries need no certificate.
	Trusted []wire.NodeID
	// AcceptLossAfter, unless it is nil, permits any loss as long as the block with that number is kept.
	AcceptLossAfter *uint64
	// HasStorage is set if the deployment has an object storage. A Source can say so too. With
	// OmitsStorage, the operator has asked to go on without it.
	HasStorage, OmitsStorage bool
}

// Source is one collection from a node or a backup.
type Source struct {
	// Node is the zero value for a backup.
	Node wire.NodeID
	// Fence is the generation with which the node was fenced before this collection, or 0.
	Fence uint64
	// FencedAt is the node's wall clock, in Unix seconds, if the step that fenced it made this collection, or 0.
	FencedAt uint64
	// IsIntact is set for a producer's or a broker's disk that is neither empty nor damaged, and has no recovery flag.
	IsIntact bool
	// Promised and Accepted are a producer's votes.
	Promised uint64
	Accepted chain.Position
	// Final is the newest final seal of a producer or a backup.
	Final chain.Position
	// Snapshot is the seal of Store.LoadSnapshot, or the zero position. Only a producer's and a backup's are used.
	Snapshot chain.Position
	// OldestBlock is the first block of a producer's archive, or 0.
	OldestBlock uint64
	// Blocks is the final blocks of a producer's archive or of a backup, also those up to Snapshot.
	Blocks archived.Coverage
	// RetentionFloor is the first block that a producer with an archive has or is to copy. It is 0 for other sources.
	// RetentionBlocks is its setting, which moves that floor with the chain.
	RetentionFloor, RetentionBlocks uint64
	// IsStorage is set for the object storage, which is like a backup that is final only as far as certificates show.
	IsStorage bool
	// HasStorage is set for a producer that has one in its configuration.
	HasStorage bool
	// HasFailedRead is set if a part of the disk is missing from the collection because it could not be read.
	HasFailedRead bool
	// Changes is the node's copy of the final changes.
	Changes []chain.ConfigChange
	// Certificates and FinalityCertificates are not verified.
	Certificates         []*chain.Certificate
	FinalityCertificates []chain.FinalityCertificate
	Store                Store
}

// GetName returns the name of the node, "backup" or "storage".
func (s *Source) GetName() string {
	if s.IsStorage {
		return "storage"
	} else if s.Node == (wire.NodeID{}) {
		return "backup"
	}
	return s.Node.String()
}

func (s *Source) isGateway() bool { return s.Node.Role == wire.RoleGateway }

// provesFinal reports whether v, the vertex of Final, is known to be final.
func (s *Source) provesFinal(v *vertex) bool { return !s.isGateway() && (!s.IsStorage || v.isFinal) }

// Store holds the large parts of a Source.
type Store interface {
	// VisitEntries passes each entry to visit, in any order, with the argument for which ReadEntry returns it.
	VisitEntries(visit func(entry *chain.Entry, locator int64) error) error
	ReadEntry(locator int64) (*chain.Entry, error)
	// LoadSnapshot returns a ledger that the caller owns, and the seal that it follows.
	LoadSnapshot() (*ledger.Ledger, *chain.Entry, error)
}

// MemoryStore is a Store without files.
type MemoryStore struct {
	Entries []*chain.Entry
	// Ledger is the state after Seal. Both are nil without a snapshot.
	Ledger *ledger.Ledger
	Seal   *chain.Entry
}

// VisitEntries implements Store.
func (m *MemoryStore) VisitEntries(visit func(entry *chain.Entry, locator int64) error) error {
	for index, entry := range m.Entries {
		if err := visit(entry, int64(index)); err != nil {
			return err
		}
	}
	return nil
}

// ReadEntry implements Store.
func (m *MemoryStore) ReadEntry(locator int64) (*chain.Entry, error) { return m.Entries[locator], nil }

// LoadSnapshot implements Store.
func (m *MemoryStore) LoadSnapshot() (*ledger.Ledger, *chain.Entry, error) {
	return m.Ledger.Clone(), m.Seal, nil
}
