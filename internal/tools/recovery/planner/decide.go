package planner

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// maxVoidBlockCount bounds the empty blocks of one recovery. Each takes 3 KB of a producer's memory until it is final.
const maxVoidBlockCount = 1 << 17

// decide fills the Report for the selected chain, or refuses that chain.
func (p *Plan) decide() (err error) {
	in, tip := p.input, p.path.getTip()
	p.Report = Report{
		Base: p.graph.base.position, Root: p.root.position, Final: p.findFinal().position, Best: p.best.position,
		Tip: tip.position, KeptBlock: p.best.getNextBlock() - 1,
	}
	p.OldestBlock = p.Base.Block + 1
	for _, source := range in.Sources {
		if source.Node.Role == wire.RoleProducer && source.OldestBlock > 0 {
			p.OldestBlock = min(p.OldestBlock, source.OldestBlock)
		}
	}
	usedGeneration := max(p.graph.usedGeneration, chain.GetGeneration(p.Best.Epoch))
	if p.Generation, err = in.selectGeneration(usedGeneration); err != nil {
		return err
	}
	if err := p.describeHistory(); err != nil {
		return err
	}
	if err := p.checkLosses(); err != nil {
		return err
	}
	if err := p.scheduleLostChanges(); err != nil {
		return err
	}

	p.describeEntries()
	p.describeCertificates()
	p.describeSources(usedGeneration)
	return nil
}

// scheduleLostChanges sets Changes, and gives each required change that the tip lacks the first block that may record
// it. A setting may have to wait for the protocol version that an earlier change activates.
func (p *Plan) scheduleLostChanges() error {
	tip, required := p.path.getTip(), p.graph.required.Changes
	schedule, block := tip.keys.GetSchedule(), tip.getNextBlock()
	p.Changes, p.recordBlocks = schedule.Changes, nil
	for index := len(schedule.Changes); index < len(required); index++ {
		change := &required[index]
		for schedule.CheckRecord(change, block) != nil {
			if block++; change.CheckNotice(block) != nil {
				return fmt.Errorf("%w: no block may record this change: %s", ErrChangeList, change)
			}
			if block > tip.position.Block+maxVoidBlockCount {
				p.DeferredChangeCount = len(required) - index
				return nil
			}
		}
		schedule.Changes = required[:index+1]
		p.Changes, p.recordBlocks = schedule.Changes, append(p.recordBlocks, block)
		p.RestoredChangeCount++
	}
	return nil
}

// findFinal returns the newest seal of path that is proven final. Later ones become final in the new generation.
func (p *Plan) findFinal() *vertex {
	for _, v := range slices.Backward(p.path[p.path.getIndex(p.root.position.Sequence):]) {
		if v.isFinal {
			return v
		}
	}
	return p.root
}

// isBeyondBest reports whether an entry at position would take the place of best if it were usable.
func (p *Plan) isBeyondBest(position chain.Position) bool {
	return position.Outranks(p.Best) && !isCoveredByFinal(position, p.Root) && !p.path.contains(position)
}

// checkLosses sets Losses, and refuses unless the operator has accepted them.
func (p *Plan) checkLosses() error {
	// reason is the error of the first loss.
	var reason error
	addLoss := func(cause error, loss Loss) {
		reason = cmp.Or(reason, cause)
		p.Losses = append(p.Losses, loss)
	}
	for _, loss := range p.input.listUnreadSources() {
		addLoss(ErrUnreadSource, loss)
	}
	if len(p.MissingBlocks) > 0 {
		addLoss(ErrGap, Loss{Evidence: "no source has the final " + FormatBlocks(p.MissingBlocks)})
	}
	var trusted, uncertified *vertex
	for _, v := range p.graph.ordered {
		switch {
		case !v.isSigned || v.isSolo || !p.isBeyondBest(v.position):
		case v.isTrusted && (v.isFirstHand || v.position.Block > p.Final.Block):
			trusted = selectHigher(trusted, v)
			// The later entries may not even connect under a wrong list, and would be reported as a gap.
			if reason == nil && errors.Is(v.defect, ErrChangeList) {
				reason = v.defect
			}
		case !v.isTrusted && v.kind == chain.KindSeal && v.defect == nil && v.position.Block > p.Final.Block:
			uncertified = selectHigher(uncertified, v)
		}
	}
	if trusted != nil {
		p.ReplacedBlock = p.findReplacedBlock(trusted)
		holder := trusted.copies[0].source.GetName()
		addLoss(cmp.Or(trusted.defect, ErrGap), Loss{Evidence: holder + " holds an entry", Position: trusted.position})
	}
	for _, source := range p.input.Sources {
		position := chain.MaxPosition(source.Accepted, source.Final)
		if !source.isGateway() && p.isBeyondBest(position) {
			addLoss(ErrGap, Loss{Evidence: source.GetName() + " has accepted an entry", Position: position})
		}
	}
	var certified chain.Position
	for _, certificate := range p.certificates.preconfirmations {
		if p.isBeyondBest(certificate.Prefix.Position) {
			certified = chain.MaxPosition(certified, certificate.Prefix.Position)
		}
	}
	if !certified.IsZero() {
		addLoss(ErrGap, Loss{Evidence: "a certificate preconfirms payments", Position: certified})
	}
	for _, certificate := range slices.Backward(p.certificates.finality) {
		if !p.hasBlock(certificate.Block) {
			position := chain.Position{Block: certificate.Block.Number}
			addLoss(ErrGap, Loss{Evidence: "a finality certificate names a block", Position: position})
			break
		}
	}
	if uncertified != nil {
		cause := ErrGap
		if uncertified.isUsable() {
			cause = ErrUncertified
		}
		holder := uncertified.copies[0].source.GetName()
		addLoss(cause, Loss{Evidence: holder + " holds a seal", Position: uncertified.position, IsUnproven: true})
	}
	if reason == nil || p.input.AcceptLossAfter != nil && *p.input.AcceptLossAfter <= p.getLosslessHeight() {
		return nil
	}
	remedy := "collect more evidence"
	replacedSnapshotBlock := p.findReplacedSnapshotBlock()
	if errors.Is(reason, ErrChangeList) {
		remedy = "give the list that was published last"
	} else if errors.Is(reason, ErrUnreadSource) {
		remedy = "collect it again"
	} else if replacedSnapshotBlock > 0 {
		remedy = fmt.Sprintf(`the storage's snapshot may be of a replaced chain, so run "zanzibar recover collect `+
			`--history --max-snapshot-block %d"`, replacedSnapshotBlock-1)
	} else if p.Losses[0].IsUnproven {
		remedy = "collect more evidence, name a gateway that is not compromised in --trust"
	}
	losses := []string{p.Losses[0].String()}
	// The flag accepts all of them, so none may hide behind a source that the operator knows to be gone.
	for index := 1; index < len(p.Losses) && p.Losses[index-1].Position.Block == 0; index++ {
		losses = append(losses, p.Losses[index].String())
	}
	if p.ReplacedBlock > 0 {
		losses = append(losses, fmt.Sprintf("an earlier recovery may have replaced the blocks from %d on", p.ReplacedBlock))
	}
	return fmt.Errorf("%w: %s, and the recovered chain ends after block %d; %s, or give --accept-loss-after %d",
		reason, strings.Join(losses, ", "), p.KeptBlock, remedy, p.getLosslessHeight())
}

