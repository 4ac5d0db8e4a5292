package planner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/tools/audit"
)

// errForgedBase reports a snapshot that no producer can have written.
var errForgedBase = errors.New("it is not authentic")

// selectBase sets BaseSource and baseSeal to the newest snapshot that is authentic and not of a replaced chain, and
// returns its ledger.
func (p *Plan) selectBase() (*ledger.Ledger, error) {
	candidates, err := p.input.listBases()
	if err != nil {
		return nil, err
	}
	failure := fmt.Errorf("%w: collect a producer's disk or a backup of the current chain", ErrNoBase)
	for _, p.BaseSource = range candidates {
		accounts, err := p.loadBase()
		if err != nil {
			return nil, err
		}
		if err = p.checkBase(accounts); err == nil {
			return accounts, nil
		}
		accounts.Close()
		failure = fmt.Errorf("%w: that of %s: %w: %s", ErrNoBase, p.BaseSource.GetName(), errForgedBase, err.Error())
	}
	return nil, failure
}

// checkBase trusts nothing that the writer of an object storage can choose. A producer may have been restored from one.
func (p *Plan) checkBase(accounts *ledger.Ledger) error {
	genesis := p.input.Genesis
	schedule, err := chain.Schedule{Genesis: genesis}.Merge(accounts.GetSchedule().Changes)
	if err != nil {
		return err
	}
	keys, err := newVerifier(schedule)
	if err != nil {
		return err
	}
	if p.baseSeal.Hash != genesis.BuildSeal().Hash && !keys.VerifyEntry(p.baseSeal) {
		return fmt.Errorf("the seal of block %d has no valid signature", p.baseSeal.Block)
	}
	if p.BaseSource.IsStorage {
		// execute makes this check for any base, but cannot fall back.
		_, err = audit.NewAuditorAt(genesis, accounts, p.baseSeal)
	}
	return err
}

// listBases returns the sources with a snapshot, newest first. Among equals it prefers a producer, which has the
// history. It leaves out a snapshot that the entries of a later generation show to be of a replaced chain.
func (in *Input) listBases() ([]*Source, error) {
	bases := slices.DeleteFunc(slices.Clone(in.Sources), func(source *Source) bool {
		return source.isGateway() || source.Snapshot.IsZero()
	})
	slices.Reverse(bases)
	slices.SortStableFunc(bases, func(a, b *Source) int {
		return cmp.Or(
			compareBools(b.Snapshot.Outranks(a.Snapshot), a.Snapshot.Outranks(b.Snapshot)),
			compareBools(b.Node.Role == wire.RoleProducer, a.Node.Role == wire.RoleProducer),
		)
	})
	if len(bases) < 2 {
		return bases, nil
	}
	seals, err := in.traceLaterGeneration(chain.GetGeneration(bases[0].Snapshot.Epoch))
	return slices.DeleteFunc(bases, func(source *Source) bool {
		hash, isKnown := seals[source.Snapshot.Block]
		return isKnown && hash != source.Snapshot.Hash || len(seals) > 0 && source.Snapshot.Block > seals.getHeight()
	}), err
}

func compareBools(first, second bool) int {
	switch {
	case first == second:
		return 0
	case first:
		return 1
	}
	return -1
}

// sealHashes maps blocks to the hashes of their seal entries.
type sealHashes map[uint64]common.Hash

func (s sealHashes) getHeight() (height uint64) {
	for block := range s {
		height = max(height, block)
	}
	return height
}

// traceLaterGeneration returns the seals before the best quorum entry of the producers and the brokers, as far back as
// the evidence has that chain. It returns none unless that entry is of a later generation than generation.
func (in *Input) traceLaterGeneration(generation uint64) (sealHashes, error) {
	var best chain.Position
	err := in.visitFirstHandEntries(func(source *Source, entry *chain.Entry) {
		if !entry.Solo && !source.IsStorage {
			best = chain.MaxPosition(best, entry.Position())
		}
	})
	if err != nil || chain.GetGeneration(best.Epoch) <= generation {
		return nil, err
	}
	type link struct {
		parent         common.Hash
		block          uint64
		isFirstOfBlock bool
	}
	links := map[common.Hash]link{}
	err = in.visitFirstHandEntries(func(_ *Source, entry *chain.Entry) {
		if len(links) < maxEntryCount {
			links[entry.Hash] = link{entry.Parent, entry.Block, entry.Offset == 0}
		}
	})
	seals := sealHashes{}
	for current, isHeld := links[best.Hash]; isHeld; current, isHeld = links[current.parent] {
		if current.isFirstOfBlock {
			seals[current.block-1] = current.parent
		}
	}
	return seals, err
}

func (in *Input) visitFirstHandEntries(visit func(*Source, *chain.Entry)) error {
	for _, source := range in.Sources {
		if source.isGateway() {
			continue
		}
		err := source.Store.VisitEntries(func(entry *chain.Entry, _ int64) error {
			visit(source, entry)
			return nil
		})
		if err != nil {
			return fmt.Errorf("read the evidence of %s: %w", source.GetName(), err)
		}
	}
	return nil
}
