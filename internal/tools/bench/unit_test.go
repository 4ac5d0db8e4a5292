package bench

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/valyala/fastjson"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/pipeline"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

func TestPlanIsSkewedRepeatableAndSharded(t *testing.T) {
	workload := NewWorkload()
	workload.Seed, workload.WalletCount, workload.Duration = 1, 100_000, 10*time.Second
	workload.ShardIndex, workload.ShardCount = 1, 4
	endpoints := []uint8{3, 4, 5}
	schedule := buildPlan(workload, endpoints)
	require.InEpsilon(t, 30_000, len(schedule.payments), 0.03)

	nextNonces, nodes := map[uint32]uint32{}, map[uint32]uint8{}
	for index, payment := range schedule.payments {
		require.True(t, 25_000 <= payment.Sender && payment.Sender < 50_000, "sender %d", payment.Sender)
		require.Equal(t, nextNonces[payment.Sender], payment.Nonce)
		require.True(t, payment.Nonce == 0 || nodes[payment.Sender] == payment.PlannedNode)
		require.True(t, index == 0 || schedule.payments[index-1].ScheduledAt <= payment.ScheduledAt)
		nextNonces[payment.Sender], nodes[payment.Sender] = payment.Nonce+1, payment.PlannedNode
	}
	assert.Greater(t, len(nextNonces), 3000)
	assert.Greater(t, slices.Max(schedule.sendCounts), uint32(3000))
	assert.True(t, slices.ContainsFunc(schedule.transfers, func(transfer transfer) bool {
		return schedule.wallets[transfer.receiver] >= 75_000
	}))

	assert.True(t, slices.Equal(schedule.payments, buildPlan(workload, endpoints).payments))
	workload.Seed++
	assert.False(t, slices.Equal(schedule.payments, buildPlan(workload, endpoints).payments))
}

func TestUniformPlanCostsNothingForUnusedWallets(t *testing.T) {
	const bucketCount, maxBytesPerPayment = 10, 500
	workload := NewWorkload()
	workload.Seed = 1
	workload.ZipfExponent = 0
	workload.WalletCount = 100_000_000
	workload.Duration = 10 * time.Second
	require.NoError(t, workload.Validate())
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	schedule := buildPlan(workload, []uint8{0})
	runtime.ReadMemStats(&after)
	assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(maxBytesPerPayment*len(schedule.payments)))

	var senderCounts, receiverCounts [bucketCount]int
	bucketSize := uint32(workload.WalletCount / bucketCount)
	for index, transfer := range schedule.transfers {
		require.Equal(t, schedule.payments[index].Sender, schedule.wallets[transfer.sender])
		senderCounts[schedule.wallets[transfer.sender]/bucketSize]++
		receiverCounts[schedule.wallets[transfer.receiver]/bucketSize]++
	}
	for _, count := range slices.Concat(senderCounts[:], receiverCounts[:]) {
		assert.InEpsilon(t, len(schedule.payments)/bucketCount, count, 0.1)
	}
	assert.InEpsilon(t, 2*len(schedule.payments), len(schedule.wallets), 0.001, "few wallets occur twice")
}

func TestZipfExponentIsZeroOrAboveOne(t *testing.T) {
	workload := NewWorkload()
	for _, exponent := range []float64{-1, 0.5, 1, 11, math.NaN()} {
		workload.ZipfExponent = exponent
		assert.ErrorContains(t, workload.Validate(), "--zipf", exponent)
	}
}

func TestBacklogReleasesInNonceOrderAfterTheDelay(t *testing.T) {
	queue := newBacklog(1000, 1)
	var sent []uint32
	send := func(payment uint32) { sent = append(sent, payment) }
	require.False(t, queue.hold(7, 1))
	queue.addFailed(0, 7, 2, 1)
	require.True(t, queue.hold(7, 3))
	require.False(t, queue.hold(8, 4))
	queue.addFailed(0, 7, 1, 2)
	queue.release(minResendDelay, 0, send)
	require.Empty(t, sent, "a second failure doubles the delay")
	queue.release(2*minResendDelay, 0, send)
	require.Equal(t, []uint32{1, 2, 3}, sent)
	require.False(t, queue.hold(7, 5))
}

func TestBacklogOfAFastSenderDrains(t *testing.T) {
	const paymentRate, sender = 200_000, 7
	queue, payment := newBacklog(paymentRate, 1), uint32(0)
	queue.addFailed(0, sender, payment, 1)
	for now := time.Duration(0); now < time.Second; now += backlogInterval {
		for range paymentRate * backlogInterval / time.Second {
			payment++
			queue.hold(sender, payment)
		}
		queue.release(now, 0, func(uint32) {})
	}
	require.Empty(t, queue.turns)
}

func TestBacklogKeepsToItsBudget(t *testing.T) {
	queue := newBacklog(10_000, 0.5)
	for payment := range uint32(100_000) {
		queue.addFailed(0, payment%5000, payment, 1)
	}
	resendCount := 0
	for now := time.Duration(0); now < 10*time.Second; now += backlogInterval {
		queue.release(now, 50, func(uint32) { resendCount++ })
	}
	assert.InEpsilon(t, 50_000, resendCount, 0.05)
}

