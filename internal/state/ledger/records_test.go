package ledger

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

type recordMap = map[effects.Key]effects.Record

// makeKey returns keys that share their last 20 bytes in groups, as the balances of one account do.
func makeKey(index uint64) effects.Key {
	return effects.NewAccountKey(effects.FirstRuleKind, uint32(index%4), new(makeAddress(index/4)))
}

func loadSnapshot(t *testing.T, ledger *Ledger, at Version) *Ledger {
	var buffer bytes.Buffer
	require.NoError(t, ledger.WriteSnapshot(&buffer, makeSealOfVersion2(ledger), at))
	require.NoError(t, VerifySnapshot(bytes.NewReader(buffer.Bytes()), ledger.genesis))
	require.ErrorIs(
		t,
		VerifySnapshot(bytes.NewReader(buffer.Bytes()[:buffer.Len()-1]), ledger.genesis),
		ErrCorruptSnapshot,
	)
	loaded, _, err := ReadSnapshot(&buffer, ledger.genesis)
	require.NoError(t, err)
	return loaded
}

// The keys in use move on, so records are deleted, reclaimed and reused while old versions stay readable.
func TestRecordsMatchAMapAtEveryReadableVersion(t *testing.T) {
	type state struct {
		version Version
		records recordMap
	}
	for seed := range uint64(12) {
		random, ledger := rand.New(rand.NewPCG(seed, 0)), newFundedLedger(t, 1)
		reader := ledger.Share()
		keyCount := []uint64{3, 40, 400}[seed%3]
		states := []state{{0, recordMap{}}}
		for step := range uint64(400) {
			newest := maps.Clone(states[len(states)-1].records)
			firstKey := step * keyCount / 16
			for range random.Uint64N(keyCount) {
				key := makeKey(firstKey + random.Uint64N(keyCount))
				record := effects.Record{
					Value:     uint256.Int{random.Uint64N(3)},
					ExpiresAt: uint32(step) + 1 + random.Uint32N(4),
				}
				ledger.setRecord(&key, record)
				newest[key] = record
			}
			ledger.block.Timestamp = step
			ledger.deleteExpired(len(newest))
			maps.DeleteFunc(newest, func(_ effects.Key, record effects.Record) bool {
				return record.Value.IsZero() || uint64(record.ExpiresAt) <= step
			})
			states = append(states, state{ledger.Checkpoint(), newest})
			switch index := random.IntN(len(states)); random.IntN(6) {
			case 0:
				states = states[:index+1]
				ledger.Revert(states[index].version)
			case 1, 2:
				states = states[index:]
				ledger.Release(states[0].version)
			}
			requireExactExpiryCounts(t, ledger)
			expected := states[random.IntN(len(states))]
			for range 20 {
				key := makeKey(firstKey + random.Uint64N(keyCount))
				direct, _ := ledger.GetRecord(key, expected.version)
				shared, isReadable := reader.GetRecord(key, expected.version)
				require.True(t, isReadable)
				require.Equal(
					t,
					[]effects.Record{expected.records[key], expected.records[key]},
					[]effects.Record{direct, shared},
				)
			}
			if step%50 == 0 {
				require.Equal(t, expected.records, maps.Collect(loadSnapshot(t, ledger, expected.version).Records()))
				require.Equal(t, states[len(states)-1].records, maps.Collect(ledger.Clone().Records()))
			}
		}
		require.Less(t, ledger.records.table.count, uint32(4*keyCount+8), "%d keys were used", 26*keyCount)
		require.LessOrEqual(t, len(ledger.records.table.index.elements), 7*int(ledger.records.table.count)+32)
	}
}

func TestExpiryDeletesTheSameRecordsAfterASnapshot(t *testing.T) {
	ledger := newFundedLedger(t, 1)
	for _, index := range rand.New(rand.NewPCG(1, 0)).Perm(300) {
		ledger.setRecord(
			new(makeKey(uint64(index))),
			effects.Record{Value: uint256.Int{1}, ExpiresAt: uint32(1 + index%3)},
		)
	}
	loaded := loadSnapshot(t, ledger, ledger.Checkpoint())
	for _, current := range []*Ledger{ledger, loaded} {
		current.block.Timestamp = 2
		current.deleteExpired(150)
	}
	remaining := maps.Collect(ledger.Records())
	require.Len(t, remaining, 150)
	require.Equal(t, remaining, maps.Collect(loaded.Records()))
	ledger.deleteExpired(150)
	require.Len(t, maps.Collect(ledger.Records()), 100, "the others have not expired")
}

