package rotation

import (
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// drawEntry returns the final seal or a later entry of the tree of p.
func (p *testProducer) drawEntry() *chain.Entry {
	tips := []*chain.Entry{p.entries.Final(), p.entries.Best(), p.Head()}
	tip, finalSequence := tips[p.cluster.random.IntN(len(tips))], p.entries.Final().Sequence
	return p.entries.GetAncestor(tip, tip.Sequence-p.cluster.random.Uint64N(min(3, tip.Sequence-finalSequence+1)))
}

// drawInteger returns a value near plausible, a small one or an extreme one.
func (c *testCluster) drawInteger(plausible uint64) uint64 {
	offset := c.random.Uint64N(7)
	values := []uint64{plausible + offset, plausible + offset, plausible - offset, offset, math.MaxUint64 - offset}
	return values[c.random.IntN(len(values))]
}

func (c *testCluster) drawProducer() *testProducer {
	return c.producers[c.random.IntN(len(c.producers))]
}

func (c *testCluster) corruptField(field reflect.Value) {
	position, isPosition := field.Addr().Interface().(*chain.Position)
	switch {
	case isPosition:
		*position = c.drawProducer().drawEntry().Position()
		if c.random.IntN(2) == 0 {
			c.corruptField(field.Field(c.random.IntN(field.NumField())))
		}
	case field.Kind() == reflect.Array:
		c.corruptField(field.Index(c.random.IntN(len(c.producers))))
	case field.Kind() == reflect.Bool:
		field.SetBool(!field.Bool())
	case field.CanUint():
		field.SetUint(c.drawInteger(field.Uint()))
	}
}

// forgeEntry gives a producer a well-formed entry that no honest leader has written.
func (c *testCluster) forgeEntry() {
	receiver := c.drawProducer()
	parent := receiver.drawEntry()
	switch epoch := max(parent.Epoch, c.drawInteger(receiver.State().Promised)); c.random.IntN(3) {
	case 0:
		receiver.receive(receiver.newSeal(parent, c.drawInteger(startUnixTime)))
	case 1:
		receiver.receive(newOpen(parent, c.drawProducer().index, parent.Epoch, true))
	default:
		receiver.receive(newOpen(parent, c.genesis.Members().GetEpochOwner(epoch), epoch, false))
	}
}

// FuzzNoPeerTripsAnAssertion lets producers lie in their statuses and fork their epochs, during restarts and
// partitions. That can break every promise, but it must stop no process.
func FuzzNoPeerTripsAnAssertion(f *testing.F) {
	for seed := range uint64(100) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		t.Parallel()
		c := newTestCluster(3+2*int(seed%2), seed)
		oneIn := 5 << c.random.IntN(7)
		c.corruptStatus = func(status *wire.PeerStatus) {
			for fields := reflect.ValueOf(status).Elem(); c.random.IntN(oneIn) == 0; {
				c.corruptField(fields.Field(c.random.IntN(fields.NumField())))
			}
		}
		for range 60 {
			switch p := c.drawProducer(); c.random.IntN(16) {
			case 0:
				p.start()
			case 1:
				p.wipe()
			case 2:
				p.reachable ^= 1 << c.drawProducer().index
			case 3:
				p.isDiskHung = !p.isDiskHung && c.random.IntN(4) == 0
			case 4, 5, 6:
				c.forgeEntry()
			}
			c.run(100 * time.Millisecond)
		}
	})
}
