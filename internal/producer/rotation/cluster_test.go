package rotation

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

const (
	// tickDuration is the duration of each message and of each write.
	tickDuration  = 5 * time.Millisecond
	startUnixTime = 1_800_000_000
)

// testCluster runs machines that write empty blocks, without a ledger, a log or gateways.
type testCluster struct {
	genesis   *chain.Genesis
	random    *rand.Rand
	now       monotime.Time
	producers []*testProducer
	// inTransit holds the deliveries of the next tick.
	inTransit []func()
	// corruptStatus, unless it is nil, may modify each status in transit.
	corruptStatus func(*wire.PeerStatus)
}

type testProducer struct {
	// Machine is nil while the producer is stopped.
	*Machine
	cluster *testCluster
	index   uint8
	// reachable holds the producers that get its messages.
	reachable   membership.Set
	clockOffset uint64
	// entries, state and note outlive the machine. writing is the write in progress, or nil.
	entries    *entrytree.Tree
	state      State
	note       *VoteNote
	writing    *Checkpoint
	isDiskHung bool
}

func newTestCluster(memberCount int, seed uint64) *testCluster {
	genesis := chain.NewDefaultGenesis()
	genesis.ProducerKeys = make([]chain.PublicKey, memberCount)
	genesis.Timestamp = startUnixTime
	c := &testCluster{genesis: genesis, random: rand.New(rand.NewPCG(seed, 1)), now: monotime.Origin}
	for index := range genesis.Members().All() {
		p := &testProducer{cluster: c, index: index, reachable: genesis.Members().Members()}
		p.entries = entrytree.NewRooted(genesis.BuildSeal())
		p.start()
		c.producers = append(c.producers, p)
	}
	return c
}

func (c *testCluster) run(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.now += tickDuration {
		deliveries := c.inTransit
		c.inTransit = nil
		for _, deliver := range deliveries {
			deliver()
		}
		for _, p := range c.producers {
			if p.Machine != nil {
				p.step(c.now)
			}
		}
	}
}

func (p *testProducer) start() {
	var unfinalized []*chain.Entry
	if p.Machine != nil {
		unfinalized = p.entries.GetPath(p.entries.Final().Sequence, p.Head())
	}
	p.writing = nil
	p.Machine = New(p.cluster.now, Options{
		Genesis: p.cluster.genesis, Index: p.index, Tree: p.entries, Entries: unfinalized, Ledger: p, State: p.state,
		VoteNote: p.note, Random: p.cluster.random, Logger: slog.New(slog.DiscardHandler),
	})
}

func (p *testProducer) wipe() {
	p.Machine = nil
	p.entries = entrytree.NewRooted(p.cluster.genesis.BuildSeal())
	p.state = State{NeedsRecovery: true}
	p.note = nil
	p.start()
}

func (*testProducer) IsPrepared(*chain.Entry) bool   { return true }
func (*testProducer) HasPendingChange() bool         { return false }
func (p *testProducer) GetAppliedSeal() *chain.Entry { return p.entries.Final() }

func (p *testProducer) step(now monotime.Time) {
	if p.writing != nil && !p.isDiskHung {
		p.HandleDurable(*p.writing)
		p.state = p.writing.State
		p.storeNote()
		p.writing = nil
	}
	p.Clocks.Observe(startUnixTime+uint64((now-monotime.Origin)/time.Second)+p.clockOffset, 0)
	if seal := p.Finality.FindNewFinal(); seal != nil {
		p.FollowFinal(now, seal)
		p.Finality.CheckFinalizable(seal)
		p.entries.Finalize(seal)
		p.HandleFinalized(now)
	}
	p.perform(now, p.Step(now, 0, new(LogEvidence)))
	if p.writing == nil {
		p.writing = new(p.TakeCheckpoint())
		p.storeNote()
	}
	p.SendStatuses(now, p)
	for peer := range p.members.Peers(p.index) {
		if target, isMissing := p.GetMissing(now, peer); isMissing {
			p.fetch(peer, target)
		}
	}
}

func (p *testProducer) storeNote() {
	if note, isValid := p.Disk.GetVoteNote(p.writing); isValid {
		p.note = &note
	}
}

func (p *testProducer) perform(now monotime.Time, action Action) {
	if action.Kind == ActionOpen || action.Kind == ActionFollowerSeal {
		p.emit(now, newOpen(action.Parent, p.index, action.Epoch, action.IsSolo))
	}
	if action.Kind == ActionSeal || action.Kind == ActionFollowerSeal {
		p.emit(now, p.newSeal(p.Head(), p.SelectBlockTime(now, true)))
		p.SealTimer.HandlePublished(now, p.GetSealedHeight())
	}
}

func newOpen(parent *chain.Entry, producer uint8, epoch uint64, isSolo bool) *chain.Entry {
	header := chain.NewChildHeader(parent, chain.KindOpen)
	header.Producer = producer
	header.Epoch = epoch
	header.Solo = isSolo
	return chain.NewOpen(header, chain.NullSigner{})
}

func (p *testProducer) newSeal(parent *chain.Entry, unixTime uint64) *chain.Entry {
	parentSeal := p.entries.GetLastSeal(parent).Seal()
	return chain.NewSeal(chain.NewChildHeader(parent, chain.KindSeal), &chain.SealParameters{
		Genesis: p.cluster.genesis, Parent: parentSeal, Roots: chain.Roots{State: parentSeal.State}, UnixTime: unixTime,
	}, chain.NullSigner{})
}

func (p *testProducer) emit(now monotime.Time, entry *chain.Entry) {
	p.entries.Insert(entry)
	p.HandleOwnEntry(now, entry)
	for peer := range p.members.Peers(p.index) {
		p.deliver(peer, func(receiver *testProducer) { receiver.receive(entry) })
	}
}

func (p *testProducer) receive(entries ...*chain.Entry) {
	for _, entry := range entries {
		for _, connected := range p.entries.Insert(entry) {
			p.HandleReceivedEntry(p.cluster.now, connected)
		}
	}
}

func (p *testProducer) fetch(peer uint8, target chain.Position) {
	p.deliver(peer, func(source *testProducer) {
		if tip := source.entries.Get(target.Hash); tip != nil {
			path := source.entries.GetPath(0, tip)
			source.deliver(p.index, func(*testProducer) { p.receive(path...) })
		}
	})
}

// Send implements wire.Sender.
func (p *testProducer) Send(to wire.Address, message wire.Message) {
	status := *message.(*wire.PeerStatus)
	if p.cluster.corruptStatus != nil {
		p.cluster.corruptStatus(&status)
	}
	p.deliver(uint8(to.Node.Index), func(receiver *testProducer) {
		receiver.HandleStatus(p.cluster.now, p.index, &status)
	})
}

func (p *testProducer) deliver(peer uint8, handle func(receiver *testProducer)) {
	if !p.reachable.Contains(peer) {
		return
	}
	p.cluster.inTransit = append(p.cluster.inTransit, func() {
		if receiver := p.cluster.producers[peer]; receiver.Machine != nil {
			handle(receiver)
		}
	})
}
