package logclient

import (
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/watchdog"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// proofRelay carries the watchdog's proofs through the log, between producers that do not hear each other.
//
// A read is sent before the broker answers it, and the answer is written before it arrives. So the sealer can name a
// reading of a broker's clock before its seal, and the observer a read of its own before that reading.
type proofRelay struct {
	// fromBrokers maps each broker's clock to the local one, and toBrokers the local clock to each broker's.
	fromBrokers, toBrokers []watchdog.ClockMap
	// provenClocks holds the readings of the brokers' clocks before the local time provenAt.
	provenAt     monotime.Time
	provenClocks []uint64
}

func newProofRelay(options *Options) (relay proofRelay) {
	for range options.Genesis.BrokerKeys {
		relay.fromBrokers = append(relay.fromBrokers, watchdog.NewClockMap(options.Genesis.Interval()))
		relay.toBrokers = append(relay.toBrokers, watchdog.NewClockMap(options.Genesis.Interval()))
	}
	return relay
}

// recordProofs records the clock and the proofs of a view that answers the read of sentAt.
func (c *Client) recordProofs(now, sentAt monotime.Time, view *wire.LogView) {
	toBroker := &c.proofs.toBrokers[view.Broker]
	toBroker.Record(sentAt, monotime.Time(view.Clock))
	c.proofs.fromBrokers[view.Broker].Record(monotime.Time(view.Clock), now)
	for _, aged := range view.Heartbeats {
		heartbeat, proofs := aged.Heartbeat, &c.reader.evidence.Proofs
		if int(heartbeat.Producer) >= len(proofs) || int(view.Broker) >= len(heartbeat.Proof.BrokerClocks) {
			continue
		}
		if provenAt := toBroker.FindEarlierReading(monotime.Time(heartbeat.Proof.BrokerClocks[view.Broker])); provenAt > proofs[heartbeat.Producer].At {
			proofs[heartbeat.Producer] = watchdog.Proof{Height: heartbeat.Proof.Height, At: provenAt}
		}
	}
}

// ListBrokerClocks returns a reading of each broker's clock that happened before the local time provenAt. The caller must not modify it.
func (c *Client) ListBrokerClocks(provenAt monotime.Time) []uint64 {
	r := &c.proofs
	if provenAt != r.provenAt {
		r.provenAt, r.provenClocks = provenAt, make([]uint64, len(r.fromBrokers))
		for broker := range r.fromBrokers {
			r.provenClocks[broker] = uint64(r.fromBrokers[broker].FindEarlierReading(provenAt))
		}
	}
	return r.provenClocks
}