func TestClassifySyncAnswer(t *testing.T) {
	for response, expected := range map[string]checker.Outcome{
		`{"result":{"blockNumber":"0x5","transactionIndex":"0x1f","confirmation":"preconfirmed"}}`: checker.OutcomePreconfirmed,
		`{"result":{"blockNumber":"0x5","transactionIndex":"0x1f","confirmation":"final"}}`:        checker.OutcomeFinal,
		`{"result":{"blockNumber":"0x5","transactionIndex":"0x1f","confirmation":"provisional"}}`:  checker.OutcomeProvisional,
		`{"result":{"confirmation":"preconfirmed"}}`:                                               checker.OutcomeInvalid,
		`{"result":null}`:           checker.OutcomeInvalid,
		`{"error":{"code":4}}`:      checker.OutcomeAccepted,
		`{"error":{"code":6}}`:      checker.OutcomeNonceGap,
		`{"error":{"code":-32000}}`: checker.OutcomeInvalid,
		`{"error":{"code":-32002}}`: checker.OutcomeUnanswered,
		`{"error":{"code":-32005}}`: checker.OutcomeRefused,
	} {
		outcome, slot := classifySyncAnswer(parseJSON(response))
		assert.Equal(t, expected, outcome, response)
		assert.Equal(t, outcome >= checker.OutcomeProvisional, slot == chain.Slot{Block: 5, Index: 31}, response)
	}
}

func formatBatch(block, firstIndex int, transaction string) string {
	return fmt.Sprintf(`{"type":"batch","blockNumber":"%#x","firstIndex":"%#x","transactions":[%q],"cursor":"c"}`, block, firstIndex, transaction)
}

func readEvents(events ...string) checker.Reader {
	reader := newReader(&clock{time.Now()}, new(batchCache), 5)
	reader.record.HasHashDigests = true
	for _, event := range events {
		reader.handleJSONEvent(0, parseJSON(event))
	}
	return reader.record
}

func TestReaderFindsGapsAndRepeats(t *testing.T) {
	const seal, void = `{"type":"seal","blockNumber":"0x5","transactionCount":"0x2"}`, `{"type":"void","blockNumber":"0x5","firstIndex":"0x1"}`
	first, second := formatBatch(5, 0, "0xaa"), formatBatch(5, 1, "0xbb")
	straight, voided := readEvents(first, second, seal), readEvents(first, formatBatch(5, 1, "0xcc"), void, second, seal)
	assert.Empty(t, straight.Discontinuities)
	assert.Empty(t, voided.Discontinuities)
	assert.Equal(t, straight.Seals[0].HashDigest, voided.Seals[0].HashDigest)
	assert.NotEqual(t, straight.Seals[0].ContentDigest, readEvents(formatBatch(5, 0, "0xbb"), formatBatch(5, 1, "0xaa"), seal).Seals[0].ContentDigest)

	for name, events := range map[string][]string{
		"gap": {second, seal}, "repeat": {first, first, second, seal}, "short block": {first, seal},
		"missing seal": {first, second, formatBatch(6, 0, "0xcc")}, "void of a final block": {first, second, seal, void},
	} {
		assert.Len(t, readEvents(events...).Discontinuities, 1, name)
	}
}

func TestSelect(t *testing.T) {
	cluster := new(Cluster)
	for _, role := range []string{"producer", "gateway", "gateway", "gateway"} {
		require.NoError(t, cluster.AddNode(role, "http://127.0.0.1:1"))
	}
	nodes, err := cluster.Select("gateway-1..2,producers,gateway-0")
	require.NoError(t, err)
	assert.Equal(t, []uint8{2, 3, 0, 1}, nodes)
	for _, selector := range []string{"", "brokers", "gateway-3", "gateway-2..1", "gateway-0..9"} {
		_, err := cluster.Select(selector)
		assert.Error(t, err, selector)
	}
}

func TestFindHighestRate(t *testing.T) {
	for _, capacity := range []float64{0, 700, 3000, 45_000} {
		rate, err := FindHighestRate(3000, func(rate float64) (bool, error) { return rate <= capacity, nil })
		require.NoError(t, err)
		assert.True(t, capacity/rampResolution <= rate && rate <= capacity, "capacity %g, found %g", capacity, rate)
	}
	failure := errors.New("failure")
	_, err := FindHighestRate(3000, func(float64) (bool, error) { return false, failure })
	assert.ErrorIs(t, err, failure)
}

func FuzzServerMessages(f *testing.F) {
	f.Add(formatBatch(5, 0, "0xaa"))
	f.Add(`{"type":"seal","blockNumber":"0x5","transactionCount":"0x2","blockHash":"0x01"}`)
	f.Add(`{"result":{"blockNumber":"0x5","transactionIndex":"0x1f","confirmation":"final","status":"final"}}`)
	f.Fuzz(func(t *testing.T, message string) {
		reader := newReader(&clock{time.Now()}, new(batchCache), 5)
		_, _ = reader.handleRawMessage([]byte(message), true)
		value := parseJSON(message)
		reader.handleJSONEvent(0, value)
		newMerchant(reader.clock, []common.Address{{1}, {2}}, 2, 5).handleEvent(0, value)
		recordReadResult(new(checker.Read), value)
		outcome, _ := classifySyncAnswer(value)
		require.True(t, !outcome.IsConfirmed() || value.Get("result").Get("blockNumber") != nil)
	})
}

func parseJSON(text string) *fastjson.Value {
	return pipeline.ParseJSON(new(fastjson.Parser), []byte(text))
}
