package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func makeAddress(index uint64) (address common.Address) {
	binary.BigEndian.PutUint64(address[12:], index)
	return address
}

// modelState is the reference implementation: plain maps, copied at each checkpoint.
type modelState struct {
	version  Version
	accounts map[common.Address]Account
	notices  []chain.Notice
}

func (s *modelState) clone() *modelState {
	return &modelState{version: s.version, accounts: maps.Clone(s.accounts), notices: slices.Clone(s.notices)}
}

func (s *modelState) getNotices(hash common.Hash) (notices []chain.Notice) {
	for _, notice := range s.notices {
		if notice.Hash == hash {
			notices = append(notices, notice)
		}
	}
	return notices
}

func (s *modelState) applyPayment(genesis *chain.Genesis, payment *chain.Payment) error {
	sender, fee := s.accounts[payment.Sender], uint256.NewInt(genesis.BaseFee*payment.GasUsed)
	cost := new(uint256.Int).Add(fee, &payment.Value)
	switch {
	case slices.ContainsFunc(s.getNotices(payment.Hash), func(notice chain.Notice) bool { return notice.Rejection != "" }):
		return ErrRejected
	case payment.Nonce < sender.Nonce:
		return ErrNonceTooLow
	case payment.Nonce > sender.Nonce:
		return ErrNonceTooHigh
	case sender.Balance.Lt(cost):
		return ErrInsufficientFunds
	}
	s.accounts[payment.Sender] = Account{Balance: *new(uint256.Int).Sub(&sender.Balance, cost), Nonce: sender.Nonce + 1}
	s.creditAccount(payment.To, &payment.Value)
	s.creditAccount(genesis.FeeAccount, fee)
	return nil
}

func (s *modelState) creditAccount(address common.Address, amount *uint256.Int) {
	if account := s.accounts[address]; !amount.IsZero() {
		account.Balance.Add(&account.Balance, amount)
		s.accounts[address] = account
	}
}

const (
	modelAddressCount = 200
	modelHashCount    = 64
)

// modelTest drives a Ledger and the model with the same random operations.
type modelTest struct {
	*testing.T
	random  *rand.Rand
	genesis *chain.Genesis
	ledger  *Ledger
	newest  *modelState
	// checkpoints are the readable states, oldest first.
	checkpoints []*modelState
}

func newModelTest(t *testing.T, seed uint64) *modelTest {
	genesis := chain.NewDefaultGenesis()
	genesis.BaseFee, genesis.FeeAccount = 2, makeAddress(seed%8)
	m := &modelTest{
		T: t, random: rand.New(rand.NewPCG(seed, 0)), genesis: genesis, ledger: New(genesis),
		newest: &modelState{accounts: map[common.Address]Account{}},
	}
	for index := range uint64(4) {
		require.NoError(t, m.ledger.Fund(makeAddress(index), uint256.NewInt(100_000)))
		m.newest.creditAccount(makeAddress(index), uint256.NewInt(100_000))
	}
	if seed%2 == 1 {
		// The 32-bit positions in the account records wrap around during the test.
		m.ledger.journal.start, m.ledger.journal.end = 1<<32-100, 1<<32-100
	}
	if seed%3 != 0 {
		m.ledger.Share()
	}
	m.addCheckpoint()
	return m
}

func (m *modelTest) addCheckpoint() {
	m.newest.version = m.ledger.Checkpoint()
	m.checkpoints = append(m.checkpoints, m.newest.clone())
}

func (m *modelTest) drawAddress() common.Address {
	return makeAddress(m.random.Uint64N(1 + m.random.Uint64N(modelAddressCount)))
}

func (m *modelTest) applyPayment() {
	payment := &chain.Payment{
		Hash: common.Hash{byte(m.random.IntN(4 * modelHashCount))}, Sender: m.drawAddress(), To: m.drawAddress(),
		Value: *uint256.NewInt(m.random.Uint64N(8) * 100), GasUsed: 1 + m.random.Uint64N(3), FeeCap: math.MaxUint64,
	}
	if m.random.IntN(2) == 0 {
		payment.Sender = makeAddress(m.random.Uint64N(4))
	}
	if payment.Nonce = m.newest.accounts[payment.Sender].Nonce; m.random.IntN(10) == 0 {
		payment.Nonce += m.random.Uint64N(3) - 1
	}
	expected := m.newest.applyPayment(m.genesis, payment)
	require.ErrorIs(m, m.ledger.Check(payment), expected)
	require.ErrorIs(m, m.ledger.Execute(payment), expected)
}

