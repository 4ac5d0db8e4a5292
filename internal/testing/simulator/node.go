package simulator

import (
	"iter"
	"log/slog"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/broker"
	"github.com/zamora-pay/zanzibar/internal/gateway"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	maxNodeCount    = 32
	partsPerMillion = 1_000_000
)

// nodeSet is a bit set of indexes into cluster.nodes.
type nodeSet uint32

func (s nodeSet) contains(n *node) bool { return s&n.toSet() != 0 }

func (s nodeSet) count() int { return bits.OnesCount32(uint32(s)) }

func (c *cluster) iterate(set nodeSet) iter.Seq[*node] {
	return func(yield func(*node) bool) {
		for remaining := uint32(set); remaining != 0 && yield(c.nodes[bits.TrailingZeros32(remaining)]); remaining &= remaining - 1 {
		}
	}
}

func (c *cluster) drawNode(set nodeSet) *node {
	return drawElement(c.random, slices.Collect(c.iterate(set))...)
}

// drawSubset returns count nodes of set, or all if it has fewer.
func (c *cluster) drawSubset(set nodeSet, count int) (subset nodeSet) {
	for range min(count, set.count()) {
		subset |= c.drawNode(set &^ subset).toSet()
	}
	return subset
}

func (c *cluster) formatSet(set nodeSet) string {
	var names []string
	for n := range c.iterate(set) {
		names = append(names, n.String())
	}
	return strings.Join(names, ",")
}

// node is one machine. Its disk outlives its incarnations.
type node struct {
	cluster *cluster
	id      wire.NodeID
	index   int
	logger  *slog.Logger
	disk    disk
	egress  egress
	// voteNote outlives a producer's process, but not a reboot.
	voteNote *rotation.VoteNote
	// incarnation is nil while the node is down.
	*incarnation
	wallClockOffset time.Duration
	// freezeCount is the number of freezes in force on a gateway.
	freezeCount int
	votes       voteRecord
	keys        *linkauth.KeyState
	// hiddenPauses lists the pauses that the clock did not see. The last may still be in force.
	hiddenPauses []*timeRange
	// extraDownloadDuration is added to each of its block downloads, as the size of a busy block would.
	extraDownloadDuration time.Duration
}

// incarnation is what a node loses when it stops.
type incarnation struct {
	startedAt   time.Duration
	clockOrigin monotime.Time
	skewPPM     int64
	pauseCount  int
	processes   []*process

	// A producer has sealer and follower. A gateway has follower once it has a snapshot.
	sealer   *sealer
	follower *follower
	broker   *broker.Machine
	logRelay *gateway.Relay
	replay   replayWindow
	// linkProcess gets the messages that are not for follower.
	linkProcess *process
	// authenticator is nil on a gateway, and in a run without configuration changes.
	authenticator *linkauth.Authenticator
}

func (n *node) String() string { return n.id.String() }

func (n *node) toSet() nodeSet { return 1 << n.index }

func (n *node) isRunning() bool { return n.incarnation != nil && n.pauseCount == 0 }

// readClock returns the node's monotonic time.
func (n *node) readClock() monotime.Time {
	elapsed := n.getVisibleAge(n.startedAt)
	return n.clockOrigin + elapsed + elapsed*time.Duration(n.skewPPM)/partsPerMillion
}

func (n *node) start() {
	c := n.cluster
	if n.incarnation != nil {
		return
	}
	c.trace("%s starts", n)
	n.incarnation = &incarnation{
		startedAt: c.now, clockOrigin: c.drawDuration(monotime.Origin, 100*monotime.Origin),
		skewPPM: c.random.Int64N(2*c.maxClockSkewPPM+1) - c.maxClockSkewPPM,
	}
	n.initializeKeys()
	switch n.id.Role {
	case wire.RoleProducer:
		n.startProducer()
	case wire.RoleBroker:
		n.startBroker()
	case wire.RoleGateway:
		n.startGateway()
	}
}

// crash stops the node at once. A write in progress may or may not survive.
func (n *node) crash() {
	c := n.cluster
	if n.incarnation == nil {
		return
	}
	c.checkSealGap()
	c.trace("%s crashes", n)
	if n.disk.pending != nil && c.drawPercent(50) {
		n.completeWrite()
	}
	for _, p := range n.processes {
		p.isStopped = true
	}
	if n.follower != nil {
		n.follower.dropCalls()
	}
	n.endHiddenPause()
	n.disk.pending, n.incarnation = nil, nil
}

// pause stops the node's processes until the result is called. Its clock and its disk go on.
func (n *node) pause() (resume func()) {
	c, paused := n.cluster, n.incarnation
	if paused == nil {
		return func() {}
	}
	c.checkSealGap()
	c.trace("%s pauses", n)
	paused.pauseCount++
	n.updateSealDuty()
	return func() {
		if paused.pauseCount--; n.incarnation == paused && paused.pauseCount == 0 {
			c.trace("%s resumes", n)
			for _, p := range paused.processes {
				p.run()
			}
			n.lookUpAfterPause()
		}
	}
}

// input is a message, the result of background work, or, if it has neither, a timer.
type input struct {
	from    wire.Address
	message wire.Message
	sentAt  time.Duration
	handle  func(now monotime.Time)
}

// process is one event loop: it passes in all pending input, and then calls step.
type process struct {
	node          *node
	handleMessage func(now monotime.Time, received *input)
	// step returns the latest time for the next call. It is nil for a process without timers.
	step    func(now monotime.Time) monotime.Time
	mailbox []input
	timerAt time.Duration
	// busyUntil is the end of the last step, which the model of the CPU decides. Input waits until then.
	busyUntil time.Duration
	isStopped bool
}

func (n *node) addProcess(handleMessage func(monotime.Time, *input), step func(monotime.Time) monotime.Time) *process {
	p := &process{node: n, handleMessage: handleMessage, step: step}
	n.processes = append(n.processes, p)
	p.post(0, func(monotime.Time) {})
	return p
}

// post runs handle on the event loop after delay, unless the process has stopped by then.
func (p *process) post(delay time.Duration, handle func(now monotime.Time)) {
	c := p.node.cluster
	c.schedule(c.now+delay, event{receiver: p, input: input{handle: handle}})
}

func (p *process) receive(received input) {
	switch {
	case p.isStopped:
		return
	case received.message != nil || received.handle != nil:
		p.mailbox = append(p.mailbox, received)
	case p.timerAt != p.node.cluster.now:
		return
	default:
		p.timerAt = 0
	}
	p.run()
}

func (p *process) run() {
	n, c := p.node, p.node.cluster
	if p.isStopped || n.pauseCount > 0 {
		return
	}
	if c.now < p.busyUntil {
		p.setTimer(p.busyUntil)
		return
	}
	now := n.readClock()
	for index := range p.mailbox {
		if received := &p.mailbox[index]; received.handle != nil {
			received.handle(now)
		} else {
			p.handleMessage(now, received)
		}
	}
	if p.mailbox = p.mailbox[:0]; p.step == nil {
		return
	}
	delay := p.step(now) - now
	if p.isStopped {
		return
	}
	p.setTimer(c.now + delay*partsPerMillion/time.Duration(partsPerMillion+n.skewPPM) + time.Microsecond)
}

func (p *process) setTimer(wakeAt time.Duration) {
	if p.timerAt == 0 || wakeAt < p.timerAt {
		p.timerAt = wakeAt
		p.node.cluster.schedule(wakeAt, event{receiver: p})
	}
}
