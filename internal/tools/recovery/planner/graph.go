package planner

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// maxEntryCount bounds the distinct entries after the base. Each takes about 300 bytes of memory.
	maxEntryCount = 8 << 20
	// maxGatewayCopyCount bounds the signatures of one entry that one gateway can make the planner try.
	maxGatewayCopyCount = 2
)

// entryCopy locates the entry with one signature. No hash covers the signature, so copies can differ in it.
type entryCopy struct {
	source    *Source
	locator   int64
	signature chain.Signature
}

// vertex describes one distinct entry after the base.
type vertex struct {
	position   chain.Position
	parentHash common.Hash
	kind       chain.Kind
	producer   uint8
	isSolo     bool
	// isFirstOfBlock is set for the child of a seal.
	isFirstOfBlock bool
	// copies have distinct signatures. If isSigned is set, the first is valid.
	copies []entryCopy
	// isTrusted is set if a trusted source holds the entry or a valid descendant, or if a certificate covers it.
	isTrusted bool
	// isFirstHand is isTrusted by a producer, a broker or a backup alone.
	isFirstHand bool
	isSigned    bool
	// isFinal is set for a seal that a certificate, a producer or a backup proves final.
	isFinal bool
	// parent and keys are set once the entry is connected. keys has the changes that its chain has recorded.
	parent *vertex
	keys   *chain.Verifier
	// timestamp is the newest block timestamp that the chain of a usable entry has fixed.
	timestamp uint64
	// defect says why the entry or an ancestor may not be part of the result, although it is connected.
	defect error
	// summary and hasVoidMark are set for a connected seal.
	summary     *chain.BlockSummary
	hasVoidMark bool
}

func newVertex(entry *chain.Entry) *vertex {
	return &vertex{
		position: entry.Position(), parentHash: entry.Parent, kind: entry.Kind, producer: entry.Producer,
		isSolo: entry.Solo, isFirstOfBlock: entry.Offset == 0,
	}
}

func (v *vertex) isUsable() bool { return v.keys != nil && v.defect == nil }

// getNextBlock returns the block of the children of v.
func (v *vertex) getNextBlock() uint64 {
	if v.kind == chain.KindSeal {
		return v.position.Block + 1
	}
	return v.position.Block
}

// readEntry returns the copy with a valid signature, with its body decoded.
func (v *vertex) readEntry() (*chain.Entry, error) {
	first := v.copies[0]
	entry, err := first.source.Store.ReadEntry(first.locator)
	if err == nil && (entry.Hash != v.position.Hash || entry.Signature() != first.signature) {
		err = fmt.Errorf("the evidence of %s has changed at %s", first.source.GetName(), v.position)
	}
	if err != nil {
		return nil, err
	}
	return entry, entry.DecodeBody()
}

// graph holds the entries of all sources.
type graph struct {
	base     *vertex
	vertices map[common.Hash]*vertex
	// ordered holds the vertices without base, parents first.
	ordered []*vertex
	// required is the list of changes that the result must have, and requiredKeys its verifier.
	required     chain.Schedule
	requiredKeys *chain.Verifier
	// usedGeneration is the greatest generation in which a producer or a broker has stored a vote or an entry.
	usedGeneration uint64
	// generations holds the same for each source. It omits the gateways, which keep the changes of a replaced chain.
	generations map[*Source]uint64
	// oldestBlocks holds the least block of the quorum entries of each source that has any.
	oldestBlocks map[*Source]uint64
}

func newVerifier(schedule chain.Schedule) (*chain.Verifier, error) {
	verifier, err := chain.NewVerifier(schedule.Genesis)
	if err == nil {
		verifier.SetChanges(schedule.Changes)
	}
	return verifier, err
}

// buildGraph indexes and connects the entries after baseSeal, whose chain has recorded baseSchedule.
func buildGraph(in *Input, baseSeal *chain.Entry, baseSchedule chain.Schedule) (*graph, error) {
	g := &graph{
		vertices: map[common.Hash]*vertex{}, oldestBlocks: map[*Source]uint64{}, generations: map[*Source]uint64{},
	}
	g.base = &vertex{position: baseSeal.Position(), kind: chain.KindSeal, isTrusted: true, isSigned: true}
	g.base.timestamp = baseSeal.Seal().Header.Time
	for _, source := range in.Sources {
		if err := g.addSource(source, in.isTrusted(source)); err != nil {
			return nil, fmt.Errorf("read the evidence of %s: %w", source.GetName(), err)
		}
	}
	isCurrent := func(source *Source) bool { return g.generations[source] == g.usedGeneration }
	var err error
	if g.required, err = in.buildRequiredSchedule(isCurrent); err != nil {
		return nil, err
	}
	if baseSchedule.StartsWith(g.required.Changes) {
		g.required = baseSchedule
	}
	if g.requiredKeys, err = newVerifier(g.required); err != nil {
		return nil, err
	}
	if g.base.keys, err = newVerifier(baseSchedule); err != nil {
		return nil, err
	}
	if err := g.checkChanges(g.base); err != nil {
		return nil, err
	}
	g.ordered = slices.SortedFunc(maps.Values(g.vertices), func(a, b *vertex) int {
		return cmp.Or(cmp.Compare(a.position.Sequence, b.position.Sequence), a.position.Hash.Cmp(b.position.Hash))
	})
	g.vertices[baseSeal.Hash] = g.base
	for _, v := range g.ordered {
		if err := g.connect(v); err != nil {
			return nil, err
		}
	}
	return g, nil
}

