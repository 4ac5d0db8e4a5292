package simulator

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	defaultProducerCount = 3
	maxProducerCount     = 5
	brokerCount          = 5
	// monitorPeriod is the time between the checks that no message triggers.
	monitorPeriod = 50 * time.Millisecond
	// maxEventsPerMonitorPeriod is far above what any workload causes. More means a message loop.
	maxEventsPerMonitorPeriod = 100_000
	// maxOpensPerMonitorPeriod allows each producer a few changes of role. More means an election loop.
	maxOpensPerMonitorPeriod = 12
)

// settings are the parameters of a cluster that hold for a whole run.
type settings struct {
	// producerCount is 3 or 5. newCluster replaces 0 with defaultProducerCount.
	producerCount int
	gatewayCount  int
	// hasLightGateways makes all gateways but the first light.
	hasLightGateways bool
	turnLength       uint64
	// maxRoundTrip and leaderPriorities are those of the genesis. With changesDistance, changes replace them.
	maxRoundTrip     time.Duration
	leaderPriorities []uint64
	changesDistance  bool
	// blockByteLimit replaces the default of the genesis, unless it is 0.
	blockByteLimit uint64
	// protocolVersion is that of the genesis, or 0 for the newest.
	protocolVersion chain.ProtocolVersion
	// activatesVersion makes the last configuration change activate chain.MaxProtocolVersion.
	activatesVersion bool
	// limits are those of every replica, and its step also that of every sealer. A small window makes the gateways search the archive.
	limits replica.Limits
	// linkDelay and fsyncDuration are the least values. Each message and write takes up to twice as long.
	linkDelay, fsyncDuration time.Duration
	maxClockSkewPPM          int64
	// linkBytesPerSecond is the rate of each node's outgoing link, or 0 for no limit.
	linkBytesPerSecond int
	// loadDuration is how long before each start of a producer its process began.
	loadDuration time.Duration
	// paymentPeriod is the mean time between payments. irregularPercent of them are not plain transfers.
	paymentPeriod    time.Duration
	irregularPercent int
	walletCount      int
	// memoBytes is the size of the memo of each plain transfer of the load.
	memoBytes int
	// hasPaymentTypes makes the first wallet the authority. Unless hasOnlyPlainLoad is set, the load has all types.
	hasPaymentTypes, hasOnlyPlainLoad bool
	// paymentWeight is the number of real payments whose CPU time a sealer spends on each simulated one. With 0, computation is free.
	paymentWeight int
	// changeCount is the number of configuration changes. With 0, signatures are constants unless hasRealSignatures.
	changeCount int
	// offersOnlyCurrentPrices keeps those changes from leaving some payments underpriced.
	offersOnlyCurrentPrices bool
	// hasRealSignatures makes the wallets sign too, as the planner of a recovery requires.
	hasRealSignatures bool
	// forbidsHeightExemptions is set in a random run until its faults exceed those of the log and the loss of one producer.
	forbidsHeightExemptions bool
	// allowsWithdrawnBlocks exempts from the check of views a published block whose producer has stopped, or follows another chain.
	allowsWithdrawnBlocks bool
	// hasLyingNodes disables every check but CheckPanic, because no promise holds while producers or brokers lie.
	hasLyingNodes bool
	// maxSealGap and allowsVoids state what the faults of the run may cost.
	maxSealGap  time.Duration
	allowsVoids bool
}

// getQuorumSize returns the least majority of the producers. The checks do not ask package membership, whose mistakes
// they must find.
func (s *settings) getQuorumSize() int { return (s.producerCount + 1) / 2 }

// getMaxFailureCount returns the number of producers that may be down, or have a lost disk, while a quorum remains.
func (s *settings) getMaxFailureCount() int { return s.producerCount - s.getQuorumSize() }

// cluster is one simulation.
type cluster struct {
	scheduler
	settings
	tracer  Tracer
	genesis *chain.Genesis
	// nodes holds the producers, then the brokers, then the gateways.
	nodes                        []*node
	producers, brokers, gateways nodeSet

	network network
	history history
	clients clients
	// revokedNodes is the chainfixture.TLSKeys.Revoked of every node.
	revokedNodes map[wire.NodeID]bool
	// signingKeys and configuration are nil if signatures are constants.
	signingKeys   signingKeys
	configuration *configurationRecord
	// onElection holds faults that wait for the next proposal or handover.
	onElection []func()
	// reportsOverload makes every producer report a standing queue.
	reportsOverload bool
	// overloadRefusalCount counts the calls that gateways have ended with chainview.ErrOverloaded.
	overloadRefusalCount int

	violation *Violation
	// digest depends on the time and the order of all events.
	digest, eventCount, monitoredEventCount uint64
	monitoredOpenCount                      int
}

