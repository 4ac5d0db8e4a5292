package ledger

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
)

// skewedLoad pays among accounts whose previous changes are at all distances, and records their states.
type skewedLoad struct {
	ledger *Ledger
	random *rand.Rand
	// accounts is the model of the newest state, without the fee account.
	accounts []Account
}

func newSkewedLoad(t *testing.T) *skewedLoad {
	const accountCount = 2 * nearDistance
	load := &skewedLoad{newFundedLedger(t, accountCount), rand.New(rand.NewPCG(1, 2)), make([]Account, accountCount)}
	for index := range load.accounts {
		load.accounts[index].Balance.SetUint64(openingBalance)
	}
	return load
}

func (s *skewedLoad) applyPayments(t *testing.T, paymentCount int) Version {
	drawAccount := func() uint64 { return s.random.Uint64N(uint64(len(s.accounts)) >> s.random.IntN(12)) }
	for range paymentCount {
		sender, receiver := drawAccount(), drawAccount()
		payment := makePayment(sender, receiver, s.accounts[sender].Nonce, 1)
		mustApply(t, s.ledger, payment)
		s.accounts[sender].Nonce++
		s.accounts[sender].Balance.SubUint64(&s.accounts[sender].Balance, payment.GasUsed+1)
		s.accounts[receiver].Balance.AddUint64(&s.accounts[receiver].Balance, 1)
	}
	return s.ledger.Checkpoint()
}

func requireChanges(t *testing.T, before, after []Account, changes []Change) {
	byAddress := map[common.Address]Change{}
	for _, change := range changes {
		byAddress[change.Address] = change
	}
	require.Len(t, byAddress, len(changes))
	for index := range before {
		address, expected := makeAddress(uint64(index)), Change{}
		if before[index] != after[index] {
			expected = Change{address, before[index], after[index]}
		}
		if byAddress[address] != expected {
			t.Fatalf("account %d has the change %+v, expected %+v", index, byAddress[address], expected)
		}
	}
}

// An account that has never changed has a stale newestUndo of 0, so its first far link leads to another subject.
func TestFarLinksKeepAllVersionsReadable(t *testing.T) {
	load := newSkewedLoad(t)
	ledger, versions, states := load.ledger, []Version{0}, [][]Account{append([]Account{}, load.accounts...)}
	for round := range 6 {
		for range 100 {
			load.applyPayments(t, 300)
		}
		// This open group is longer than nearDistance.
		versions = append(versions, load.applyPayments(t, round%3/2*4*nearDistance))
		states = append(states, append([]Account{}, load.accounts...))
		load.applyPayments(t, 5000)
		ledger.Revert(versions[round+1])
		copy(load.accounts, states[round+1])
	}
	require.Greater(t, int(versions[1]), nearDistance)
	for number, version := range versions {
		for index, expected := range states[number] {
			if actual := ledger.readAccount(uint32(index), version); *actual != expected {
				t.Fatalf("account %d is %+v at version %d, expected %+v", index, *actual, version, expected)
			}
		}
		requireChanges(t, states[0], states[number], ledger.GetChanges(0, version))
		requireChanges(t, states[number/2], states[number], ledger.GetChanges(versions[number/2], version))
	}
}

func TestDeferredChangesIgnoreLaterWrites(t *testing.T) {
	load := newSkewedLoad(t)
	load.ledger.Share()
	from := load.ledger.Checkpoint()
	for range 20 {
		before := append([]Account{}, load.accounts...)
		to := load.applyPayments(t, 2000)
		after := append([]Account{}, load.accounts...)
		listChanges := load.ledger.DeferChanges(from, to)
		var changes []Change
		var task sync.WaitGroup
		task.Go(func() { changes = listChanges() })
		load.ledger.Release(from)
		from = load.applyPayments(t, 2000)
		task.Wait()
		requireChanges(t, before, after, changes)
		require.Equal(t, changes, listChanges())
	}
}
