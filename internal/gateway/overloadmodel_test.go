package gateway

import (
	"cmp"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/producer/sequencer"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// The cluster model joins real gateways and a real sequencer by one queue of signature checks, which is the only
// bottleneck. Its time is virtual, and its one block is never sealed. The shedders rotate as if it were.

const (
	modelStep = 5 * time.Millisecond
	// modelCommitDelay is the time from the execution of a batch until the gateways see it as accepted.
	modelCommitDelay = 15 * time.Millisecond
	modelWalletCount = 100_000
	modelCallTimeout = 5 * time.Second
	linkDelayPeriod  = 50 * time.Millisecond
	pauseProbability = 0.2
	maxModelCallTime = 150 * time.Millisecond
	// A wallet resends in nonce order, in bursts, and holds its new payments meanwhile.
	modelResendBurst    = 256
	minModelResendDelay = 10 * time.Millisecond
	maxModelResendDelay = 320 * time.Millisecond
)

var modelLeader = getClientAddress(wire.Producer(0))

// modelLoad describes a run. Rates are per second.
type modelLoad struct {
	capacity, gatewayCount int
	// The rate is surgeRate from surgeStart to surgeEnd, and otherwise baseRate. All calls together may reach callRate.
	baseRate, surgeRate, callRate  int
	surgeStart, surgeEnd, duration time.Duration
	// With isSpread, each response goes to the next gateway. Otherwise only a failure changes the gateway.
	isSpread  bool
	batchSize int
	// zipf is the exponent of the senders' distribution. With 0 they are uniform, and with isOneSender all the same.
	zipf        float64
	isOneSender bool
	// The checks stop for stallDuration, stallDelay after surgeStart. The Submit that arrives at surgeStart is late by
	// reorderDelay.
	stallDuration, stallDelay, reorderDelay time.Duration
	// With pauseProbability, a gateway or the checks pause after a step for up to maxPause, as on busy cores.
	maxPause time.Duration
	// A gateway's link delays its messages, in their order, by up to maxLinkDelay, which is drawn anew each linkDelayPeriod.
	maxLinkDelay time.Duration
}

type modelPayment struct {
	*chain.Payment
	wallet       *modelWallet
	gateway      int
	scheduledAt  monotime.Time
	sentAt       monotime.Time
	attemptCount int
}

type modelWallet struct {
	address  common.Address
	nonce    uint64
	failover int
	// failed ascends by nonce, and precedes held.
	failed, held []*modelPayment
	resendAt     monotime.Time
	// newCount payments were held since the last burst or backoff, and add to the next burst.
	newCount int
}

func (w *modelWallet) hasBacklog() bool { return len(w.failed)+len(w.held) > 0 }

type modelGateway struct {
	*Machine
	leaderInbox
	outgoing    []*modelPayment
	pausedUntil monotime.Time
	// linkDelay is the present delay of the link, and arrivalAt when its newest message arrives.
	linkDelay time.Duration
	arrivalAt monotime.Time
	received  []wire.Message
}

// modelSecond counts the events of one second.
type modelSecond struct {
	confirmedCount, failedCount, checkCount int
	// slowCount confirmed calls took over maxModelCallTime.
	slowCount int
	// worstLatency is from the scheduled time, among the payments that were confirmed in this second.
	worstLatency time.Duration
}

type clusterModel struct {
	modelLoad
	now       monotime.Time
	genesis   *chain.Genesis
	sequencer *sequencer.Sequencer
	committed chain.Position
	gateways  []*modelGateway
	wallets   []modelWallet
	payments  map[common.Hash]*modelPayment
	drawIndex func() uint64
	// checks is the queue of signature checks, and backlogged the wallets with a backlog, in the order of their turns.
	checks     []*wire.Submit
	backlogged []*modelWallet
	// checkBudget is the capacity that has accrued during the pause of the checks.
	checkBudget       int
	checksPausedUntil monotime.Time
	events            map[monotime.Time][]func()
	seconds           []modelSecond
}

// unusedRoots is the sequencer.RootBuilder of a block that is never sealed.
type unusedRoots struct{ sequencer.RootBuilder }

func (unusedRoots) Reset(*chain.Lattice)              {}
func (unusedRoots) Add(*chain.Entry, []ledger.Change) {}
func (unusedRoots) GetBacklogCount() int              { return 0 }
func (unusedRoots) BeginCheckpoint()                  {}
func (unusedRoots) TakeCheckpoint() []byte            { return nil }

func getModelAddress(index int) (address common.Address) {
	binary.BigEndian.PutUint32(address[:], uint32(index))
	address[common.AddressLength-1] = 1
	return address
}

var getModelNetwork = sync.OnceValues(func() (*chainfixture.Network, *ledger.Ledger) {
	network := chainfixture.NewNetwork(1)
	state := ledger.New(network.Genesis)
	for index := range modelWalletCount {
		if err := state.Fund(getModelAddress(index), allocation.GetDevnetBalance()); err != nil {
			panic(err)
		}
	}
	return network, state
})

func runClusterModel(load modelLoad) []modelSecond {
	network, state := getModelNetwork()
	final, random := network.Genesis.BuildSeal(), rand.New(rand.NewPCG(1, 1))
	m := &clusterModel{
		modelLoad: load, now: monotime.Origin, genesis: network.Genesis, wallets: make([]modelWallet, modelWalletCount),
		payments: map[common.Hash]*modelPayment{}, events: map[monotime.Time][]func(){},
		seconds: make([]modelSecond, load.duration/time.Second),
	}
	switch {
	case load.isOneSender:
		m.drawIndex = func() uint64 { return 0 }
	case load.zipf > 0:
		m.drawIndex = rand.NewZipf(random, load.zipf, 1, modelWalletCount-1).Uint64
	default:
		m.drawIndex = func() uint64 { return random.Uint64N(modelWalletCount) }
	}
	executed, getUnixTime := execution.NewChain(state.Clone(), final), func() uint64 { return final.Timestamp + 1 }
	m.sequencer = sequencer.New(m.genesis, 0, network.Producers[0], executed, unusedRoots{}, getUnixTime)
	open := m.sequencer.Open(3, false, nil)
	m.committed = open.Position()
	for index := range load.gatewayCount {
		g := new(modelGateway)
		g.Machine = New(Options{
			Genesis: m.genesis, ID: wire.Gateway(uint16(index)), Environment: &g.leaderInbox,
			Logger: slog.New(slog.DiscardHandler), Ledger: state.Clone(), Final: final, Limits: replica.DefaultLimits,
		})
		g.HandleMessage(m.now, modelLeader, &wire.Append{Entry: open})
		m.gateways = append(m.gateways, g)
	}
	for ; m.now < monotime.Origin+load.duration; m.now += modelStep {
		for _, run := range m.events[m.now] {
			run()
		}
		delete(m.events, m.now)
		m.sendCalls()
		for _, g := range m.gateways {
			if m.getElapsedTime()%linkDelayPeriod == 0 && m.maxLinkDelay > 0 {
				g.linkDelay = time.Duration(random.Int64N(int64(m.maxLinkDelay))).Truncate(modelStep)
			}
			if m.now >= g.pausedUntil {
				m.stepGateway(g, final)
				g.pausedUntil = m.now + m.drawPause(random)
			}
		}
		m.checkBudget += countPerStep(m.capacity)
		if m.now >= m.checksPausedUntil {
			m.checkSignatures(m.checkBudget)
			m.checkBudget, m.checksPausedUntil = 0, m.now+m.drawPause(random)
		}
		m.stepLeader()
	}
	return m.seconds
}

func (m *clusterModel) drawPause(random *rand.Rand) time.Duration {
	if m.maxPause == 0 || random.Float64() >= pauseProbability {
		return 0
	}
	return time.Duration(random.Float64() * float64(m.maxPause))
}

func (m *clusterModel) getElapsedTime() time.Duration { return m.now - monotime.Origin }

func (m *clusterModel) getSecond() *modelSecond { return &m.seconds[m.getElapsedTime()/time.Second] }

func countPerStep(rate int) int { return int(time.Duration(rate) * modelStep / time.Second) }

func (m *clusterModel) runAfter(delay time.Duration, run func()) {
	m.events[m.now+delay] = append(m.events[m.now+delay], run)
}

func (m *clusterModel) createPayment() *modelPayment {
	index := int(m.drawIndex())
	wallet := &m.wallets[index]
	wallet.address = getModelAddress(index)
	p := &modelPayment{wallet: wallet, gateway: index, scheduledAt: m.now}
	p.Payment = buildUnsignedTransfer(m.genesis, wallet.address, wallet.nonce)
	if m.isSpread {
		p.gateway = len(m.payments) / m.batchSize
	}
	wallet.nonce++
	m.payments[p.Hash] = p
	return p
}

func (m *clusterModel) sendCalls() {
	rate, budget := m.baseRate, countPerStep(m.callRate)
	if elapsed := m.getElapsedTime(); elapsed >= m.surgeStart && elapsed < m.surgeEnd {
		rate = m.surgeRate
	}
	send := func(payments ...*modelPayment) {
		for _, p := range payments {
			g := m.gateways[(p.gateway+p.wallet.failover)%len(m.gateways)]
			g.outgoing = append(g.outgoing, p)
		}
		budget -= len(payments)
	}
	for range countPerStep(rate) {
		if p := m.createPayment(); p.wallet.hasBacklog() {
			p.wallet.held = append(p.wallet.held, p)
			p.wallet.newCount++
		} else {
			send(p)
		}
	}
	for visitCount := len(m.backlogged); visitCount > 0 && budget > 0; visitCount-- {
		wallet := takeFirst(&m.backlogged)
		if m.now >= wallet.resendAt {
			burstCount := min(modelResendBurst+wallet.newCount, budget)
			failedCount := min(len(wallet.failed), burstCount)
			heldCount := min(len(wallet.held), burstCount-failedCount)
			wallet.newCount = 0
			send(slices.Concat(wallet.failed[:failedCount], wallet.held[:heldCount])...)
			wallet.failed = wallet.failed[failedCount:]
			wallet.held = wallet.held[heldCount:]
			wallet.resendAt = m.now + minModelResendDelay
		} else if wallet.resendAt > m.now+minModelResendDelay {
			wallet.newCount = 0
		}
		if wallet.hasBacklog() {
			m.backlogged = append(m.backlogged, wallet)
		}
	}
}

// submitBatch makes the calls of one response.
func (m *clusterModel) submitBatch(g *modelGateway, batch []*modelPayment) {
	results, remainingCount := make([]error, len(batch)), len(batch)
	var submissions []*chainview.Submission
	for index, p := range batch {
		p.attemptCount++
		p.sentAt = m.now
		finish := func(_ chainview.PaymentRecord, err error) {
			results[index] = err
			remainingCount--
			for other := 0; remainingCount == 0 && other < len(batch); other++ {
				m.handleAnswer(g, batch[other], results[other])
			}
		}
		submissions = append(submissions, &chainview.Submission{
			Payment: p.Payment, Goal: chainview.GoalAccepted, Timeout: modelCallTimeout, Done: finish,
		})
	}
	g.Submit(m.now, submissions...)
}

func (m *clusterModel) handleAnswer(g *modelGateway, p *modelPayment, err error) {
	second, wallet := m.getSecond(), p.wallet
	if err == nil {
		second.confirmedCount++
		if m.now-p.sentAt > maxModelCallTime {
			second.slowCount++
		}
		second.worstLatency = max(second.worstLatency, m.now-p.scheduledAt)
		return
	}
	invalid, isInvalid := errors.AsType[*chainview.InvalidPaymentError](err)
	if isInvalid && !invalid.IsNonceGap {
		panic(err)
	}
	second.failedCount++
	if !isInvalid && m.gateways[(p.gateway+wallet.failover)%len(m.gateways)] == g {
		wallet.failover++
	}
	if !wallet.hasBacklog() {
		m.backlogged = append(m.backlogged, wallet)
	}
	index, _ := slices.BinarySearchFunc(wallet.failed, p.Nonce, func(other *modelPayment, nonce uint64) int {
		return cmp.Compare(other.Nonce, nonce)
	})
	wallet.failed = slices.Insert(wallet.failed, index, p)
	if index == 0 {
		wallet.resendAt = m.now + min(minModelResendDelay<<min(p.attemptCount-1, 16), maxModelResendDelay)
	}
}

func (m *clusterModel) stepGateway(g *modelGateway, final *chain.Entry) {
	for _, message := range g.received {
		g.HandleMessage(m.now, modelLeader, message)
	}
	g.received = nil
	heartbeat := &wire.Heartbeat{
		Counter: uint64(m.now), Live: true, Final: final.Position(), Sealed: final.Position(),
		Epoch: m.committed.Epoch, Tip: m.committed, Committed: m.committed,
	}
	report := &wire.ProducerReport{Nonce: uint64(m.now), Confirmed: true, Heartbeat: heartbeat}
	g.HandleMessage(m.now, modelLeader, report)
	g.admission.shedder.sealedHeight = uint64(m.getElapsedTime() / time.Second)
	for batch := range slices.Chunk(g.outgoing, m.batchSize) {
		m.submitBatch(g, batch)
	}
	g.outgoing = nil
	g.Step(m.now)
	for _, completion := range g.TakeCompletions() {
		completion.Run(new(chain.Payment))
	}
	for _, message := range g.messages {
		submit, isSubmit := message.(*wire.Submit)
		switch {
		case !isSubmit:
		case submit.RouteProbe == nil && m.reorderDelay > 0 && m.getElapsedTime() >= m.surgeStart:
			m.runAfter(m.reorderDelay, func() { m.queueChecks(submit) })
			m.reorderDelay = 0
		case m.maxLinkDelay > 0:
			g.arrivalAt = max(g.arrivalAt, m.now+modelStep+g.linkDelay)
			m.runAfter(g.arrivalAt-m.now, func() { m.queueChecks(submit) })
		default:
			m.queueChecks(submit)
		}
	}
	g.messages = nil
}

func (m *clusterModel) queueChecks(submit *wire.Submit) {
	if submit.RouteProbe != nil {
		// QueueTime holds the time of arrival until the probe leaves the queue.
		submit.RouteProbe.QueueTime = monotime.ToMicroseconds(m.getElapsedTime())
	}
	m.checks = append(m.checks, submit)
}

func (m *clusterModel) deliver(origin wire.NodeID, delay time.Duration, message wire.Message) {
	g := m.gateways[origin.Index]
	m.runAfter(delay, func() { g.received = append(g.received, message) })
}

func (m *clusterModel) checkSignatures(budget int) {
	if stalledTime := m.getElapsedTime() - m.surgeStart - m.stallDelay; stalledTime >= 0 && stalledTime < m.stallDuration {
		return
	}
	for len(m.checks) > 0 && budget > 0 {
		submit := m.checks[0]
		if len(submit.Payments) == 0 {
			if probe := takeFirst(&m.checks).RouteProbe; probe != nil {
				probe.QueueTime = monotime.ToMicroseconds(m.getElapsedTime()) - probe.QueueTime
				m.deliver(submit.Origin, modelStep, probe)
			}
			continue
		}
		submission := takeFirst(&submit.Payments)
		submission.Payment = new(*m.payments[chain.ComputeKeccak(submission.Raw)].Payment)
		submission.Payment.Origin = submit.Origin.NewOrigin(0)
		submission.Sender = submission.Payment.Sender
		m.sequencer.Add(&sequencer.Request{Submission: submission, Origin: submit.Origin, ArrivedAt: m.now})
		m.getSecond().checkCount++
		budget--
	}
}

func (m *clusterModel) stepLeader() {
	for isDue := true; isDue; isDue = m.sequencer.CountQueued() > 0 {
		if m.sequencer.ExecuteBatch(m.now, sequencer.UnlimitedRoom) == 0 {
			continue
		}
		batch, _ := m.sequencer.TakeBatch()
		m.runAfter(modelCommitDelay, func() {
			for _, g := range m.gateways {
				g.HandleMessage(m.now, modelLeader, &wire.Append{Entry: batch})
			}
			m.committed = batch.Position()
		})
	}
	for _, refused := range m.sequencer.TakeRefused(m.now) {
		m.deliver(refused.Request.Origin, modelCommitDelay, &wire.Refusals{Refusals: []wire.Refusal{refused.Refusal}})
	}
	for _, request := range m.sequencer.TakeParkingReport() {
		parked := wire.ParkedPayment{Hash: request.Payment.Hash, Sender: request.Sender}
		m.deliver(request.Origin, modelStep, &wire.Refusals{Parked: []wire.ParkedPayment{parked}})
	}
}
