package simulator

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

const (
	// simulatedEpoch is the wall clock at the start of a run.
	simulatedEpoch = 1_800_000_000 * time.Second
	// snapshotPercent is the share of the starts behind a peer that download its snapshot.
	snapshotPercent = 25
)

// sealer is the shell and the environment of a producer.Machine.
type sealer struct {
	*node
	machine   *producer.Machine
	processor *processor
	state     *ledger.Ledger
	accounts  *execution.Reader
	// startResubmit is the call of Resubmit that producer.New made, before the embedded gateway existed, or nil.
	startResubmit func()
	// appendedHeight is the newest block that the producer has passed to its archive.
	appendedHeight uint64
	// downloadedHeight is the greatest block that a download has brought, or is bringing.
	downloadedHeight uint64
	// dutySince is the time from which promise 1 holds this producer to seal, or 0 if it does not.
	dutySince time.Duration
	// heldHeight is the greatest height of a seal that this process has loaded, published or stored.
	heldHeight uint64
	// heightExemptAt is the last result of updateHeightExemption.
	heightExemptAt time.Duration
	// runningPeers holds the peers that were running at its last call.
	runningPeers nodeSet
	// votedBlocks holds the blocks of which a peer has sent its finality signature.
	votedBlocks map[chain.BlockSummary]bool
	// isNewChain is set on a first start, which waits for all peers.
	isNewChain, isResigned bool
}

func (n *node) startProducer() {
	c, d := n.cluster, &n.disk
	if source, _ := c.findArchive(n, d.archivedHeight+1); source != nil && c.drawPercent(snapshotPercent) {
		d.archivedHeight = source.sealer.appendedHeight
		c.trace("%s downloads the snapshot of block %d", n, d.archivedHeight)
	}
	state, final := c.buildLedger(d.archivedHeight)
	s := &sealer{node: n, state: state, appendedHeight: final.Block, isNewChain: d.isInitialized || d.state != nil && d.decodeState().Promised == 0}
	s.recordHeldHeight(max(final.Block, chain.GetGreatestHeight(d.entries)))
	s.votedBlocks = map[chain.BlockSummary]bool{}
	n.sealer, s.processor = s, &processor{Builder: commitment.NewBuilder(), sealer: s}
	n.beginVoteRecord()
	var err error
	s.machine, err = producer.New(n.readClock(), producer.Options{
		Genesis: c.genesis, Index: uint8(n.id.Index), Signer: n.newSigner(state.GetSchedule), Environment: s, Roots: s.processor,
		Random: rand.New(rand.NewPCG(c.random.Uint64(), 0)), Logger: n.logger, Ledger: state, Final: final, LoadDuration: c.loadDuration,
		StepPaymentCount: c.limits.StepPaymentCount,
		Stored:           *n.readStored(),
	})
	if err != nil {
		panic(err)
	}
	s.accounts = s.machine.Share()
	n.startFollower(state.CloneWithoutAccounts(), final, s.accounts)
	if s.startResubmit != nil {
		s.startResubmit()
	}
	n.linkProcess = n.addProcess(s.handleMessage, s.step)
}

func (s *sealer) handleMessage(now monotime.Time, received *input) {
	if !s.admitMessage(now, received) {
		return
	}
	message := received.message
	if submit, isSubmit := message.(*wire.Submit); isSubmit {
		message = s.cluster.verifySubmit(submit)
	}
	s.machine.HandleMessage(now, received.from, message)
}

func (s *sealer) step(now monotime.Time) monotime.Time {
	wakeAt := s.machine.Step(now)
	s.keys.FollowLedger(s.machine.GetLedgerState(now))
	s.machine.RecordStepDuration(s.processor.chargeWork() - s.cluster.now)
	return wakeAt
}

// verifySubmit returns a copy of submit with the decoded payments and their senders.
func (c *cluster) verifySubmit(submit *wire.Submit) *wire.Submit {
	verified := *submit
	verified.Payments = slices.Clone(submit.Payments)
	for index := range verified.Payments {
		submission := &verified.Payments[index]
		submission.Payment = new(*c.clients.byHash[chain.ComputeKeccak(submission.Raw)].Payment)
		submission.Sender = submission.Payment.Sender
	}
	return &verified
}

// resign starts a graceful stop.
func (n *node) resign() {
	if n.incarnation != nil {
		s := n.sealer
		n.cluster.trace("%s resigns", n)
		s.isResigned = true
		n.updateSealDuty()
		n.linkProcess.post(0, func(monotime.Time) { s.machine.Resign() })
	}
}

