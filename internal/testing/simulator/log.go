package simulator

import (
	"slices"
	"sort"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/broker"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// brokerRetentionBytes is small enough for the brokers to prune after a burst of large payments.
const brokerRetentionBytes = 256 << 10

// maxBrokerLoadDuration bounds the time for which a started broker lacks its older entries.
const maxBrokerLoadDuration = 3 * time.Second

func (n *node) startBroker() {
	c, stored := n.cluster, slices.Clone(n.disk.entries)
	// The broker starts with the fewest entries that it permits, and gets the others later.
	olderCount := sort.Search(len(stored), func(index int) bool { return !broker.CanStartWith(stored[index+1:], n.disk.state) })
	machine := broker.New(broker.Options{
		Genesis: c.genesis, Index: uint8(n.id.Index), Signer: n.newSigner(n.keys.Final.GetSchedule), Keys: n.keys.Final, Environment: n, Logger: n.logger,
		RecordByteLimit: int(c.genesis.RecordByteLimit), RetentionBytes: brokerRetentionBytes, Entries: stored[olderCount:], IsPartial: olderCount > 0,
		State: n.readBrokerState(), IsDiskLost: n.disk.needsRecovery || n.disk.state == nil && !n.disk.isInitialized,
		AreKeysConfirmed: n.keys.IsConfirmed, GetInstalledChanges: n.keys.GetInstalledChanges,
	})
	n.broker = machine
	n.linkProcess = n.addProcess(func(now monotime.Time, received *input) {
		if n.admitMessage(now, received) {
			machine.HandleMessage(now, received.from, received.message)
		}
	}, machine.Step)
	if olderCount > 0 {
		c.runAfter(c.drawDuration(time.Millisecond, maxBrokerLoadDuration), func() {
			if n.incarnation != nil && n.broker == machine {
				n.linkProcess.receive(input{handle: func(now monotime.Time) { machine.HandleStored(now, stored[:olderCount], true) }})
			}
		})
	}
}

// Send implements wire.Sender for a broker and for the relay of a gateway.
func (n *node) Send(to wire.Address, message wire.Message) {
	if n.broker != nil {
		n.cluster.observeBrokerMessage(n, message)
	}
	n.cluster.send(n, false, to, message)
}

// refuseRecords makes a broker refuse every entry above byteLimit until the result is called.
func (n *node) refuseRecords(byteLimit int) (heal func()) {
	if n.incarnation == nil {
		return func() {}
	}
	c, machine := n.cluster, n.broker
	c.trace("%s refuses records above %d bytes", n, byteLimit)
	machine.RecordByteLimit = byteLimit
	return func() { machine.RecordByteLimit = int(c.genesis.RecordByteLimit) }
}

// replayWindow holds the last answers that a gateway relayed, indexed by producer and broker.
type replayWindow struct {
	views, acks [maxProducerCount][brokerCount]wire.Message
}

// relay passes on a message of wire.LaneLog. A frozen gateway answers at once from its window instead.
// It cannot change a nonce, because the broker's signature covers it.
func (n *node) relay(_ monotime.Time, received *input) {
	if n.freezeCount == 0 {
		switch message := received.message.(type) {
		case *wire.LogView:
			n.replay.views[message.Producer][message.Broker] = message
		case *wire.AppendAck:
			n.replay.acks[message.Producer][message.Ack.Broker] = message
		}
		n.logRelay.HandleMessage(received.from, received.message)
		return
	}
	var answers []wire.Message
	switch received.message.(type) {
	case *wire.LogRead:
		answers = n.replay.views[received.from.Node.Index][:]
	case *wire.Append:
		answers = n.replay.acks[received.from.Node.Index][:]
	}
	for _, answer := range answers {
		if answer != nil {
			n.cluster.history.replayCount++
			n.Send(received.from, answer)
		}
	}
}

// freeze cuts gateways from the brokers, and makes them replay old answers, until the result is called.
func (c *cluster) freeze(gateways nodeSet) (heal func()) {
	healLinks := c.addLinkFault("freeze", linkFault{from: gateways, to: c.brokers, isTwoWay: true, lossPercent: 100})
	for n := range c.iterate(gateways) {
		n.freezeCount++
	}
	return func() {
		healLinks()
		for n := range c.iterate(gateways) {
			n.freezeCount--
		}
	}
}
