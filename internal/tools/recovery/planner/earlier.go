package planner

import (
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	archived "github.com/zamora-pay/zanzibar/internal/storage/history"
)

// A producer can have a snapshot without the blocks before it, because it copies those later. The brokers and the
// gateways may hold them. The hash of the base covers them all, so any source will do.

// traceEarlierBlocks sets earlier and RegainedBlocks to those of lacking that the hash links from the base reach.
func (p *Plan) traceEarlierBlocks(lacking archived.Coverage) error {
	p.earlier = nil
	if len(lacking) == 0 {
		return nil
	}
	vertices, err := p.indexEarlierEntries(lacking[0].First)
	if err != nil {
		return err
	}
	current := vertices[p.Base.Hash]
	if current == nil {
		current = vertices[p.baseSeal.Parent]
	}
	var block path
	isSigned := true
	for ; current != nil; current = vertices[current.parentHash] {
		number := current.position.Block
		if !lacking.Covers(number, number) {
			continue
		}
		entry, err := current.findSignedCopy(p.graph.base.keys)
		if err != nil {
			return err
		}
		block, isSigned = append(block, current), isSigned && entry != nil
		if !current.isFirstOfBlock {
			continue
		}
		if isSigned && block[0].kind == chain.KindSeal {
			p.earlier = append(p.earlier, block...)
			p.RegainedBlocks = p.RegainedBlocks.Merge(archived.Coverage{{First: number, Last: number}})
		}
		block, isSigned = nil, true
	}
	slices.Reverse(p.earlier)
	return nil
}

// indexEarlierEntries returns the entries from firstBlock up to the base. The gateways come last, so that they cannot
// use up the bound.
func (p *Plan) indexEarlierEntries(firstBlock uint64) (map[common.Hash]*vertex, error) {
	sources := slices.Clone(p.input.Sources)
	slices.SortStableFunc(sources, func(a, b *Source) int { return compareBools(a.isGateway(), b.isGateway()) })
	vertices := map[common.Hash]*vertex{}
	for _, source := range sources {
		err := source.Store.VisitEntries(func(entry *chain.Entry, locator int64) error {
			v := vertices[entry.Hash]
			if entry.Block < firstBlock || entry.Block > p.Base.Block || v == nil && len(vertices) == maxEntryCount {
				return nil
			}
			if v == nil {
				v = newVertex(entry)
				vertices[entry.Hash] = v
			}
			v.addCopy(entryCopy{source, locator, entry.Signature()})
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return vertices, nil
}

// visitEarlierBlocks passes each of RegainedBlocks to visit, in order.
func (p *Plan) visitEarlierBlocks(visit func(*chain.Block) error) error {
	// The first element of a path is not read.
	return slices.Concat(path{nil}, p.earlier).visitBlocks(func(entries []*chain.Entry, isSealed bool) error {
		if !isSealed {
			return nil
		}
		return visit(&chain.Block{Entries: entries})
	})
}

// listEarlierCertificates returns the greatest valid certificate of each of RegainedBlocks that the evidence holds.
func (p *Plan) listEarlierCertificates() (listed []chain.BlockCertificates) {
	isRegained := map[chain.Position]bool{}
	for _, v := range p.earlier {
		isRegained[v.position] = true
	}
	isAbsent := func(prefix chain.Prefix) bool { return !isRegained[prefix.Position] }
	authenticator, byBlock := linkauth.New(wire.RoleProducer, p.graph.base.keys), map[uint64]chain.BlockCertificates{}
	for _, source := range p.input.Sources {
		for _, certificate := range source.Certificates {
			if !slices.ContainsFunc(certificate.ListPrefixes(), isAbsent) && !authenticator.IsForged(certificate) {
				block := certificate.Prefix.Position.Block
				byBlock[block] = byBlock[block].Merge(chain.BlockCertificates{Block: block, Attached: certificate})
			}
		}
	}
	for _, block := range slices.Sorted(maps.Keys(byBlock)) {
		listed = append(listed, byBlock[block])
	}
	return listed
}
