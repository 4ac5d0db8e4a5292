package simulator

import (
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// localDelay is the greatest delay between the two event loops of a producer.
	localDelay = 30 * time.Microsecond
	// byteDuration gives a link 1 GB/s.
	byteDuration = time.Nanosecond
	// maxWithheldCount is the number of messages that the buffers of the links under one cut hold.
	maxWithheldCount = 4096
)

// linkFault affects the messages from one set of nodes to another.
type linkFault struct {
	from, to   nodeSet
	isTwoWay   bool
	matches    func(message wire.Message) bool
	delay      time.Duration
	isDripping bool
	// isWithholding delivers the messages when the fault ends.
	isWithholding                 bool
	lossPercent, duplicatePercent int
	// reorderPercent of the messages arrive up to maxReorderDelay late, as from a connection that was replaced.
	reorderPercent  int
	maxReorderDelay time.Duration

	startedAt time.Duration
	withheld  []transmission
}

func (f *linkFault) covers(sender, receiver *node) bool {
	return f.from.contains(sender) && f.to.contains(receiver) || f.isTwoWay && f.to.contains(sender) && f.from.contains(receiver)
}

// transmission is a message in transit. It is lost if the receiving process stops.
type transmission struct {
	sender   *node
	receiver *process
	input    input
}

// network delivers the messages of each link in order, unless a fault says otherwise.
type network struct {
	faults []*linkFault
	// rewriteMessage, unless it is nil, returns what a node of another release would send in place of message.
	rewriteMessage func(sender *node, message wire.Message) wire.Message
	// observeMessage, unless it is nil, is called for each message that a node sends.
	observeMessage func(sender *node, to wire.Address, message wire.Message)
	// lastArrival is indexed by sender, receiver and lane.
	lastArrival [maxNodeCount][maxNodeCount][wire.LaneClient + 1]time.Duration
	// latestArrival is the greatest value in lastArrival.
	latestArrival time.Duration
}

// send carries a message of sender. isFromFollower is set if a gateway machine sent it.
func (c *cluster) send(sender *node, isFromFollower bool, to wire.Address, message wire.Message) {
	if c.network.rewriteMessage != nil {
		message = c.network.rewriteMessage(sender, message)
	}
	if c.network.observeMessage != nil {
		c.network.observeMessage(sender, to, message)
	}
	receiver := c.getNode(to.Node)
	if c.now >= c.tracer.MessagesFrom && c.now < c.tracer.MessagesUntil {
		c.trace("  %s > %s %s", sender, to, formatMessage(message))
	}
	if receiver.incarnation == nil {
		return
	}
	target := receiver.linkProcess
	if to.Lane == wire.LaneClient && !isFromFollower {
		if receiver.follower == nil {
			return
		}
		target = receiver.follower.process
	}
	t := transmission{sender, target, input{from: wire.Address{Node: sender.id, Lane: to.Lane}, message: message, sentAt: c.now}}
	if !sender.isEgressLimited() {
		c.transmit(t)
		return
	}
	sender.sendBytes(receiver, to.Lane, wire.EstimateBytes(message), func() { c.transmit(t) })
}

func (c *cluster) transmit(t transmission) {
	receiver, byteCount := t.receiver.node, wire.EstimateBytes(t.input.message)
	if byteCount > wire.MaxMessageBytes {
		c.fail(CheckBounds, "%s sent a %T of %d bytes", t.sender, t.input.message, byteCount)
	}
	arrivalAt, isOrdered := c.now+c.drawDuration(c.linkDelay, 2*c.linkDelay), true
	faults, content := c.network.faults, event{receiver: t.receiver, input: t.input}
	if receiver == t.sender {
		arrivalAt, faults = c.now+c.drawDuration(1, localDelay), nil
	}
	for _, fault := range faults {
		if !fault.covers(t.sender, receiver) || fault.matches != nil && !fault.matches(t.input.message) {
			continue
		}
		if fault.isWithholding && len(fault.withheld) < maxWithheldCount {
			fault.withheld = append(fault.withheld, t)
		}
		if fault.isWithholding || c.drawPercent(fault.lossPercent) {
			return
		}
		arrivalAt += fault.delay
		if fault.isDripping {
			arrivalAt += c.now - fault.startedAt
		}
		if c.drawPercent(fault.duplicatePercent) && isRepeatable(t.input.message) {
			c.schedule(arrivalAt+c.drawDuration(0, fault.maxReorderDelay), content)
		}
		if c.drawPercent(fault.reorderPercent) {
			arrivalAt, isOrdered = arrivalAt+c.drawDuration(0, fault.maxReorderDelay), false
		}
	}
	if last := &c.network.lastArrival[t.sender.index][receiver.index][t.input.from.Lane]; isOrdered {
		arrivalAt = max(arrivalAt, *last) + time.Duration(byteCount)*byteDuration
		*last, c.network.latestArrival = arrivalAt, max(c.network.latestArrival, arrivalAt)
	}
	c.schedule(arrivalAt, content)
}

// isRepeatable reports whether package wire permits a second copy of message.
func isRepeatable(message wire.Message) bool {
	switch message.(type) {
	case *wire.Submit, *wire.Refusals:
		return false
	default:
		return true
	}
}

// addLinkFault applies fault until the result is called.
func (c *cluster) addLinkFault(description string, fault linkFault) (heal func()) {
	fault.startedAt = c.now
	c.network.faults = append(c.network.faults, &fault)
	c.trace("fault begins: %s, %s > %s, two-way %t", description, c.formatSet(fault.from), c.formatSet(fault.to), fault.isTwoWay)
	return func() {
		if !slices.Contains(c.network.faults, &fault) {
			return
		}
		c.trace("fault ends: %s, %s > %s", description, c.formatSet(fault.from), c.formatSet(fault.to))
		c.network.faults = slices.DeleteFunc(c.network.faults, func(other *linkFault) bool { return other == &fault })
		for _, t := range fault.withheld {
			c.transmit(t)
		}
	}
}

// cut silences the links between two sets in both directions.
func (c *cluster) cut(first, second nodeSet, isWithholding bool) (heal func()) {
	return c.addLinkFault("cut", linkFault{from: first, to: second, isTwoWay: true, lossPercent: 100, isWithholding: isWithholding})
}

// getRoundTrip returns the duration of a request on a connection of its own, or false if it cannot succeed.
func (c *cluster) getRoundTrip(client, server *node) (time.Duration, bool) {
	roundTrip := c.drawDuration(2*c.linkDelay, 4*c.linkDelay)
	for _, fault := range c.network.faults {
		if client != server && fault.matches == nil && (fault.covers(client, server) || fault.covers(server, client)) {
			if fault.isWithholding || fault.lossPercent == 100 {
				return 0, false
			}
			roundTrip += 2 * fault.delay
		}
	}
	return roundTrip, server.isRunning()
}
