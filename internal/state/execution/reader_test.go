package execution

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

const (
	scriptBlockCount    = 24
	scriptBatchLength   = 24
	scriptReceiverCount = 600
)

// script is a sequence of heads for a Chain, in which each block follows an abandoned fork. Its payments create
// accounts, so that the tables grow, and that reverts free records which other addresses then take.
type script struct {
	network *chainfixture.Network
	heads   []*chain.Entry
	// addresses are those of all payments, and expected holds their states after each head.
	addresses []common.Address
	expected  map[common.Hash][]ledger.Account
	snapshots map[common.Hash][]byte
}

func newScript(t *testing.T) *script {
	s := &script{
		network:  chainfixture.NewNetwork(1),
		expected: map[common.Hash][]ledger.Account{}, snapshots: map[common.Hash][]byte{},
	}
	s.addresses = append(s.addresses, s.network.Genesis.FeeAccount)
	for index := range uint64(scriptReceiverCount) {
		s.addresses = append(s.addresses, allocation.DeriveDevnetAddress(index))
	}
	random := rand.New(rand.NewPCG(1, 1))
	addBatch := func(branch *chainfixture.Branch) *chain.Entry {
		transfers := make([]chainfixture.Transfer, scriptBatchLength)
		for index := range transfers {
			transfers[index] = chainfixture.Transfer{
				Sender: random.Uint64N(2), Receiver: random.Uint64N(scriptReceiverCount), Value: 1 + random.Int64N(9),
			}
		}
		return branch.AddTransfers(transfers...)
	}
	main := s.network.NewBranch()
	s.heads = []*chain.Entry{main.Head()}
	for block := range byte(scriptBlockCount) {
		fork := main.Fork(main.Head())
		s.heads = append(s.heads, addBatch(fork), fork.AddNotices(chain.Notice{Hash: common.Hash{1, block}}), addBatch(fork))
		s.heads = append(s.heads, addBatch(main), main.AddNotices(chain.Notice{Hash: common.Hash{2, block}}), main.Seal())
	}

	unshared := s.newChain()
	record := func() {
		head, state := unshared.Head(), unshared.Ledger()
		for _, address := range s.addresses {
			account, _ := state.GetAccount(address, state.Checkpoint())
			s.expected[head.Hash] = append(s.expected[head.Hash], account)
		}
		var file bytes.Buffer
		require.NoError(t, state.WriteSnapshot(&file, head, state.Checkpoint()))
		s.snapshots[head.Hash] = file.Bytes()
	}
	record()
	s.run(unshared, record)
	return s
}

func (s *script) newChain() *Chain {
	return NewChain(s.network.CloneAccounts(), s.network.Genesis.BuildSeal())
}

// run moves executed to each head, finalizes each seal, and then calls afterHead.
func (s *script) run(executed *Chain, afterHead func()) {
	tree := entrytree.NewRooted(executed.Final())
	for _, head := range s.heads {
		tree.Insert(head)
		executed.MoveTo(tree, head)
		if head.Kind == chain.KindSeal {
			executed.Finalize(head)
			tree.Finalize(head)
			executed.Release(head.Sequence)
		}
		afterHead()
	}
}

// checkAccount reads a random account near the head with index headIndex, and reports whether that state was readable.
func (s *script) checkAccount(reader *Reader, random *rand.Rand, headIndex int) (bool, error) {
	head := s.heads[min(max(headIndex+random.IntN(5)-3, 0), len(s.heads)-1)]
	// The first addresses change in every batch.
	index := random.IntN(3)
	if random.IntN(2) == 0 {
		index = random.IntN(len(s.addresses))
	}
	account, isReadable := reader.GetAccount(s.addresses[index], head.Position())
	if expected := s.expected[head.Hash][index]; isReadable && account != expected {
		return true, fmt.Errorf("account %d after %s is %v, expected %v", index, head.Position(), account, expected)
	}
	return isReadable, nil
}

