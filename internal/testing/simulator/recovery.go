package simulator

import (
	"maps"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/broker"
	"github.com/zamora-pay/zanzibar/internal/producer"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/tools/recovery/planner"
)

// recovery is an operator who runs the steps of "zanzibar recover" on the simulated disks. The planner is the real
// one, so the run needs settings.hasRealSignatures.
type recovery struct {
	*cluster
	// lost holds the nodes whose original disk is gone.
	lost       nodeSet
	generation uint64
	input      planner.Input
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func (c *cluster) listIDs(set nodeSet) (ids []wire.NodeID) {
	for n := range c.iterate(set) {
		ids = append(ids, n.id)
	}
	return ids
}

// collectEvidence copies what every node outside lost holds now. A gateway without a view counts as lost.
func (c *cluster) collectEvidence(lost nodeSet) *recovery {
	r := &recovery{cluster: c, lost: lost}
	for n := range c.iterate(c.gateways &^ lost) {
		if !n.isRunning() || n.follower == nil {
			r.lost |= n.toSet()
		}
	}
	r.input = planner.Input{
		Genesis: c.genesis, Gateways: c.listIDs(c.gateways), Lost: c.listIDs(r.lost),
		Changes: c.history.finalState.GetSchedule().Changes,
	}
	c.trace("the operator collects evidence, without [%s]", c.formatSet(r.lost))
	for n := range c.iterate((c.producers | c.brokers | c.gateways) &^ r.lost) {
		r.collect(n, 0)
	}
	return r
}

func (r *recovery) collect(n *node, fence uint64) {
	var source *planner.Source
	switch n.id.Role {
	case wire.RoleProducer:
		source = n.readProducerDisk()
	case wire.RoleBroker:
		source = n.readBrokerDisk()
	default:
		source = n.readGatewayMemory()
	}
	source.Node = n.id
	source.Fence = fence
	r.input.Sources = append(r.input.Sources, source)
}

func (n *node) readStored() *producer.Stored {
	d := &n.disk
	return &producer.Stored{
		Entries: slices.Clone(d.entries), State: d.state, IsDamaged: d.needsRecovery, IsInitialized: d.isInitialized,
		VoteNote: n.voteNote,
	}
}

func (n *node) readProducerDisk() *planner.Source {
	stored := n.readStored()
	summary := must(stored.Summarize())
	state, seal := n.cluster.buildLedger(n.disk.archivedHeight)
	return &planner.Source{
		IsIntact: !summary.NeedsRecovery, Promised: summary.Promised, Accepted: summary.Accepted,
		Final: chain.MaxPosition(summary.Final, seal.Position()), Snapshot: seal.Position(),
		Changes: state.GetSchedule().Changes, Certificates: summary.Certificates,
		FinalityCertificates: must(stored.ListFinalityCertificates()),
		Store:                &planner.MemoryStore{Entries: stored.Entries, Ledger: state, Seal: seal},
	}
}

func (n *node) readBrokerState() broker.State { return must(broker.DecodeState(n.disk.state)) }

func (n *node) readBrokerDisk() *planner.Source {
	d := &n.disk
	state := n.readBrokerState()
	source := &planner.Source{
		IsIntact: d.state != nil && !d.needsRecovery && !state.MayLackAckedEntries,
		Store:    &planner.MemoryStore{Entries: slices.Clone(d.entries)},
	}
	if n.keys != nil {
		source.Changes, _ = n.keys.GetInstalledChanges()
	}
	if state.Finality != nil {
		source.FinalityCertificates = []chain.FinalityCertificate{*state.Finality}
	}
	return source
}

func (n *node) readGatewayMemory() *planner.Source {
	replica, store := n.follower.machine.Replica(), new(planner.MemoryStore)
	view := replica.View()
	for _, block := range view.Blocks {
		store.Entries = append(store.Entries, block.Entries...)
	}
	store.Entries = slices.Concat(store.Entries, view.Tail, view.Reverted)
	source := &planner.Source{Changes: view.GetFinalSchedule(n.cluster.genesis).Changes, Store: store}
	blocks := map[uint64]bool{}
	for _, entry := range store.Entries {
		blocks[entry.Block] = true
	}
	if replica.IsLight() {
		store.Entries = nil
	}
	for _, block := range slices.Sorted(maps.Keys(blocks)) {
		held := replica.GetCertificates(block)
		if held.Attached != nil {
			source.Certificates = append(source.Certificates, held.Attached)
		}
		for _, detached := range held.Detached {
			source.Certificates = append(source.Certificates, detached.Certificate)
		}
		if certificate, isHeld := replica.Tree().GetFinalityCertificate(block); isHeld {
			source.FinalityCertificates = append(source.FinalityCertificates, certificate)
		}
	}
	return source
}

// fenceBroker stops a broker, and stores generation on its disk.
func (n *node) fenceBroker(generation uint64) {
	n.crash()
	n.cluster.trace("%s is fenced at generation %d", n, generation)
	d := &n.disk
	request := broker.FenceRequest{Generation: generation, IsPlanned: true}
	d.state = must(broker.RaiseFence(d.state, d.needsRecovery || d.state == nil, request))
	d.isInitialized = false
	d.needsRecovery = false
	// The operator discards the copies of a disk from before its fence.
	d.backups = nil
}

// fence stops the surviving producers and brokers, fences the brokers, and collects both again.
func (r *recovery) fence() {
	var greatestEpoch uint64
	for _, source := range r.input.Sources {
		greatestEpoch = max(greatestEpoch, source.Promised)
	}
	r.generation = chain.GetGeneration(chain.GetNextGenerationEpoch(greatestEpoch, r.nodes[0].GetUnixTime()))
	for n := range r.iterate((r.producers | r.brokers) &^ r.lost) {
		n.crash()
		r.collect(n, r.generation)
		if r.brokers.contains(n) {
			n.fenceBroker(r.generation)
		}
	}
}

// apply stops every producer and broker, and writes plan to its disk, which is empty if the node is lost.
func (r *recovery) apply(plan *planner.Plan) {
	r.trace("the operator applies this plan:\n%s", &plan.Report)
	for n := range r.iterate((r.producers | r.brokers) & r.lost) {
		n.wipe()
		delete(r.revokedNodes, n.id)
	}
	r.recordFinal(r.nodes[0], plan.Final)
	for n := range r.iterate(r.producers) {
		r.applyToProducer(plan, n)
	}
	for n := range r.iterate(r.brokers) {
		n.fenceBroker(plan.Generation)
		n.keys = r.newKeyState(n.id)
		n.keys.Final.SetChanges(plan.Changes)
		n.keys.RestoreGeneration(plan.Generation)
	}
	r.forgetLostPayments(plan)
}

func (r *recovery) applyToProducer(plan *planner.Plan, n *node) {
	d := &n.disk
	built := must(plan.BuildProducerDisk(planner.Producer{
		Index: uint8(n.id.Index), Stored: n.readStored(), UnixTime: n.GetUnixTime(),
		Archived: r.history.blocks[d.archivedHeight].SealEntry().Position(),
		Signer: r.newScheduledSigner(n.id, func() chain.Schedule {
			return chain.Schedule{Genesis: r.genesis, Changes: plan.Changes}
		}),
	}))
	d.diskImage = diskImage{entries: built.Entries, state: built.State, archivedHeight: plan.Final.Block}
	d.backups = nil
	d.isLost = false
	n.voteNote = nil
	n.votes = voteRecord{}
	for _, entry := range built.Entries {
		r.recordEntry(entry)
		r.recordDurable(n, entry)
	}
}

// forgetLostPayments withdraws the acceptance of each payment that is neither in the chain of plan nor on a producer's
// disk. An acceptance survives the loss of only one disk.
func (r *recovery) forgetLostPayments(plan *planner.Plan) {
	isKept := func(batch *entryRecord) bool {
		for n := range r.iterate(r.producers) {
			if slices.ContainsFunc(n.disk.entries, func(entry *chain.Entry) bool { return entry.Hash == batch.Hash }) {
				return true
			}
		}
		return r.history.isAncestor(batch.Position(), plan.Tip)
	}
	for _, p := range r.clients.payments {
		if !slices.ContainsFunc(p.batches, isKept) {
			p.acceptedAt = 0
		}
	}
}
