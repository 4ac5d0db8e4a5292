package producer

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// storageEnvironment records the state record and the resubmitted batches.
type storageEnvironment struct {
	Environment
	state            []byte
	resubmitted      []*chain.Entry
	resubmittedCount uint64
	firstBlock       uint64
	blockReads       []uint64
}

func (*storageEnvironment) GetArchivedHeight() uint64 { return 0 }

func (e *storageEnvironment) Write(_ []*chain.Entry, state []byte) { e.state = state }
func (e *storageEnvironment) GetResubmittedCount() uint64          { return e.resubmittedCount }
func (*storageEnvironment) IsArchiveFull() bool                    { return false }
func (e *storageEnvironment) Resubmit(batches []*chain.Entry, firstBlock uint64) {
	e.resubmitted, e.firstBlock = append(e.resubmitted, batches...), firstBlock
}

// forkedStore holds a final chain of four blocks with one batch each, and a fork with a batch in each of the blocks 2 and 3.
type forkedStore struct {
	network   *chainfixture.Network
	final     *chainfixture.Branch
	entries   []*chain.Entry
	abandoned []*chain.Entry
}

func newForkedStore() *forkedStore {
	s := &forkedStore{network: chainfixture.NewNetwork(1)}
	s.final = s.network.NewBranch()
	for range 4 {
		s.final.AddTransfers(chainfixture.Transfer{Receiver: 1, Value: 1})
		s.final.Seal()
	}
	fork := s.final.Fork(s.final.Blocks[1].SealEntry())
	sharedCount := len(fork.Entries)
	fork.OpenSoloEpoch()
	for range 2 {
		s.abandoned = append(s.abandoned, fork.AddTransfers(chainfixture.Transfer{Sender: 2, Value: 1}))
		fork.Seal()
	}
	s.entries = append(fork.Entries[sharedCount:], s.final.Entries[1:]...)
	return s
}

// restore starts a producer whose archive ends at the seal archived, and whose cursor is block 1.
func (s *forkedStore) restore(t *testing.T, archived *chain.Entry) (*Machine, *storageEnvironment) {
	state := storedState{Final: s.final.Blocks[4].SealEntry().Position(), ResubmitFromBlock: 1}
	return s.restoreState(t, archived, state.encode())
}

func (s *forkedStore) restoreState(t *testing.T, archived *chain.Entry, state []byte) (*Machine, *storageEnvironment) {
	environment := new(storageEnvironment)
	machine, err := New(monotime.Origin, Options{
		Genesis: s.network.Genesis, Signer: s.network.Producers[0], Environment: environment, Roots: commitment.NewBuilder(),
		Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler), Ledger: s.network.CloneAccounts(), Final: archived,
		Stored: Stored{Entries: s.entries, State: state},
	})
	require.NoError(t, err)
	return machine, environment
}

func TestRestartResubmitsNoFinalBatch(t *testing.T) {
	s := newForkedStore()
	_, environment := s.restore(t, s.final.Head())
	require.Equal(t, s.abandoned, environment.resubmitted)

	// A downloaded snapshot is ahead of the store.
	s.final.Seal()
	_, environment = s.restore(t, s.final.Seal())
	require.Equal(t, s.abandoned, environment.resubmitted)
}

func TestCursorAdvancesWithEachResolvedBlock(t *testing.T) {
	s := newForkedStore()
	machine, environment := s.restore(t, s.final.Head())
	for resolvedCount, expectedBlock := range []uint64{2, 3, 5} {
		environment.resubmittedCount = uint64(resolvedCount)
		machine.storage.queue.Add(s.final.Head())
		machine.startWrite(monotime.Origin)
		machine.storage.queue.FinishWrite(monotime.Origin)
		state, err := (&Stored{State: environment.state}).decodeState()
		require.NoError(t, err)
		require.Equal(t, expectedBlock, state.ResubmitFromBlock, "with %d resolved batches", resolvedCount)
	}
}

// A payment of the fork's block 3 can be final in block 2, so a restart must not take the cursor for the fork.
func TestForkBlockOutlivesTheCursor(t *testing.T) {
	s := newForkedStore()
	machine, environment := s.restore(t, s.final.Head())
	environment.resubmittedCount = 1
	machine.startWrite(monotime.Origin)
	_, restarted := s.restoreState(t, s.final.Head(), environment.state)
	require.Equal(t, s.abandoned[1:], restarted.resubmitted)
	require.LessOrEqual(t, restarted.firstBlock, s.abandoned[0].Block)
}

func TestStateWithoutAForkBlockOpens(t *testing.T) {
	s := newForkedStore()
	record := chain.MustEncodeRLP([]any{rotation.State{}, s.final.Head().Position(), uint64(2)})
	_, environment := s.restoreState(t, s.final.Head(), append([]byte{StateFormatVersion}, record...))
	require.Equal(t, s.abandoned, environment.resubmitted)
	require.EqualValues(t, 2, environment.firstBlock)
}

// FuzzDecodeState requires that a state record is either refused, or survives another write unchanged.
func FuzzDecodeState(f *testing.F) {
	encoded := (&storedState{Rotation: rotation.State{Promised: 7, NeedsRecovery: true}, ResubmitFromBlock: 3}).encode()
	for _, seed := range [][]byte{encoded, encoded[:len(encoded)/2], {}, {StateFormatVersion + 1}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, record []byte) {
		if state, err := (&Stored{State: record}).decodeState(); err == nil {
			rewritten, err := (&Stored{State: state.encode()}).decodeState()
			require.NoError(t, err)
			require.Equal(t, state, rewritten)
		}
	})
}
