package broker

import (
	"math/bits"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// fence keeps producers that an operator has declared lost from issuing preconfirmations: the brokers acknowledge no
// entry of a generation below State.FenceGeneration.
//
// Only RaiseFence sets that value, on a majority of the brokers. The others copy it from the reports of their peers.
// A broker that has lost its disk may have been part of that majority, so it stays in recovery until it has heard
// another member of every majority, or all brokers.
type fence struct {
	// reporters is the bit set of the brokers that have reported since the start, and informedReporters that of
	// those without State.IsFenceUnknown.
	reporters, informedReporters uint32
}

// learnFence takes the fence in the report of the other broker with index sender.
func (m *Machine) learnFence(sender uint16, report *wire.BrokerReport) {
	if report.FenceGeneration > m.state.FenceGeneration {
		m.state.FenceGeneration = report.FenceGeneration
		m.needsStateWrite = true
		m.Logger.Info("fence raised", "generation", report.FenceGeneration, "source", wire.Broker(uint8(sender)))
	}
	f := &m.fence
	f.reporters |= 1 << sender
	if !report.IsFenceUnknown {
		f.informedReporters |= 1 << sender
	}
	brokerCount := len(m.Genesis.BrokerKeys)
	meetsEveryMajority := bits.OnesCount32(f.informedReporters) > brokerCount-m.Genesis.BrokerQuorum()
	hasAllReports := bits.OnesCount32(f.reporters) == brokerCount-1
	if m.state.IsFenceUnknown && (meetsEveryMajority || hasAllReports) {
		m.state.IsFenceUnknown = false
		m.needsStateWrite = true
	}
}

func (m *Machine) isFenced(entry *chain.Entry) bool {
	return chain.GetGeneration(entry.Epoch) < m.state.FenceGeneration
}
