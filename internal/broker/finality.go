package broker

import (
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// maxStoredHeartbeatBytes bounds the heartbeat in the state, which every record repeats.
const maxStoredHeartbeatBytes = 32 << 10

// finality holds the heartbeat with the newest committed and final entries that the broker has. It is stored with them, because
// once their producers are lost, nothing else shows the survivor that they are final. It causes no write of its own, which would delay acks.
type finality struct {
	heartbeat *wire.Heartbeat
	encoded   []byte
	// isRestored is set while heartbeat is the one from the disk.
	isRestored bool
}

// recordFinality keeps heartbeat for the next write, unless the broker lacks its positions or has a heartbeat with newer ones.
func (m *Machine) recordFinality(heartbeat *wire.Heartbeat) {
	var known chain.KnownPositions
	if held := m.finality.heartbeat; held != nil {
		known = chain.KnownPositions{Committed: held.Committed, Final: held.Final}
	}
	known.Observe(heartbeat.Committed, heartbeat.Final)
	if known.Committed != heartbeat.Committed || known.Final != heartbeat.Final || m.tree.Get(known.Committed.Hash) == nil || m.tree.Get(known.Final.Hash) == nil {
		return
	}
	if encoded := chain.MustEncodeRLP(heartbeat); len(encoded) <= maxStoredHeartbeatBytes {
		m.finality = finality{heartbeat: heartbeat, encoded: encoded}
	}
}

// getStoredHeartbeat returns the value of wire.LogView.Stored for read.
func (m *Machine) getStoredHeartbeat(read *wire.LogRead) *wire.Heartbeat {
	if f := &m.finality; f.heartbeat != nil && f.heartbeat.Committed.Block >= read.Block && (m.isRecovering || f.isRestored) {
		return f.heartbeat
	}
	return nil
}
