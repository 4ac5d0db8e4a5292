package planner

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/producer"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
	"github.com/zamora-pay/zanzibar/internal/tools/audit"
)

// The reasons for which BuildProducerDisk refuses.
var (
	ErrAlreadyApplied = errors.New("the plan is already applied")
	ErrAlreadyVoted   = errors.New("the generation of the plan is already in use")
	ErrDiskChanged    = errors.New("the disk has changed since it was collected")
	ErrOtherChain     = errors.New("the disk holds final blocks that the recovered chain may lack")
)

// Producer is a stopped producer, whose disk may be empty.
type Producer struct {
	Index uint8
	// Stored is the contents of its entry store.
	Stored *producer.Stored
	// Archived is the newest seal of its archive, or the zero position.
	Archived chain.Position
	// Signer signs with the keys that Report.Changes give the producer.
	Signer   chain.Signer
	UnixTime uint64
}

// ProducerDisk replaces the contents of a producer's entry store.
type ProducerDisk struct {
	Entries []*chain.Entry
	State   []byte
}

// BuildProducerDisk returns the entry store with which a producer starts. Its archive must first get the state at
// Base, unless it has passed that, and the blocks of VisitFinalBlocks. Its vote note must be deleted.
//
// Every producer gets the whole chain, so no quorum of the new generation can lack it. The store is replaced and not
// extended, because a producer prefers any entry of a higher rank, even one that the plan has rejected.
func (p *Plan) BuildProducerDisk(target Producer) (*ProducerDisk, error) {
	if err := p.checkProducer(target); err != nil {
		return nil, err
	}
	entries, err := p.selectStoredEntries(target.Stored.Entries)
	if err != nil {
		return nil, err
	}
	for _, v := range p.path[p.path.getIndex(p.Final.Sequence)+1:] {
		entry, err := v.readEntry()
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	state, err := target.Stored.BuildRecoveredState(p.Generation, p.Best, p.Final)
	return &ProducerDisk{Entries: append(entries, p.buildVoidBlocks(target)...), State: state}, err
}

func (p *Plan) checkProducer(target Producer) error {
	stored, err := target.Stored.Summarize()
	if err != nil {
		return err
	}
	firstEpoch := chain.GetNextGenerationEpoch(0, p.Generation)
	if stored.Promised > firstEpoch {
		return fmt.Errorf("%w: the producer has promised epoch %d of generation %d",
			ErrAlreadyVoted, chain.GetEpochInGeneration(stored.Promised), chain.GetGeneration(stored.Promised))
	}
	hasState := stored.Promised == firstEpoch && stored.Accepted == p.Best && !stored.NeedsRecovery
	if hasState && p.isHeldBy(target.Stored.Entries) {
		return ErrAlreadyApplied
	}
	for _, entry := range target.Stored.Entries {
		if !isCoveredByFinal(entry.Position(), p.Base) && p.graph.vertices[entry.Hash] == nil {
			return fmt.Errorf("%w: no evidence holds its entry at %s; fence it and plan again",
				ErrDiskChanged, entry.Position())
		}
	}
	final := chain.MaxPosition(stored.Final, target.Archived)
	if final.Block > 0 && !p.isOnChain(final) {
		return fmt.Errorf("%w: it ends at %s; move its data directory away, and apply the plan to an empty one",
			ErrOtherChain, final)
	}
	if final.Block > p.Final.Block {
		return fmt.Errorf("%w: its final block is %d, and that of the plan %d; fence it and plan again",
			ErrDiskChanged, final.Block, p.Final.Block)
	}
	return nil
}

// isHeldBy reports whether entries hold the tip, the restored changes and a seal of Height. Another plan of the same
// generation may have the same best.
func (p *Plan) isHeldBy(entries []*chain.Entry) bool {
	hasEntry := func(matches func(*chain.Entry) bool) bool { return slices.ContainsFunc(entries, matches) }
	recordsLastChange := func(entry *chain.Entry) bool {
		return entry.Kind == chain.KindNotice && entry.ConfigChange() != nil &&
			entry.ConfigChange().ComputeHash() == p.Changes[len(p.Changes)-1].ComputeHash()
	}
	return chain.GetGreatestHeight(entries) >= p.Height &&
		(p.Tip == p.Final || hasEntry(func(entry *chain.Entry) bool { return entry.Hash == p.Tip.Hash })) &&
		(p.RestoredChangeCount == 0 || hasEntry(recordsLastChange))
}

// selectStoredEntries returns what a producer keeps for resubmission: its entries up to the base, and its later batches
// that the plan abandons. Without their opens and seals, those batches form no chain that could win.
func (p *Plan) selectStoredEntries(stored []*chain.Entry) ([]*chain.Entry, error) {
	var kept []*chain.Entry
	for _, entry := range stored {
		if isCoveredByFinal(entry.Position(), p.Base) {
			kept = append(kept, entry)
			continue
		}
		v := p.graph.vertices[entry.Hash]
		couldWin := !v.isSolo && v.position.Outranks(p.Best) && v.parent != nil
		if v.kind != chain.KindBatch || !v.isSigned || couldWin || p.path.contains(v.position) {
			continue
		}
		batch, err := v.readEntry()
		if err != nil && !errors.Is(err, chain.ErrMalformedEntry) {
			return nil, err
		}
		// Nothing has executed this batch, and a producer trusts the senders that its own disk names.
		if err == nil && audit.CheckSenders(p.input.Genesis, batch.Payments()) == nil {
			kept = append(kept, batch)
		}
	}
	return kept, nil
}

// buildVoidBlocks returns a solo chain on the tip that adds no payment and ends with the seal of block Height.
//
// Its void marks cover each position that the lost producers may have promised. It contains best, so the parent rule
// prefers it to any solo chain that would void a part of best. It also records the changes that the chain has lost.
func (p *Plan) buildVoidBlocks(target Producer) []*chain.Entry {
	if p.lastSeal.Block >= p.Height {
		return nil
	}
	block := slices.Clone(p.openEntries)
	tip := p.lastSeal
	if len(block) > 0 {
		tip = block[len(block)-1]
	}
	var built []*chain.Entry
	add := func(entry *chain.Entry) {
		built = append(built, entry)
		block = append(block, entry)
		tip = entry
	}
	schedule := chain.Schedule{Genesis: p.input.Genesis, Changes: p.Changes}
	newHeader := func(kind chain.Kind) chain.EntryHeader {
		return schedule.NewChildHeader(tip, kind, func() uint64 { return target.UnixTime })
	}
	open := newHeader(chain.KindOpen)
	open.Solo, open.Producer = true, target.Index
	add(chain.NewOpen(open, target.Signer))
	restored, recordedCount := p.Changes[len(p.Changes)-p.RestoredChangeCount:], 0
	builder := commitment.NewBuilder()
	builder.Reset(&p.openRoots.State)
	emptyRoots := builder.Finish()
	parameters := &chain.SealParameters{
		Genesis: p.input.Genesis, ConfigChanges: p.Changes, Parent: p.lastSeal.Seal(), Roots: p.openRoots,
		UnixTime: target.UnixTime,
	}
	for tip.Kind != chain.KindSeal || tip.Block < p.Height {
		for ; recordedCount < len(restored); recordedCount++ {
			header := newHeader(chain.KindNotice)
			if header.Block < p.recordBlocks[recordedCount] {
				break
			}
			add(chain.NewConfigChangeEntry(header, &restored[recordedCount], target.Signer))
		}
		parameters.VoidIndex = chain.FindVoidIndex(block, true)
		add(chain.NewSeal(newHeader(chain.KindSeal), parameters, target.Signer))
		parameters.Parent, parameters.Roots = tip.Seal(), emptyRoots
		block = nil
	}
	return built
}

// VisitFinalBlocks passes RegainedBlocks, and each block after Base and up to Final, to visit, in order.
func (p *Plan) VisitFinalBlocks(visit func(*chain.Block) error) error {
	if err := p.visitEarlierBlocks(visit); err != nil {
		return err
	}
	final := p.path[:p.path.getIndex(p.Final.Sequence)+1]
	return final.visitBlocks(func(entries []*chain.Entry, isSealed bool) error {
		if !isSealed {
			return nil
		}
		return visit(&chain.Block{Entries: entries})
	})
}

// ListCertificates returns the greatest certificate of each block whose signed entries are all in the recovered chain.
func (p *Plan) ListCertificates() []chain.BlockCertificates {
	var listed []chain.BlockCertificates
	for _, certificate := range slices.Backward(p.certificates.preconfirmations) {
		block := certificate.Prefix.Position.Block
		isListed := len(listed) > 0 && listed[len(listed)-1].Block == block
		isAbsent := func(prefix chain.Prefix) bool { return !p.path.contains(prefix.Position) }
		if !isListed && !slices.ContainsFunc(certificate.ListPrefixes(), isAbsent) {
			listed = append(listed, chain.BlockCertificates{Block: block, Attached: certificate})
		}
	}
	slices.Reverse(listed)
	return append(p.listEarlierCertificates(), listed...)
}

// ListFinalityCertificates returns those of the blocks of VisitFinalBlocks that the evidence holds, in order.
func (p *Plan) ListFinalityCertificates() []chain.FinalityCertificate {
	return slices.DeleteFunc(slices.Clone(p.certificates.finality), func(certificate chain.FinalityCertificate) bool {
		return !p.hasBlock(certificate.Block)
	})
}