func (g *graph) addSource(source *Source, isTrusted bool) error {
	greatestEpoch := max(source.Accepted.Epoch, source.Final.Epoch)
	// An applied plan promises the first epoch of its generation, which nobody leads.
	if chain.GetEpochInGeneration(source.Promised) > 0 {
		greatestEpoch = max(greatestEpoch, source.Promised)
	}
	err := source.Store.VisitEntries(func(entry *chain.Entry, locator int64) error {
		greatestEpoch = max(greatestEpoch, entry.Epoch)
		if oldest, hasEntry := g.oldestBlocks[source]; !entry.Solo && (!hasEntry || entry.Block < oldest) {
			g.oldestBlocks[source] = entry.Block
		}
		if isCoveredByFinal(entry.Position(), g.base.position) {
			return nil
		}
		v := g.vertices[entry.Hash]
		if v == nil {
			if len(g.vertices) == maxEntryCount {
				return fmt.Errorf("%w: more than %d follow block %d; collect a newer backup",
					ErrTooManyEntries, maxEntryCount, g.base.position.Block)
			}
			v = newVertex(entry)
			g.vertices[entry.Hash] = v
		}
		v.isTrusted = v.isTrusted || isTrusted
		v.isFirstHand = v.isFirstHand || !source.isGateway()
		v.addCopy(entryCopy{source, locator, entry.Signature()})
		return nil
	})
	if !source.isGateway() {
		g.generations[source] = chain.GetGeneration(greatestEpoch)
		g.usedGeneration = max(g.usedGeneration, g.generations[source])
	}
	return err
}

func (v *vertex) addCopy(added entryCopy) {
	sameSourceCount := 0
	for _, held := range v.copies {
		if held.signature == added.signature {
			return
		}
		if held.source == added.source {
			sameSourceCount++
		}
	}
	if !added.source.isGateway() || sameSourceCount < maxGatewayCopyCount {
		v.copies = append(v.copies, added)
	}
}

// isCoveredByFinal reports whether the final seal has settled the block of position. An entry of a later generation
// belongs to another chain, whatever its block.
func isCoveredByFinal(position, final chain.Position) bool {
	return position.Block <= final.Block && chain.GetGeneration(position.Epoch) <= chain.GetGeneration(final.Epoch)
}

// connect checks the signature of v, and links it to its parent if that is connected. It fails only if a read does.
func (g *graph) connect(v *vertex) error {
	parent := g.vertices[v.parentHash]
	hasParent := parent != nil && parent.keys != nil &&
		v.position.Sequence == parent.position.Sequence+1 && v.position.Block == parent.getNextBlock()
	entry, err := v.findSignedCopy(g.selectKeys(parent))
	if err != nil || entry == nil || !hasParent {
		return err
	}
	v.parent, v.keys, v.defect = parent, parent.keys, parent.defect
	if v.defect != nil {
		return nil
	}
	if v.kind != chain.KindBatch && entry.DecodeBody() != nil {
		v.defect = fmt.Errorf("%w: %w", ErrInvalidChain, entry.DecodeBody())
		return nil
	}
	v.timestamp = max(parent.timestamp, entry.Timestamp)
	if v.kind == chain.KindSeal {
		v.timestamp = max(v.timestamp, entry.Seal().Header.Time)
		v.summary = new(chain.SummarizeBlock(entry))
		_, v.hasVoidMark = chain.GetVoidMark(entry.Seal().Header)
	}
	if v.kind == chain.KindNotice && entry.ConfigChange() != nil {
		extended, err := parent.keys.GetSchedule().Extend(entry.ConfigChange())
		if err != nil {
			v.defect = fmt.Errorf("%w: %s: %w", ErrInvalidChain, v.position, err)
			return nil
		}
		if v.keys, err = newVerifier(extended); err != nil {
			return err
		}
	}
	v.defect = g.checkChanges(v)
	return nil
}