func (m *modelTest) applyNotice() {
	notice := chain.Notice{Hash: common.Hash{byte(m.random.IntN(modelHashCount))}, Rejection: "nonce too low"}
	if m.random.IntN(2) == 0 {
		notice.Rejection, notice.Voided = "", chain.Slot{Block: 1, Index: m.random.Uint32N(2)}
	}
	m.ledger.ApplyNotice(notice)
	if !slices.Contains(m.newest.notices, notice) {
		m.newest.notices = append(m.newest.notices, notice)
	}
}

func (m *modelTest) requireState(ledger *Ledger, at Version, expected *modelState) {
	for index := range uint64(modelAddressCount) {
		if account, isReadable := ledger.GetAccount(makeAddress(index), at); !isReadable || account != expected.accounts[makeAddress(index)] {
			m.Fatalf("account %d at version %d is %v (readable %t), expected %v", index, at, account, isReadable, expected.accounts[makeAddress(index)])
		}
	}
	for index := uint64(0); ledger.reader != nil && index < modelAddressCount; index++ {
		account, isReadable := ledger.reader.GetAccount(makeAddress(index), at)
		if !isReadable || account != expected.accounts[makeAddress(index)] {
			m.Fatalf("shared account %d at version %d is %v (readable %t)", index, at, account, isReadable)
		}
	}
	for index := range byte(modelHashCount) {
		require.True(m, slices.Equal(expected.getNotices(common.Hash{index}), ledger.GetNotices(common.Hash{index}, at)))
	}
}

func (m *modelTest) requireChanges(from, to *modelState) {
	accounts, seen := maps.Clone(from.accounts), map[common.Address]bool{}
	for _, change := range m.ledger.GetChanges(from.version, to.version) {
		require.False(m, seen[change.Address])
		require.Equal(m, from.accounts[change.Address], change.Before)
		accounts[change.Address], seen[change.Address] = change.After, true
	}
	require.True(m, maps.Equal(to.accounts, accounts))
}

func (m *modelTest) requireSnapshot(expected *modelState) {
	var file bytes.Buffer
	require.NoError(m, m.ledger.WriteSnapshot(&file, m.genesis.BuildSeal(), expected.version))
	loaded, _, err := ReadSnapshot(&file, m.genesis)
	require.NoError(m, err)
	require.Equal(m, len(expected.accounts), loaded.AccountCount())
	require.Equal(m, m.ledger.GetTotalSupply(), loaded.GetTotalSupply())
	m.requireState(loaded, 0, expected)
}

func (m *modelTest) runStep() {
	index := m.random.IntN(len(m.checkpoints))
	switch choice := m.random.IntN(200); {
	case choice < 120:
		m.applyPayment()
	case choice < 126:
		m.applyNotice()
	case choice < 184:
		m.addCheckpoint()
	case choice < 187:
		index = max(index, len(m.checkpoints)-1-m.random.IntN(20))
		m.ledger.Revert(m.checkpoints[index].version)
		m.checkpoints, m.newest = m.checkpoints[:index+1], m.checkpoints[index].clone()
	case choice < 188:
		m.ledger.Release(m.checkpoints[index].version)
		m.checkpoints = m.checkpoints[index:]
	case choice < 189:
		original := m.ledger
		m.ledger = original.Clone()
		if original.reader != nil {
			m.ledger.Share()
		}
		original.Revert(m.checkpoints[0].version)
		original.Close()
	case choice < 190:
		m.requireSnapshot(m.checkpoints[index])
	case choice < 195:
		m.requireChanges(m.checkpoints[index], m.checkpoints[min(index+1+m.random.IntN(3), len(m.checkpoints)-1)])
	default:
		m.requireState(m.ledger, m.checkpoints[index].version, m.checkpoints[index])
	}
	require.Equal(m, len(m.newest.accounts), m.ledger.AccountCount())
}

func TestLedgerMatchesModel(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := newModelTest(t, seed)
			for range 3000 {
				m.runStep()
			}
		})
	}
}
