package planner

import (
	"cmp"
	"maps"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// certificateSet holds the valid certificates of the blocks after the base, in the order of their blocks.
type certificateSet struct {
	preconfirmations []*chain.Certificate
	finality         []chain.FinalityCertificate
	// isFinal has the blocks of finality.
	isFinal map[chain.BlockSummary]bool
}

// verifyCertificates returns the valid certificates of sources, and makes g trust the entries that they cover.
func verifyCertificates(g *graph, sources []*Source) *certificateSet {
	seals := map[chain.BlockSummary][]*vertex{}
	for _, v := range g.ordered {
		if v.summary != nil {
			seals[*v.summary] = append(seals[*v.summary], v)
		}
	}
	set := &certificateSet{isFinal: map[chain.BlockSummary]bool{}}
	byPrefix := map[chain.Prefix]*chain.Certificate{}
	for _, source := range sources {
		for _, certificate := range source.Certificates {
			if byPrefix[certificate.Prefix] == nil && g.trustCertified(certificate) {
				byPrefix[certificate.Prefix] = certificate
			}
		}
		for _, claimed := range source.FinalityCertificates {
			if claimed.Block.Number <= g.base.position.Block || set.isFinal[claimed.Block] {
				continue
			}
			keys := g.requiredKeys
			if matching := seals[claimed.Block]; len(matching) > 0 {
				keys = g.selectKeys(matching[0])
			}
			verified := chain.FinalityCertificate{Block: claimed.Block}.Merge(claimed.Signatures, keys)
			if !verified.IsComplete() {
				continue
			}
			set.finality = append(set.finality, verified)
			set.isFinal[verified.Block] = true
			for _, seal := range seals[verified.Block] {
				seal.isTrusted = true
			}
		}
	}
	set.preconfirmations = slices.SortedFunc(maps.Values(byPrefix), func(a, b *chain.Certificate) int {
		first, second := a.Prefix.Position, b.Prefix.Position
		return cmp.Or(
			cmp.Compare(first.Block, second.Block), cmp.Compare(first.Count, second.Count), first.Hash.Cmp(second.Hash))
	})
	slices.SortStableFunc(set.finality, func(a, b chain.FinalityCertificate) int {
		return cmp.Compare(a.Block.Number, b.Block.Number)
	})
	return set
}

// trustCertified reports whether certificate is valid and after the base. If so, it trusts the promised entry.
func (g *graph) trustCertified(certificate *chain.Certificate) bool {
	position := certificate.Prefix.Position
	v := g.vertices[position.Hash]
	if isCoveredByFinal(position, g.base.position) ||
		linkauth.New(wire.RoleProducer, g.selectKeys(v)).IsForged(certificate) {
		return false
	}
	if v != nil {
		v.isTrusted = true
	}
	return true
}