// confirmDisk acts as an operator if the machine has rebooted and the producer has not voted since.
// The first note after a reboot has no durable vote, and proves nothing if a crash interrupts its write.
func (n *node) confirmDisk() {
	if n.incarnation != nil && (n.voteNote == nil || n.voteNote.Durable == rotation.Votes{}) {
		s := n.sealer
		n.linkProcess.post(0, func(monotime.Time) { n.cluster.trace("%s confirms its disk: error %v", n, s.machine.ConfirmDisk()) })
	}
}

// Send implements producer.Environment.
func (s *sealer) Send(to wire.Address, message wire.Message) {
	s.cluster.observeProducerMessage(s.node, to, message)
	s.processor.runAfterWork(func() { s.cluster.send(s.node, false, to, message) })
}

// RequestBlock implements producer.Environment.
func (s *sealer) RequestBlock(number uint64) {
	c := s.cluster
	if number <= s.disk.archivedHeight {
		// It follows a corrupt block.
		s.linkProcess.post(c.fsyncDuration, func(now monotime.Time) { s.machine.HandleBlock(now, c.history.blocks[number]) })
	} else if c.downloadBlock(s.linkProcess, number, s.machine.HandleBlock) == nil {
		return
	}
	s.downloadedHeight = max(s.downloadedHeight, number)
}

// RequestArchivedBlock implements producer.Environment. The model of the archive prunes nothing.
func (s *sealer) RequestArchivedBlock(number uint64) {
	block := s.cluster.history.blocks[number]
	s.linkProcess.post(s.cluster.fsyncDuration, func(monotime.Time) { s.machine.HandleArchivedBlock(number, block, false) })
}

// Resubmit implements producer.Environment.
func (s *sealer) Resubmit(batches []*chain.Entry, firstBlock uint64) {
	f := s.follower
	if f == nil {
		s.startResubmit = func() { s.Resubmit(batches, firstBlock) }
		return
	}
	f.process.post(localDelay, func(monotime.Time) { f.machine.Resubmit(batches, firstBlock) })
}

// GetResubmittedCount implements producer.Environment.
func (s *sealer) GetResubmittedCount() uint64 { return s.follower.machine.GetResubmittedCount() }

// PublishBlock implements producer.Environment.
func (s *sealer) PublishBlock(block *chain.Block) {
	if block != nil {
		s.recordHeldHeight(block.Number())
		s.processor.runAfterWork(func() { s.cluster.recordPublishedBlock(s, block) })
	}
}

// GetShownFinalHeight implements producer.Environment.
func (s *sealer) GetShownFinalHeight() uint64 { return s.follower.getFinalHeight() }

// GetArchivedHeight implements producer.Environment.
func (s *sealer) GetArchivedHeight() uint64 { return s.disk.archivedHeight }

// IsArchiveFull implements producer.Environment.
func (s *sealer) IsArchiveFull() bool {
	return s.disk.maxQueuedBlockCount > 0 && s.appendedHeight >= s.disk.archivedHeight+s.disk.maxQueuedBlockCount
}

// IsVerifierOverloaded implements producer.Environment. Signature checks cost no time.
func (s *sealer) IsVerifierOverloaded(wire.NodeID) bool { return s.cluster.reportsOverload }

// GetVerifierStallDuration implements producer.Environment.
func (*sealer) GetVerifierStallDuration() time.Duration { return 0 }

// StoreVoteNote implements producer.Environment.
func (s *sealer) StoreVoteNote(note rotation.VoteNote) { s.voteNote = &note }

// SignFinality implements producer.Environment.
func (s *sealer) SignFinality(block chain.BlockSummary) chain.Signature {
	return chain.SignFinality(block, uint8(s.id.Index), s.newSigner(s.state.GetSchedule)).Signature
}

// SignWithTLSKey implements producer.Environment and broker.Environment.
func (n *node) SignWithTLSKey(statement []byte) wire.TLSSignature {
	return chainfixture.TLSKeys{Node: n.id}.SignStatement(statement)
}

// AddFinalityVotes implements producer.Environment.
func (s *sealer) AddFinalityVotes(producer uint8, votes []wire.FinalityVote) {
	for _, vote := range votes {
		s.votedBlocks[vote.Block] = s.votedBlocks[vote.Block] || uint16(producer) != s.id.Index
	}
}

// GetUnixTime implements producer.Environment and broker.Environment.
func (n *node) GetUnixTime() uint64 {
	return uint64((simulatedEpoch + n.cluster.now + n.wallClockOffset) / time.Second)
}

// findLeader returns the running producer that leads with the highest promise, or nil.
func (c *cluster) findLeader() (leader *node) {
	var promised uint64
	for n := range c.iterate(c.producers) {
		if n.isRunning() {
			if status := n.getProducerStatus(); status.Leader == uint8(n.id.Index) && status.State.Promised >= promised {
				leader, promised = n, status.State.Promised
			}
		}
	}
	return leader
}

func (n *node) getProducerStatus() producer.Status { return n.sealer.machine.GetStatus(n.readClock()) }
