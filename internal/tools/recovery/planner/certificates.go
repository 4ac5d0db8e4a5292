package planner

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// A retired key stays valid for the blocks before its change, so its thief can sign a fork of those, with certificates.
// A finality certificate also names no entry: other entries, of any epoch, can give the same block hash. Therefore:
//
//  1. A certificate of an untrusted gateway counts only if no producer's key in it is retired. A later certificate by
//     the new keys covers the earlier entries by their hashes.
//  2. A finality certificate vouches for a seal that only gateways hold if the seal's own key is not retired, and no
//     producer, broker or backup has a seal of that block hash.
//  3. An entry that only gateways hold counts for nothing if it conflicts with a seal that is proven final.

// certificateSet holds the certificates that count, of the blocks after the base, in the order of their blocks.
type certificateSet struct {
	preconfirmations []*chain.Certificate
	finality         []chain.FinalityCertificate
}

// verifyCertificates returns the certificates that count, and marks the entries that they cover in g.
func verifyCertificates(g *graph, in *Input) *certificateSet {
	seals := map[chain.BlockSummary][]*vertex{}
	for _, v := range g.ordered {
		if v.summary != nil {
			seals[*v.summary] = append(seals[*v.summary], v)
		}
	}
	byPrefix := map[chain.Prefix]*chain.Certificate{}
	byBlock := map[chain.BlockSummary]chain.FinalityCertificate{}
	for _, source := range in.Sources {
		isTrusted := in.isTrusted(source)
		for _, certificate := range source.Certificates {
			if byPrefix[certificate.Prefix] == nil && g.acceptPreconfirmation(certificate, isTrusted) {
				byPrefix[certificate.Prefix] = certificate
			}
		}
		for _, claimed := range source.FinalityCertificates {
			if _, isKnown := byBlock[claimed.Block]; isKnown {
				continue
			}
			if verified, isValid := g.acceptFinality(claimed, seals[claimed.Block], isTrusted); isValid {
				byBlock[claimed.Block] = verified
			}
		}
	}
	return &certificateSet{
		preconfirmations: slices.SortedFunc(maps.Values(byPrefix), func(a, b *chain.Certificate) int {
			first, second := a.Prefix.Position, b.Prefix.Position
			return cmp.Or(
				cmp.Compare(first.Block, second.Block), cmp.Compare(first.Count,
					second.Count), first.Hash.Cmp(second.Hash))
		}),
		finality: slices.SortedFunc(maps.Values(byBlock), func(a, b chain.FinalityCertificate) int {
			return cmp.Or(cmp.Compare(a.Block.Number, b.Block.Number), a.Block.Hash.Cmp(b.Block.Hash))
		}),
	}
}

// isRetired reports whether a change of keys, pending or not, replaces the key with which a producer signs block.
func isRetired(keys *chain.Verifier, producer uint8, block uint64) bool {
	schedule := keys.GetSchedule()
	newest := schedule.GetKey(chain.SettingProducerKey, producer, chain.NewestBlock)
	return schedule.GetKey(chain.SettingProducerKey, producer, block) != newest
}

// acceptPreconfirmation reports whether certificate counts. If so, it trusts the promised entry.
func (g *graph) acceptPreconfirmation(certificate *chain.Certificate, isFromTrustedSource bool) bool {
	position := certificate.Prefix.Position
	v := g.vertices[position.Hash]
	keys := g.selectKeys(v)
	signer := keys.GetMembers(position.Block).GetEpochOwner(position.Epoch)
	if isCoveredByFinal(position, g.base.position) || !isFromTrustedSource && isRetired(keys, signer, position.Block) ||
		linkauth.New(wire.RoleProducer, keys).IsForged(certificate) {
		return false
	}
	if v != nil {
		v.isTrusted = true
	}
	return true
}

// acceptFinality returns the valid signatures of claimed, and whether they count. If so, it marks those of seals, which
// all end that block, for which they vouch.
func (g *graph) acceptFinality(
	claimed chain.FinalityCertificate, seals []*vertex, isFromTrustedSource bool,
) (_ chain.FinalityCertificate, isValid bool) {
	number := claimed.Block.Number
	if number <= g.base.position.Block {
		return claimed, false
	}
	keys := g.requiredKeys
	if len(seals) > 0 {
		keys = g.selectKeys(seals[0])
	}
	verified := chain.FinalityCertificate{Block: claimed.Block}.Merge(claimed.Signatures, keys)
	hasRetiredKey := slices.ContainsFunc(verified.Signatures, func(signature chain.FinalitySignature) bool {
		return isRetired(keys, signature.Producer, number)
	})
	if !verified.IsComplete() || hasRetiredKey && !isFromTrustedSource {
		return verified, false
	}
	hasFirstHandSeal := slices.ContainsFunc(seals, func(seal *vertex) bool { return seal.isFirstHand })
	for _, seal := range seals {
		if seal.isFirstHand || !hasFirstHandSeal && (seal.isTrusted || !isRetired(keys, seal.producer, number)) {
			seal.isTrusted, seal.isFinal = true, true
		}
	}
	return verified, true
}

// dismissForks takes all weight from the connected entries that only gateways hold and that conflict with the newest
// seal that is proven final.
func (g *graph) dismissForks(sources []*Source) {
	for _, source := range sources {
		if v := g.vertices[source.Final.Hash]; v != nil && source.provesFinal(v) {
			v.isFinal = true
		}
	}
	// A first-hand seal goes first, because a forged one may have any rank.
	for _, mustBeFirstHand := range []bool{true, false} {
		final := g.base
		for _, v := range g.ordered {
			if v.isFinal && v.isUsable() && (v.isFirstHand || !mustBeFirstHand) {
				final = selectHigher(final, v)
			}
		}
		g.dismissConflicts(final)
	}
}

func (g *graph) dismissConflicts(final *vertex) {
	finalPath := buildPath(final)
	conflict := fmt.Errorf("%w: it conflicts with final block %d", ErrInvalidChain, final.position.Block)
	containsFinal := map[*vertex]bool{final: true}
	for _, v := range g.ordered {
		switch {
		case containsFinal[v.parent]:
			containsFinal[v] = true
		case v.parent != nil && !v.isFirstHand && !finalPath.contains(v.position):
			v.isTrusted, v.defect = false, conflict
		}
	}
}