// selectKeys returns the verifier for the children of v and for certificates of v, which may be nil or unconnected.
// A usable chain that lacks a required change has not reached its height, so both lists give it the same keys.
func (g *graph) selectKeys(v *vertex) *chain.Verifier {
	if v != nil && v.isUsable() && len(v.keys.GetSchedule().Changes) > len(g.required.Changes) {
		return v.keys
	}
	return g.requiredKeys
}

// findSignedCopy returns the entry with a signature that keys accept, or nil. It makes that copy the first.
func (v *vertex) findSignedCopy(keys *chain.Verifier) (*chain.Entry, error) {
	for index, candidate := range v.copies {
		entry, err := candidate.source.Store.ReadEntry(candidate.locator)
		if err != nil {
			return nil, fmt.Errorf("read the evidence of %s: %w", candidate.source.GetName(), err)
		}
		if keys.VerifyEntry(entry) {
			v.copies[0], v.copies[index] = candidate, v.copies[0]
			v.isSigned = true
			return entry, nil
		}
	}
	return nil, nil
}

// checkChanges returns an error unless the chain of v has every required change, or can still record the missing ones.
func (g *graph) checkChanges(v *vertex) error {
	recorded := v.keys.GetSchedule()
	if v.parent != nil && v.keys == v.parent.keys && v.kind != chain.KindSeal {
		// The parent has passed with the same arguments.
		return nil
	}
	if recorded.StartsWith(g.required.Changes) {
		return nil
	}
	if !g.required.StartsWith(recorded.Changes) {
		return fmt.Errorf("%w: up to block %d the chain has recorded other changes", ErrChangeList, v.position.Block)
	}
	for _, change := range g.required.Changes[len(recorded.Changes):] {
		if change.CheckNotice(v.getNextBlock()) != nil {
			return fmt.Errorf("%w: up to block %d the chain has not recorded this change: %s",
				ErrChangeList, v.position.Block, &change)
		}
	}
	return nil
}

// trustAncestors extends the trust in each signed entry to its ancestors, which its hash covers.
func (g *graph) trustAncestors() {
	for _, v := range slices.Backward(g.ordered) {
		if parent := g.vertices[v.parentHash]; parent != nil && v.isTrusted && v.isSigned {
			parent.isTrusted = true
			parent.isFirstHand = parent.isFirstHand || v.isFirstHand
		}
	}
}

// exclude gives v and its descendants a defect.
func (g *graph) exclude(v *vertex, defect error) {
	v.defect = defect
	for _, other := range g.ordered {
		if other.parent != nil && other.defect == nil {
			other.defect = other.parent.defect
		}
	}
}

// listUsableDescendants returns ancestor and the trusted, usable entries that contain it, parents first.
func (g *graph) listUsableDescendants(ancestor *vertex) []*vertex {
	descendants := []*vertex{ancestor}
	isDescendant := map[*vertex]bool{ancestor: true}
	for _, v := range g.ordered {
		if v.isUsable() && v.isTrusted && isDescendant[v.parent] {
			isDescendant[v] = true
			descendants = append(descendants, v)
		}
	}
	return descendants
}

// path is a chain of connected entries that starts with the base.
type path []*vertex

func buildPath(tip *vertex) path {
	var result path
	for v := tip; v != nil; v = v.parent {
		result = append(result, v)
	}
	slices.Reverse(result)
	return result
}

func (p path) getTip() *vertex { return p[len(p)-1] }

// getIndex returns the index of the entry with that sequence number, which p must hold.
func (p path) getIndex(sequence uint64) int { return int(sequence - p[0].position.Sequence) }

func (p path) contains(position chain.Position) bool {
	return position.Sequence >= p[0].position.Sequence && position.Sequence <= p.getTip().position.Sequence &&
		p[p.getIndex(position.Sequence)].position.Hash == position.Hash
}

// findSeal returns the seal of a block, or nil.
func (p path) findSeal(block uint64) *vertex {
	end, _ := slices.BinarySearchFunc(p, block+1, func(v *vertex, next uint64) int {
		return cmp.Compare(v.position.Block, next)
	})
	if end == 0 || p[end-1].kind != chain.KindSeal || p[end-1].position.Block != block {
		return nil
	}
	return p[end-1]
}

// visitBlocks reads p one block at a time. The last call has the entries after the last seal, which may be none.
func (p path) visitBlocks(visit func(entries []*chain.Entry, isSealed bool) error) error {
	var entries []*chain.Entry
	for _, v := range p[1:] {
		entry, err := v.readEntry()
		if err != nil {
			return err
		}
		entries = append(entries, entry)
		if v.kind == chain.KindSeal {
			if err := visit(entries, true); err != nil {
				return err
			}
			entries = nil
		}
	}
	return visit(entries, false)
}