// newCluster returns a cluster whose nodes and clients have started.
func newCluster(random *rand.Rand, parameters settings, tracer Tracer) *cluster {
	c := &cluster{scheduler: scheduler{random: random}, settings: parameters, tracer: tracer, genesis: chain.NewDefaultGenesis()}
	c.producerCount = cmp.Or(c.producerCount, defaultProducerCount)
	c.genesis.TurnLength, c.genesis.RecordByteLimit = c.turnLength, chain.MinRecordByteLimit
	c.genesis.SetProtocolVersion(cmp.Or(c.protocolVersion, chain.MaxProtocolVersion))
	c.genesis.BlockByteLimit = cmp.Or(c.blockByteLimit, c.genesis.BlockByteLimit)
	c.genesis.MaxRoundTripMilliseconds = uint64(c.maxRoundTrip.Milliseconds())
	c.genesis.LeaderPriorities = c.leaderPriorities
	c.genesis.ProducerKeys = make([]chain.PublicKey, c.producerCount)
	c.genesis.BrokerKeys = make([]chain.PublicKey, brokerCount)
	c.revokedNodes = map[wire.NodeID]bool{}
	state := c.createWallets()
	if c.changeCount > 0 || c.hasRealSignatures {
		c.createGenesisKeys()
		c.startChanges()
	}
	c.initializeHistory(state)
	c.producers = c.addNodes(wire.RoleProducer, c.producerCount)
	c.brokers = c.addNodes(wire.RoleBroker, brokerCount)
	c.gateways = c.addNodes(wire.RoleGateway, c.gatewayCount)
	for _, n := range c.nodes {
		c.runAfter(c.drawDuration(0, 20*time.Millisecond), n.start)
	}
	c.runAfter(monitorPeriod, c.monitor)
	c.runAfter(200*time.Millisecond, c.generateLoad)
	return c
}

func (c *cluster) addNodes(role wire.Role, count int) (added nodeSet) {
	for index := range count {
		n := &node{cluster: c, id: wire.NodeID{Role: role, Index: uint16(index)}, index: len(c.nodes)}
		n.logger = slog.New(slog.DiscardHandler)
		if c.tracer.Output != nil {
			n.logger = slog.New(slog.NewTextHandler(traceWriter{n}, &slog.HandlerOptions{ReplaceAttr: dropTimeAndLevel}))
		}
		n.disk.isInitialized = true
		n.egress.bytesPerSecond = c.linkBytesPerSecond
		c.nodes, added = append(c.nodes, n), added|n.toSet()
	}
	return added
}

func (c *cluster) getNode(id wire.NodeID) *node {
	firstIndexes := [...]int{wire.RoleBroker: c.producerCount, wire.RoleGateway: c.producerCount + brokerCount}
	return c.nodes[firstIndexes[id.Role]+int(id.Index)]
}

// runFor runs the events of the next duration, unless there is a violation.
func (c *cluster) runFor(duration time.Duration) {
	defer func() {
		if cause := recover(); cause != nil {
			c.fail(CheckPanic, "%v\n%s", cause, debug.Stack())
		}
	}()
	deadline := c.now + duration
	for c.violation == nil && c.heap[0].at <= deadline {
		next := c.takeNext()
		c.digest = (c.digest ^ uint64(c.now)) * 0x100000001b3
		if c.eventCount++; c.eventCount-c.monitoredEventCount > maxEventsPerMonitorPeriod {
			c.fail(CheckBounds, "more than %d events in %s", maxEventsPerMonitorPeriod, monitorPeriod)
		}
		if next.action != nil {
			next.action()
		} else {
			next.receiver.receive(next.input)
		}
	}
	c.now = deadline
}

func (c *cluster) monitor() {
	c.monitoredEventCount, c.monitoredOpenCount = c.eventCount, c.history.openCount+c.history.soloOpenCount
	c.checkSealGap()
	for n := range c.iterate(c.producers) {
		n.updateSealDuty()
	}
	c.runAfter(monitorPeriod, c.monitor)
}

// fail records the first violation, which ends the run.
func (c *cluster) fail(check Check, format string, arguments ...any) {
	if c.violation == nil && (check == CheckPanic || !c.hasLyingNodes) {
		c.violation = &Violation{Check: check, At: c.now, Detail: fmt.Sprintf(format, arguments...)}
		c.trace("VIOLATION %v", c.violation)
	}
}

// Tracer selects what a run prints. The zero value prints nothing. Tracing does not change a run.
type Tracer struct {
	// Output gets the faults, the nodes' logs, the entries and the clients' calls.
	Output io.Writer
	// The messages that are sent from MessagesFrom until MessagesUntil are printed too.
	MessagesFrom, MessagesUntil time.Duration
}

func (c *cluster) trace(format string, arguments ...any) {
	if c.tracer.Output != nil {
		fmt.Fprintf(c.tracer.Output, "%10.6f %s\n", c.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// traceWriter prefixes each log line of a node with the virtual time.
type traceWriter struct{ node *node }

func (w traceWriter) Write(line []byte) (int, error) {
	w.node.cluster.trace("%s %s", w.node, line[:len(line)-1])
	return len(line), nil
}

func dropTimeAndLevel(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey || attribute.Key == slog.LevelKey {
		return slog.Attr{}
	}
	return attribute
}
