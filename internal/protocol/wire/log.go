package wire

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// AppendAck carries a broker's signed ack back to the author of the entry.
type AppendAck struct {
	Producer uint8
	Ack      chain.BrokerAck
}

// AppendRefusal tells the author of an entry that a broker will never store it.
type AppendRefusal struct {
	Producer uint8
	Broker   uint8
	Position chain.Position
	// Signature keeps a gateway from forging refusals, after which the leader would stop appending its block.
	Signature chain.Signature
}

// Statement returns the bytes that Signature covers.
func (r *AppendRefusal) Statement() []byte {
	unsigned := *r
	unsigned.Signature = chain.Signature{}
	return chain.MustEncodeRLP(&unsigned)
}

// LogRead asks every broker, through a gateway, for a LogView that repeats Nonce.
type LogRead struct {
	Producer uint8
	Nonce    uint64
	// Block is the first that is not final at the reader. A broker whose tip is older must not sign with a key that has retired since.
	Block uint64
}

// LogView is a broker's signed answer to a LogRead. The signature covers the nonce, so a gateway
// that is cut off from the brokers cannot produce one.
type LogView struct {
	Producer uint8
	Broker   uint8
	Nonce    uint64
	// ReadBlock repeats LogRead.Block.
	ReadBlock uint64
	// Clock is the broker's monotonic time in nanoseconds.
	Clock uint64
	// UnixTime is its wall clock in seconds. It affects only block timestamps.
	UnixTime uint64
	// Tip is the quorum entry of highest rank that the broker holds.
	Tip chain.Position
	// Heartbeats holds the newest heartbeat of each producer that has sent one.
	Heartbeats []AgedHeartbeat
	// Recovering is set by a broker that may lack entries which it has acknowledged. Its view has no Heartbeats, and counts toward no majority.
	Recovering bool
	// Stored is the heartbeat on the disk of a restarted broker, if that names a committed entry from ReadBlock on, or else nil.
	// Its age is unknown, so only its positions count.
	Stored *Heartbeat `rlp:"nil"`
	// KeyDigest is chain.Schedule.ComputeKeyDigest of the changes that the broker knows.
	KeyDigest common.Hash
	Signature chain.Signature
	// HasOtherKeys is set by the receiving producer if the view does not confirm the keys that it knows.
	HasOtherKeys bool `rlp:"-"`
}

// AgedHeartbeat is a heartbeat with the time since the broker received it, or more if its BrokerClocks show that it was late.
type AgedHeartbeat struct {
	Heartbeat *Heartbeat
	Age       Microseconds
}

// GetKeyBlock returns the block whose key signs the view.
func (v *LogView) GetKeyBlock() uint64 { return max(v.Tip.Block, v.ReadBlock) }

// Statement returns the bytes that Signature covers.
func (v *LogView) Statement() []byte {
	unsigned := *v
	unsigned.Signature = chain.Signature{}
	return chain.MustEncodeRLP(&unsigned)
}