// Step n creates the keys of n, and deletes those of n-1. So each key has a value at exactly one version.
func TestReaderSeesNoReusedRecord(t *testing.T) {
	const keysPerStep, stepCount = 50, 3000
	type published struct {
		step    uint64
		version Version
	}
	ledger := newFundedLedger(t, 1)
	reader := ledger.Share()
	var newest atomic.Pointer[published]
	var readers sync.WaitGroup
	newest.Store(&published{})
	for seed := range uint64(3) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for at := newest.Load(); at.step < stepCount && !t.Failed(); at = newest.Load() {
				index := max(at.step, 4)*keysPerStep - 4*keysPerStep + random.Uint64N(6*keysPerStep)
				var expected effects.Record
				if index/keysPerStep == at.step {
					expected.Value.SetUint64(at.step * index)
				}
				if actual, isReadable := reader.GetRecord(
					makeKey(index),
					at.version,
				); isReadable &&
					actual != expected {
					t.Errorf("key %d is %v after step %d, expected %v", index, actual, at.step, expected)
				}
			}
		})
	}
	for step := uint64(1); step <= stepCount; step++ {
		for index := step * keysPerStep; index < (step+1)*keysPerStep; index++ {
			ledger.setRecord(new(makeKey(index-keysPerStep)), effects.Record{})
			ledger.setRecord(new(makeKey(index)), effects.Record{Value: uint256.Int{step * index}})
		}
		ledger.Release(newest.Swap(&published{step, ledger.Checkpoint()}).version)
	}
	readers.Wait()
	require.Less(t, ledger.records.table.count, uint32(5*keysPerStep))
}

func makeSealOfVersion2(ledger *Ledger) *chain.Entry {
	parent := ledger.genesis.BuildSeal()
	header := chain.NewChildHeader(parent, chain.KindSeal)
	header.ProtocolVersion = chain.ProtocolVersion2
	header.Members = membership.MustNew(membership.DefaultSize).ID()
	return chain.NewSeal(
		header,
		&chain.SealParameters{Genesis: ledger.genesis, Parent: parent.Seal()},
		chain.NullSigner{},
	)
}

func TestLoadIndexesRecordsOfSeveralPagesAndRefusesADuplicate(t *testing.T) {
	const recordCount = 3 * uint64(recordsPerPage)
	ledger := newFundedLedger(t, 1)
	for index := range recordCount {
		ledger.setRecord(new(makeKey(index)), effects.Record{Value: uint256.Int{index + 1}})
	}
	loaded := loadSnapshot(t, ledger, ledger.Checkpoint())
	// The later keys make the loaded index grow.
	for index := recordCount; index < 3*recordCount; index++ {
		loaded.setRecord(new(makeKey(index)), effects.Record{Value: uint256.Int{index + 1}})
	}
	version := loaded.Checkpoint()
	for index := range 3 * recordCount {
		if record, _ := loaded.GetRecord(makeKey(index), version); record.Value[0] != index+1 {
			t.Fatalf("record %d has the value %d, expected %d", index, record.Value[0], index+1)
		}
	}

	ledger.records.table.getRecord(uint32(recordCount - 1)).address = makeAddress(0)
	var file bytes.Buffer
	require.NoError(t, ledger.WriteSnapshot(&file, makeSealOfVersion2(ledger), ledger.Checkpoint()))
	_, _, err := ReadSnapshot(&file, ledger.genesis)
	require.ErrorIs(t, err, ErrCorruptSnapshot)
	require.ErrorContains(t, err, "is a duplicate")
}

// The next payment with a write would otherwise remove all their keys, on the path of a seal.
func TestRevertLeavesNoRunOfStaleExpiryKeys(t *testing.T) {
	const keptCount, abandonedCount, secondCount = 100, 20_000, 60
	ledger := newFundedLedger(t, 1)
	setRecords := func(first, end uint64) Version {
		for index := first; index < end; index++ {
			expiresAt := uint32(1 + index*secondCount/(keptCount+abandonedCount))
			ledger.setRecord(new(makeKey(index)), effects.Record{Value: uint256.Int{1}, ExpiresAt: expiresAt})
		}
		return ledger.Checkpoint()
	}
	kept := setRecords(0, keptCount)
	setRecords(keptCount, keptCount+abandonedCount)
	ledger.Revert(kept)
	keyCount := 0
	for _, keys := range ledger.records.expiries.keysBySecond {
		keyCount += keys.Len()
	}
	ledger.block.Timestamp = secondCount
	ledger.deleteExpired(keptCount)
	require.LessOrEqual(t, keyCount, abandonedCount/secondCount+keptCount+secondCount, "more than one second's keys")
	require.Empty(t, maps.Collect(ledger.Records()))
}

// requireExactExpiryCounts guards consensus: a count that is too low would drop the key of a record.
func requireExactExpiryCounts(t testing.TB, ledger *Ledger) {
	expected, actual := map[expirySecond]int{}, map[expirySecond]int{}
	for key, record := range ledger.Records() {
		if record.ExpiresAt != 0 {
			expected[expirySecond(record.ExpiresAt)]++
			keys := ledger.records.selectQueue(key.GetKind()).keysBySecond[expirySecond(record.ExpiresAt)]
			require.True(t, slices.Contains(keys.minHeap, expiryKey(key)))
		}
	}
	for _, queue := range []*expiryQueue{&ledger.records.expiries, &ledger.records.timers} {
		for second, keys := range queue.keysBySecond {
			if keys.recordCount != 0 {
				actual[second] += keys.recordCount
			}
		}
	}
	require.Equal(t, expected, actual)
}
