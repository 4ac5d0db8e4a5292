package ledger

import (
	"bytes"
	"flag"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

var deltaSeedCount = flag.Uint64("seed-count", 20, "`number` of seeds of TestDeltasEqualFullSnapshots")

// sealedState is a version of a ledger with its full snapshot.
type sealedState struct {
	seal     *chain.Entry
	version  Version
	snapshot []byte
}

type storedDelta struct {
	*Delta
	encoded []byte
}

// deltaTest changes a ledger at random. Its finals have one state for each block, and pending has the later ones.
type deltaTest struct {
	t       *testing.T
	random  *rand.Rand
	ledger  *Ledger
	finals  []sealedState
	pending []sealedState
	deltas  []storedDelta
	// previous is the argument of the next WriteDelta. It may be of a ledger that has been replaced.
	previous           *Delta
	accountCount, step uint64
	keyCount           uint64
}

func makeNextSeal(genesis *chain.Genesis, parent *chain.Entry) *chain.Entry {
	header := chain.NewChildHeader(parent, chain.KindSeal)
	return chain.NewSeal(header, &chain.SealParameters{Genesis: genesis, Parent: parent.Seal()}, chain.NullSigner{})
}

func encodeState(t testing.TB, ledger *Ledger, seal *chain.Entry) sealedState {
	var file bytes.Buffer
	version := ledger.Checkpoint()
	require.NoError(t, ledger.WriteSnapshot(&file, seal, version))
	return sealedState{seal: seal, version: version, snapshot: file.Bytes()}
}

func decodeState(t testing.TB, genesis *chain.Genesis, state sealedState) *Ledger {
	loaded, _, err := ReadSnapshot(bytes.NewReader(state.snapshot), genesis)
	require.NoError(t, err)
	return loaded
}

// requireSameState ignores the order of the records. It also compares which of them expire first.
func requireSameState(t testing.TB, expected, actual *Ledger) {
	expectedSnapshot := encodeSnapshot(t, expected, expected.Checkpoint())
	require.True(t, bytes.Equal(expectedSnapshot, encodeSnapshot(t, actual, actual.Checkpoint())), "accounts and notices")
	require.Equal(t, expected.GetTotalSupply(), actual.GetTotalSupply())
	require.Equal(t, maps.Collect(expected.Records()), maps.Collect(actual.Records()))
	expected, actual = expected.Clone(), actual.Clone()
	for _, ledger := range []*Ledger{expected, actual} {
		requireExactExpiryCounts(t, ledger)
		ledger.block.Timestamp = 1 << 30
		ledger.deleteExpired(10)
	}
	require.Equal(t, maps.Collect(expected.Records()), maps.Collect(actual.Records()))
}

func newDeltaTest(t *testing.T, seed uint64) *deltaTest {
	test := &deltaTest{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	test.accountCount = []uint64{3, 20, 60}[seed%3]
	if seed%20 == 2 {
		test.accountCount = 8*scanLength + 100
	}
	test.keyCount = []uint64{4, 40, 400, 40}[seed%4]
	funded := newFundedLedger(t, test.accountCount)
	test.finals = []sealedState{{}, encodeState(t, funded, makeSealOfVersion2(funded))}
	test.ledger = decodeState(t, funded.genesis, test.finals[1])
	if seed%5 == 0 {
		// The positions of the journal wrap around during the test.
		start := 1<<32 - test.random.Uint64N(500)
		test.ledger.journal.chunkList = chunkList[undoRecord]{start: start, end: start}
		test.finals[1].version = test.ledger.Checkpoint()
	}
	return test
}

func (d *deltaTest) getNewest() sealedState {
	if len(d.pending) > 0 {
		return d.pending[len(d.pending)-1]
	}
	return d.finals[len(d.finals)-1]
}

func (d *deltaTest) changeState() {
	d.step++
	for range d.random.IntN(4) {
		sender := d.random.Uint64N(d.accountCount)
		account, _ := d.ledger.GetAccount(makeAddress(sender), d.ledger.Checkpoint())
		receiver := d.random.Uint64N(d.accountCount + d.accountCount/4 + 5)
		mustApply(d.t, d.ledger, makePayment(sender, receiver, account.Nonce, d.random.Uint64N(3)))
	}
	for range d.random.Uint64N(d.keyCount / 2) {
		key := makeKey(d.step*d.keyCount/32 + d.random.Uint64N(d.keyCount))
		expiresAt := d.random.Uint32N(2) * (uint32(d.step) + d.random.Uint32N(9))
		d.ledger.setRecord(&key, effects.Record{Value: uint256.Int{d.random.Uint64N(3)}, ExpiresAt: expiresAt})
	}
	d.ledger.block.Timestamp = d.step
	d.ledger.deleteExpired(d.random.IntN(int(d.keyCount)))
	if d.random.IntN(5) == 0 {
		// No payment has this hash.
		d.ledger.ApplyNotice(chain.Notice{Hash: common.Hash{byte(d.step), 0xff}, Rejection: "nonce too low"})
	}
}

func (d *deltaTest) revertPending() {
	d.pending = d.pending[:d.random.IntN(len(d.pending)+1)]
	d.ledger.Revert(d.getNewest().version)
}

// writeDelta changes and reverts the newer states between the frames.
func (d *deltaTest) writeDelta() {
	final := d.finals[len(d.finals)-1]
	var file bytes.Buffer
	writer := writerFunc(func(frame []byte) (int, error) {
		if d.random.IntN(3) == 0 {
			d.changeState()
			d.ledger.Revert(d.getNewest().version)
		}
		return file.Write(frame)
	})
	delta, err := d.ledger.Share().WriteDelta(writer, d.ledger.PrepareSnapshot(final.seal, final.version), d.previous)
	require.NoError(d.t, err)
	require.NoError(d.t, VerifyDelta(bytes.NewReader(file.Bytes()), d.ledger.genesis))
	// A delta that is not stored is not the base of the next one.
	if d.random.IntN(5) > 0 {
		d.previous = delta
		d.deltas = append(d.deltas, storedDelta{delta, file.Bytes()})
	}
}

// loadState returns the snapshot of a random block with the deltas after it, each compared with a full snapshot.
func (d *deltaTest) loadState() (*Ledger, uint64) {
	height := 1 + d.random.Uint64N(uint64(len(d.finals)-1))
	loaded := decodeState(d.t, d.ledger.genesis, d.finals[height])
	for _, delta := range d.deltas {
		if delta.Block < height {
			continue
		}
		seal, err := loaded.ApplyDelta(bytes.NewReader(delta.encoded))
		require.NoError(d.t, err)
		require.NoError(d.t, loaded.CheckDeltas())
		height = seal.Block
		require.Equal(d.t, d.finals[height].seal.Hash, seal.Hash)
		requireSameState(d.t, decodeState(d.t, d.ledger.genesis, d.finals[height]), loaded)
	}
	return loaded, height
}

// restart continues with a loaded ledger that has replayed the later blocks.
func (d *deltaTest) restart() {
	loaded, height := d.loadState()
	// The deltas of the next ledger must follow without a gap.
	if d.previous == nil || height != d.previous.Block {
		return
	}
	for _, final := range d.finals[height+1:] {
		replayChanges(loaded, decodeState(d.t, loaded.genesis, final))
	}
	d.finals[len(d.finals)-1].version = loaded.Checkpoint()
	d.ledger, d.pending = loaded, nil
}

// replayChanges gives loaded the state of expected, in the way of a Replayer.
func replayChanges(loaded, expected *Ledger) {
	loaded.Release(loaded.Checkpoint())
	loaded.isReplaying = true
	for index := range expected.AccountCount() {
		address, account := expected.GetAccountByIndex(index)
		update := accountUpdate{address: &address}
		loaded.loadAccount(&update, 0)
		if update.Account != account {
			update.Account = account
			loaded.storeAccount(&update)
		}
	}
	for key := range loaded.Clone().Records() {
		loaded.setRecord(&key, expected.records.getNewest(&key))
	}
	for key, record := range expected.Records() {
		if loaded.records.getNewest(&key) != record {
			loaded.setRecord(&key, record)
		}
	}
	loaded.finishReplayedBatch()
	loaded.isReplaying = false
	for position := range expected.notices.records.end {
		loaded.ApplyNotice(expected.notices.records.getElement(position).Notice)
	}
}

func TestDeltasEqualFullSnapshots(t *testing.T) {
	t.Parallel()
	for seed := range *deltaSeedCount {
		t.Logf("seed %d", seed)
		test := newDeltaTest(t, seed)
		for range 150 {
			switch choice := test.random.IntN(20); {
			case choice < 8:
				test.changeState()
				seal := makeNextSeal(test.ledger.genesis, test.getNewest().seal)
				test.pending = append(test.pending, encodeState(t, test.ledger, seal))
			case choice < 10:
				test.revertPending()
			case choice < 16:
				count := test.random.IntN(len(test.pending) + 1)
				test.finals = append(test.finals, test.pending[:count]...)
				test.pending = slices.Clone(test.pending[count:])
				test.ledger.Release(test.finals[len(test.finals)-1].version)
			case choice < 19:
				test.writeDelta()
			default:
				test.restart()
			}
		}
		test.loadState()
	}
}

func TestDeltaHasOnlyTheChanges(t *testing.T) {
	funded := newFundedLedger(t, 10_000)
	for index := range uint64(10_000) {
		funded.setRecord(new(makeKey(index)), effects.Record{Value: uint256.Int{1}})
	}
	seal := makeSealOfVersion2(funded)
	ledger := decodeState(t, funded.genesis, encodeState(t, funded, seal))
	var previous *Delta
	for round := range uint64(3) {
		for index := round * 100; index < (round+1)*100; index++ {
			mustApply(t, ledger, makePayment(index, 5000+index, 0, 1))
		}
		ledger.setRecord(new(makeKey(round)), effects.Record{})
		ledger.Release(ledger.Checkpoint())
		seal = makeNextSeal(ledger.genesis, seal)
		var file bytes.Buffer
		var err error
		previous, err = ledger.Share().WriteDelta(&file, ledger.PrepareSnapshot(seal, ledger.Checkpoint()), previous)
		require.NoError(t, err)
		require.Less(t, file.Len(), len(seal.Encoded)+200*11+300)
	}
}

// newDeltaFixture returns a snapshot, and a delta after it that has an item in each section.
func newDeltaFixture(t testing.TB) (*chain.Genesis, sealedState, []byte) {
	funded := newFundedLedger(t, 3)
	funded.setRecord(new(makeKey(0)), effects.Record{Value: uint256.Int{1}})
	base := encodeState(t, funded, makeSealOfVersion2(funded))
	ledger := decodeState(t, funded.genesis, base)
	mustApply(t, ledger, makePayment(1, 7, 0, 1))
	ledger.ApplyNotice(chain.Notice{Rejection: "nonce too low"})
	ledger.setRecord(new(makeKey(0)), effects.Record{})
	ledger.setRecord(new(makeKey(1)), effects.Record{Value: uint256.Int{1}})
	var file bytes.Buffer
	snapshot := ledger.PrepareSnapshot(makeNextSeal(ledger.genesis, base.seal), ledger.Checkpoint())
	_, err := ledger.Share().WriteDelta(&file, snapshot, nil)
	require.NoError(t, err)
	return ledger.genesis, base, file.Bytes()
}

func TestDeltaDetectsEveryTruncationAndByteError(t *testing.T) {
	genesis, base, file := newDeltaFixture(t)
	for offset := range file {
		corrupted := slices.Clone(file)
		corrupted[offset] ^= 1 << (offset % 8)
		for _, damaged := range [][]byte{file[:offset], corrupted} {
			_, err := decodeState(t, genesis, base).ApplyDelta(bytes.NewReader(damaged))
			require.Error(t, err, "offset %d", offset)
			require.Error(t, VerifyDelta(bytes.NewReader(damaged), genesis), "offset %d", offset)
		}
	}
}

func TestDeltaRefusesAnotherState(t *testing.T) {
	genesis, base, file := newDeltaFixture(t)
	for expected, change := range map[string]func(*Ledger){
		"changes the total supply": func(ledger *Ledger) { ledger.accounts.getRecord(1).Balance[0]++ },
		"addresses of a frame":     func(ledger *Ledger) { ledger.accounts.getRecord(1).address[0]++ },
		"cannot have the index 3":  func(ledger *Ledger) { _ = ledger.Fund(makeAddress(9), uint256.NewInt(1)) },
		"notice 0 differs":         func(ledger *Ledger) { ledger.notices.addNotice(chain.Notice{}, 0) },
		"loaded at {Block:0":       func(ledger *Ledger) { ledger.origin.Block = 0 },
		"loaded at {Block:3":       func(ledger *Ledger) { ledger.origin.Block = 3 },
		"has version 1":            func(ledger *Ledger) { ledger.ApplyNotice(chain.Notice{}) },
	} {
		ledger := decodeState(t, genesis, base)
		change(ledger)
		_, err := ledger.ApplyDelta(bytes.NewReader(file))
		require.ErrorIs(t, err, ErrInapplicableDelta)
		require.ErrorContains(t, err, expected)
	}
}

func TestChecksumDetectsAChangeThatADeltaLacks(t *testing.T) {
	for name, change := range map[string]func(*Ledger){
		"nonce":  func(ledger *Ledger) { ledger.accounts.getRecord(2).Nonce++ },
		"record": func(ledger *Ledger) { ledger.records.table.getRecord(0).Balance[3]++ },
		"transfer": func(ledger *Ledger) {
			ledger.accounts.getRecord(1).Balance[0]--
			ledger.accounts.getRecord(2).Balance[0]++
		},
		"deletion": func(ledger *Ledger) { ledger.records.table.getRecord(0).Balance.Clear() },
	} {
		genesis, base, _ := newDeltaFixture(t)
		writer := decodeState(t, genesis, base)
		change(writer)
		var file bytes.Buffer
		_, err := writer.Share().WriteDelta(&file, writer.PrepareSnapshot(makeNextSeal(genesis, base.seal), 0), nil)
		require.NoError(t, err)
		loaded := decodeState(t, genesis, base)
		_, err = loaded.ApplyDelta(&file)
		require.NoError(t, err, name)
		require.ErrorIs(t, loaded.CheckDeltas(), ErrInapplicableDelta, name)
	}
}

func TestDeltasAreExactWhileTheWriterChangesAndReverts(t *testing.T) {
	test := newDeltaTest(t, 2)
	type published struct {
		sealedState
		snapshot *Snapshot
	}
	requests := make(chan published)
	var isWriting atomic.Bool
	var writing sync.WaitGroup
	reader := test.ledger.Share()
	writing.Go(func() {
		for request := range requests {
			var file bytes.Buffer
			delta, err := reader.WriteDelta(&file, request.snapshot, test.previous)
			if err != nil {
				t.Error(err)
			}
			test.previous = delta
			test.deltas = append(test.deltas, storedDelta{delta, file.Bytes()})
			isWriting.Store(false)
		}
	})
	for range 40 {
		test.changeState()
		final := encodeState(t, test.ledger, makeNextSeal(test.ledger.genesis, test.getNewest().seal))
		test.finals = append(test.finals, final)
		test.ledger.Release(final.version)
		isWriting.Store(true)
		requests <- published{final, test.ledger.PrepareSnapshot(final.seal, final.version)}
		for isWriting.Load() {
			version := test.ledger.Checkpoint()
			test.changeState()
			if test.random.IntN(2) == 0 {
				test.ledger.Revert(version)
			}
		}
	}
	close(requests)
	writing.Wait()
	for range 3 {
		test.loadState()
	}
}

// FuzzApplyDelta frames its inputs with valid checksums, so that they reach the parsers.
func FuzzApplyDelta(f *testing.F) {
	genesis, base, file := newDeltaFixture(f)
	frames := &frameReader{reader: bytes.NewReader(file)}
	header, err := readDeltaHeader(frames, genesis)
	require.NoError(f, err)
	var sections [deltaSectionCount][]byte
	for index := range sections {
		require.NoError(f, frames.readSection(1, func(payload []byte) error {
			sections[index] = slices.Clone(payload)
			return nil
		}))
	}
	f.Add(sections[0], sections[1], sections[2], sections[3], sections[4])
	f.Fuzz(func(t *testing.T, changed, created, notices, keys, records []byte) {
		fuzzed := bytes.NewBuffer(slices.Clone(file[:len(deltaMagic)+4]))
		writer := deltaWriter{frames: frameWriter{writer: fuzzed}, payload: chain.MustEncodeRLP(header)}
		require.NoError(t, writer.flushPayload())
		for _, writer.payload = range [][]byte{changed, created, notices, keys, records, sections[5]} {
			require.NoError(t, writer.flushPayload())
			require.NoError(t, writer.frames.writeAccountFrame(nil))
		}
		ledger := decodeState(t, genesis, base)
		if seal, err := ledger.ApplyDelta(fuzzed); err == nil {
			require.NoError(t, ledger.WriteSnapshot(io.Discard, seal, 0))
		}
	})
}

func TestCompactAccountKeepsEveryBalanceLength(t *testing.T) {
	for bitCount := range uint(257) {
		expected := Account{Nonce: 1<<(bitCount%64) - 1}
		expected.Balance.Rsh(new(uint256.Int).SetAllOne(), bitCount)
		encoded := appendCompactAccount(nil, uint32(bitCount), &expected)
		var actual Account
		skippedCount, byteCount := decodeCompactAccount(append(encoded, "trailing"...), &actual)
		require.Equal(t, []any{uint64(bitCount), len(encoded), expected}, []any{skippedCount, byteCount, actual})
	}
}

// BenchmarkDeltaScan writes a delta without changes.
func BenchmarkDeltaScan(b *testing.B) {
	const accountCount = 4 << 20
	funded := newFundedLedger(b, accountCount)
	base := encodeState(b, funded, makeSealOfVersion2(funded))
	ledger := decodeState(b, funded.genesis, base)
	for b.Loop() {
		_, err := ledger.Share().WriteDelta(io.Discard, ledger.PrepareSnapshot(base.seal, 0), nil)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*accountCount), "ns/account")
}