// selectHigher returns the vertex of higher rank. first may be nil.
func selectHigher(first, second *vertex) *vertex {
	if first == nil || second.position.Outranks(first.position) {
		return second
	}
	return first
}

func (p *Plan) hasBlock(block chain.BlockSummary) bool {
	seal := p.path.findSeal(block.Number)
	return seal != nil && seal.summary != nil && *seal.summary == block
}

// describeEntries counts the entries that are not kept, and sets Height.
func (p *Plan) describeEntries() {
	tip := p.path.getTip()
	greatest := tip.getNextBlock()
	if tip.isSolo && tip.kind == chain.KindSeal && tip != p.best && p.RestoredChangeCount == 0 {
		// The solo chain has voided whatever followed best.
		greatest = tip.position.Block
	}
	for _, block := range p.recordBlocks {
		greatest = max(greatest, block)
	}
	for _, loss := range p.Losses {
		greatest = max(greatest, loss.Position.Block)
	}
	for _, v := range p.graph.ordered {
		if !v.isSigned {
			p.ForgedEntryCount++
			continue
		}
		greatest = max(greatest, v.position.Block)
		switch {
		case p.path.contains(v.position) || isCoveredByFinal(v.position, p.Root):
		case !v.isTrusted:
			p.UncertifiedEntryCount++
		case v.kind == chain.KindSeal && v.isSolo:
			p.AbandonedBlockCount++
		}
	}
	p.Height = min(greatest, tip.position.Block+maxVoidBlockCount)
	p.IsHeightLimited = p.Height < greatest
}

// describeCertificates sets Unhonored.
func (p *Plan) describeCertificates() {
	for _, certificate := range p.certificates.preconfirmations {
		position := certificate.Prefix.Position
		if p.path.contains(position) {
			continue
		}
		seal := p.path.findSeal(position.Block)
		wasVoid := seal != nil && seal.hasVoidMark && seal.position.Sequence <= p.Best.Sequence
		p.Unhonored = append(p.Unhonored, UnhonoredCertificate{Position: position, WasVoid: wasVoid})
	}
}

// describeSources sets Sources and the guarantee. A preconfirmed batch is on a majority of the brokers, and a fenced
// broker acknowledges no more of them. So any fenced majority of the original disks includes a holder of each batch.
func (p *Plan) describeSources(usedGeneration uint64) {
	in := p.input
	for _, node := range in.listNodes() {
		isFenced := func(source *Source) bool { return source.Fence > usedGeneration }
		described := SourceReport{
			Name: node.String(), IsLost: in.isLost(node), IsTrusted: slices.Contains(in.Trusted, node),
			IsCollected: in.hasSource(node, func(*Source) bool { return true }),
			IsFenced:    node.Role != wire.RoleGateway && in.hasSource(node, isFenced),
		}
		isDamaged := in.hasSource(node, func(source *Source) bool { return isFenced(source) && !source.IsIntact })
		described.IsWitness = node.Role == wire.RoleBroker && !described.IsLost && !isDamaged &&
			in.hasSource(node, func(source *Source) bool {
				oldest, hasEntries := p.graph.oldestBlocks[source]
				return isFenced(source) && hasEntries && oldest <= p.Root.Block+1
			})
		if described.IsWitness {
			p.WitnessCount++
		}
		p.Sources = append(p.Sources, described)
	}
	for _, name := range []string{"backup", "storage"} {
		if in.hasSource(wire.NodeID{}, func(source *Source) bool { return source.GetName() == name }) {
			p.Sources = append(p.Sources, SourceReport{Name: name, IsCollected: true})
		}
	}
	p.KeepsPreconfirmations = p.WitnessCount >= in.Genesis.BrokerQuorum() &&
		!slices.ContainsFunc(p.Losses, func(loss Loss) bool { return !loss.IsUnproven }) &&
		!slices.ContainsFunc(p.Unhonored, func(certificate UnhonoredCertificate) bool { return !certificate.WasVoid })
}
