package wire

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/protostruct"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// AppendAck carries a broker's signed ack back to the author of the entry.
type AppendAck struct {
	Producer uint8           `proto:"1"`
	Ack      chain.BrokerAck `proto:"2"`
}

// AppendRefusal tells the author of an entry that a broker will never store it.
type AppendRefusal struct {
	Signed   protostruct.Signed `proto:"1"`
	Producer uint8              `proto:"2"`
	Broker   uint8              `proto:"3"`
	Position chain.Position     `proto:"4"`
	// Signature keeps a gateway from forging refusals, after which the leader would stop appending its block.
	Signature chain.Signature `proto:"5,unsigned"`
}

// Statement returns the bytes that Signature covers.
func (r *AppendRefusal) Statement() []byte { return protostruct.AppendStatement(nil, r) }

// LogRead asks every broker, through a gateway, for a LogView that repeats Nonce.
type LogRead struct {
	Producer uint8  `proto:"1"`
	Nonce    uint64 `proto:"2"`
	// Block is the first that is not final at the reader. A broker whose tip is older must not sign with a key that has retired since.
	Block uint64 `proto:"3"`
}

// LogView is a broker's signed answer to a LogRead. The signature covers the nonce, so a gateway
// that is cut off from the brokers cannot produce one.
type LogView struct {
	Signed   protostruct.Signed `proto:"1"`
	Producer uint8              `proto:"2"`
	Broker   uint8              `proto:"3"`
	Nonce    uint64             `proto:"4"`
	// ReadBlock repeats LogRead.Block.
	ReadBlock uint64 `proto:"5"`
	// Clock is the broker's monotonic time in nanoseconds.
	Clock uint64 `proto:"6"`
	// UnixTime is its wall clock in seconds. It affects only block timestamps.
	UnixTime uint64 `proto:"7"`
	// Tip is the quorum entry of highest rank that the broker holds.
	Tip chain.Position `proto:"8"`
	// Heartbeats holds the newest heartbeat of each producer that has sent one.
	Heartbeats []AgedHeartbeat `proto:"9"`
	// KeyDigest is chain.Schedule.ComputeKeyDigest of the changes that the broker knows.
	KeyDigest common.Hash     `proto:"12"`
	Signature chain.Signature `proto:"13,unsigned"`
	// HasOtherKeys is set by the receiving producer if the view does not confirm the keys that it knows.
	HasOtherKeys bool `proto:"-"`
}

// AgedHeartbeat is a heartbeat with the time since the broker received it, or more if its BrokerClocks show that it was late.
type AgedHeartbeat struct {
	Heartbeat *Heartbeat   `proto:"1"`
	Age       Microseconds `proto:"2"`
}

// GetKeyBlock returns the block whose key signs the view.
func (v *LogView) GetKeyBlock() uint64 { return max(v.Tip.Block, v.ReadBlock) }

// Statement returns the bytes that Signature covers.
func (v *LogView) Statement() []byte { return protostruct.AppendStatement(nil, v) }
