package simulator

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

var deltaSeedCount = flag.Uint64("delta-seeds", 6, "`number` of seeds of TestDeltasOfEveryNodeRebuildTheFinalState")

// deltaCheck compares the deltas of running nodes with the final chain. It draws no random number of the cluster.
type deltaCheck struct {
	scenario
	random   *rand.Rand
	previous map[*node]*ledger.Delta
	// checkedCount counts the deltas that span at least one block.
	checkedCount int
}

func (d *deltaCheck) loadLedger(height uint64) *ledger.Ledger {
	state, seal := d.buildLedger(height)
	var snapshot bytes.Buffer
	require.NoError(d.t, state.WriteSnapshot(&snapshot, seal, state.Checkpoint()))
	loaded, _, err := ledger.ReadSnapshot(&snapshot, d.genesis)
	require.NoError(d.t, err)
	return loaded
}

// checkDelta applies a new delta of source to the state after a random block of its span.
func (d *deltaCheck) checkDelta(source *execution.Reader, previous *ledger.Delta) *ledger.Delta {
	var file bytes.Buffer
	delta, err := source.WriteDelta(&file, previous)
	require.NoError(d.t, err)
	if delta.BaseBlock == delta.Block {
		return previous
	}
	actual := d.loadLedger(delta.BaseBlock + d.random.Uint64N(delta.Block-delta.BaseBlock))
	seal, err := actual.ApplyDelta(&file)
	require.NoError(d.t, err)
	require.NoError(d.t, actual.CheckDeltas())
	expected := d.loadLedger(delta.Block)
	require.Equal(d.t, maps.Collect(expected.Records()), maps.Collect(actual.Records()))
	require.Equal(d.t, encodeWithoutRecords(d.t, expected, seal), encodeWithoutRecords(d.t, actual, seal))
	d.checkedCount++
	return delta
}

// encodeWithoutRecords returns a snapshot up to its records, whose order is not defined.
func encodeWithoutRecords(t *testing.T, state *ledger.Ledger, seal *chain.Entry) []byte {
	var snapshot bytes.Buffer
	require.NoError(t, state.WriteSnapshot(&snapshot, seal, state.Checkpoint()))
	const maxFramingBytes = 16
	recordBytes := len(maps.Collect(state.Records())) * ledger.EncodedAccountBytes
	return snapshot.Bytes()[:snapshot.Len()-recordBytes-maxFramingBytes]
}

func (d *deltaCheck) checkNodesPeriodically() {
	for n := range d.iterate(d.producers | d.gateways) {
		switch {
		case n.incarnation == nil || d.random.IntN(2) == 0:
		case n.sealer != nil:
			d.previous[n] = d.checkDelta(n.sealer.accounts, d.previous[n])
		case n.follower != nil && n.follower.machine.Replica() != nil:
			source := n.follower.machine.Replica()
			d.previous[n] = d.checkDelta(source.Share(), d.previous[n])
			source.Unshare()
		}
	}
	d.runAfter(time.Second, d.checkNodesPeriodically)
}

// checkReplay checks the first delta after a start, which has the changes that a ledger.Replayer has made.
func (d *deltaCheck) checkReplay() {
	height := d.history.getFinalHeight()
	first := d.random.Uint64N(height)
	state := d.loadLedger(first)
	var replayer ledger.Replayer
	for _, block := range d.history.blocks[first+1 : height+1] {
		require.NoError(d.t, replayer.ReplayBlock(state, block))
	}
	d.checkDelta(execution.NewChain(state, d.history.blocks[height].SealEntry()).Share(), nil)
}

func TestDeltasOfEveryNodeRebuildTheFinalState(t *testing.T) {
	t.Parallel()
	for seed := range *deltaSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, seed, func(parameters *settings) {
				parameters.hasPaymentTypes = true
				parameters.allowsVoids = true
				parameters.paymentPeriod = 30 * millisecond
				parameters.walletCount = 24
				parameters.irregularPercent = 30
			})
			check := &deltaCheck{scenario: s, random: rand.New(rand.NewPCG(seed, 1)), previous: map[*node]*ledger.Delta{}}
			check.checkNodesPeriodically()
			s.runFaults(faultMix{logFaultCount: 1, lossCount: 2, producerFaultCount: 3, strandsProducer: seed%2 == 0})
			s.requireRecovery()
			s.requireNoViolation()
			require.Positive(t, check.checkedCount)
			for range 4 {
				check.checkReplay()
			}
		})
	}
}