func (s *script) checkSnapshot(reader *Reader) error {
	var file bytes.Buffer
	seal, err := reader.WriteSnapshot(&file)
	if err == nil && !bytes.Equal(file.Bytes(), s.snapshots[seal.Hash]) {
		err = fmt.Errorf("the snapshot of block %d differs from that of an unshared ledger", seal.Block)
	}
	return err
}

func TestConcurrentReadersSeeExactStates(t *testing.T) {
	const minRunCount, minReadCount = 100, 200_000
	s := newScript(t)
	var readCount atomic.Int64
	for run := uint64(0); run < minRunCount || readCount.Load() < minReadCount; run++ {
		executed := s.newChain()
		reader := executed.Share()
		var headIndex atomic.Int64
		var isDone atomic.Bool
		var readers errgroup.Group
		for seed := range uint64(3) {
			readers.Go(func() error {
				for random := rand.New(rand.NewPCG(run, seed)); !isDone.Load(); {
					isReadable, err := s.checkAccount(reader, random, int(headIndex.Load()))
					if err != nil {
						return err
					} else if isReadable {
						readCount.Add(1)
					}
				}
				return nil
			})
		}
		readers.Go(func() (err error) {
			for err == nil && !isDone.Load() {
				err = s.checkSnapshot(reader)
			}
			return err
		})
		s.run(executed, func() { headIndex.Add(1) })
		isDone.Store(true)
		require.NoError(t, readers.Wait())
	}
}

func TestRetainKeepsFinalStatesOnly(t *testing.T) {
	s := newScript(t)
	executed := s.newChain()
	reader := executed.Share()
	seals := slices.DeleteFunc(slices.Clone(s.heads), func(head *chain.Entry) bool { return head.Kind != chain.KindSeal })
	reader.Retain(seals[1].Sequence)
	s.run(executed, func() {})

	account, isReadable := reader.GetAccount(s.addresses[1], seals[1].Position())
	require.True(t, isReadable)
	require.Equal(t, s.expected[seals[1].Hash][1], account)
	require.False(t, reader.Contains(seals[0].Position()), "released")
	require.False(t, reader.Contains(s.heads[len(s.heads)-4].Position()), "abandoned")
	require.Equal(t, seals[len(seals)-1], reader.GetFinal())
}

func TestStalledReadersRetainBoundedMemory(t *testing.T) {
	s := newScript(t)
	for name, limits := range map[string]retentionLimits{
		"undo records": {extraUndoCount: 0, entryCount: defaultRetentionLimits.entryCount},
		"entries":      {extraUndoCount: defaultRetentionLimits.extraUndoCount, entryCount: 10},
	} {
		executed := s.newChain()
		executed.limits = limits
		reader := executed.Share()
		reader.Retain(0)
		// The whole script runs while the snapshot waits for its first write.
		_, err := reader.WriteSnapshot(diskio.WriterFunc(func(data []byte) (int, error) {
			if executed.Final().Block == 0 {
				s.run(executed, func() {})
			}
			return len(data), nil
		}))
		require.ErrorIs(t, err, ledger.ErrVersionUnavailable, name)

		list, final := &executed.checkpoints, executed.Final().Sequence
		undoCount := int(list.getVersionAt(final) - list.getVersionAt(list.firstSequence))
		require.LessOrEqual(t, undoCount, executed.Ledger().AccountCount()+limits.extraUndoCount, name)
		require.LessOrEqual(t, int(final-list.firstSequence), limits.entryCount, name)
		_, err = reader.WriteSnapshot(io.Discard)
		require.NoError(t, err, name)
	}
}

func TestSlowSnapshotKeepsItsState(t *testing.T) {
	s := newScript(t)
	executed := s.newChain()
	var file bytes.Buffer
	seal, err := executed.Share().WriteSnapshot(diskio.WriterFunc(func(data []byte) (int, error) {
		if executed.Final().Block == 0 {
			s.run(executed, func() {})
		}
		return file.Write(data)
	}))
	require.NoError(t, err)
	require.Equal(t, s.snapshots[seal.Hash], file.Bytes())

	executed.Unshare()
	executed.Release(executed.Final().Sequence)
	require.Len(t, executed.checkpoints.elements, 1)
}
