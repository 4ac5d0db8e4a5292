package ledger

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

// The fast paths need hints, which only a ledger of recordsPerPage accounts has. So the simulator and the other models
// hardly reach them. This file compares them with the rule on maps.

var fastPathSeedCount = flag.Uint64("fast-path-seed-count", 2, "`number` of seeds of TestFastPathsEqualTheRule")

const (
	fastPathBlockCount = 12
	// busyAccountCount accounts have most of the payments, the freezes and the roles of a fee account.
	busyAccountCount = 12
	// One of aheadPaymentPeriod payments skips a nonce or two.
	aheadPaymentPeriod = 16
)

// mapState implements rule.State. A missing key has the zero value.
type mapState struct {
	accounts map[common.Address]Account
	records  map[effects.Key]effects.Record
}

func (m mapState) GetAccount(address common.Address) (uint256.Int, uint64) {
	return m.accounts[address].Balance, m.accounts[address].Nonce
}

func (m mapState) GetRecord(key effects.Key) effects.Record { return m.records[key] }

func (m mapState) addBalance(asset, owner common.Address, amount *uint256.Int) {
	if asset == (common.Address{}) {
		account := m.accounts[owner]
		account.Balance.Add(&account.Balance, amount)
		m.accounts[owner] = account
	} else if owner != (common.Address{}) {
		key := effects.NewAccountKey(effects.KindBalance, effects.GetAssetNumber(&asset), &owner)
		balance := m.records[key].Value
		m.records[key] = effects.Record{Value: *balance.Add(&balance, amount)}
	}
}

func (m mapState) executePayment(block rule.Block, payment chain.Payment) (_ *effects.Effects, err error) {
	payment.Effects, err = (&rule.Executor{State: m, Block: block}).ComputeEffects(&payment)
	if err != nil {
		return nil, err
	}
	applied := payment.GetEffects(new(effects.Effects))
	m.accounts[applied.Sender] = Account{Balance: m.accounts[applied.Sender].Balance, Nonce: applied.NextNonce}
	fee := effects.Transfer{From: applied.FeePayer, To: block.FeeAccount, Value: block.ComputeFee(applied.GasUsed)}
	for _, transfer := range append([]effects.Transfer{fee}, applied.Transfers...) {
		m.addBalance(transfer.Asset, transfer.From, new(uint256.Int).Neg(&transfer.Value))
		m.addBalance(transfer.Asset, transfer.To, &transfer.Value)
	}
	for _, write := range applied.Writes {
		m.records[write.Key] = write.Record
	}
	if logCount := uint32(applied.CountLogs()); logCount > 0 {
		m.records[effects.LogCountKey] = effects.NewLogCount(block.Number, applied.FirstLogIndex+logCount)
	}
	return payment.Effects, nil
}

func (m mapState) requireEqual(t *testing.T, ledger *Ledger) {
	accounts := map[common.Address]Account{}
	for index := range ledger.AccountCount() {
		address, account := ledger.GetAccountByIndex(index)
		accounts[address] = account
	}
	for address, expected := range m.accounts {
		if accounts[address] != expected {
			t.Fatalf("account %s is %+v, expected %+v", address, accounts[address], expected)
		}
	}
	maps.DeleteFunc(m.records, func(_ effects.Key, record effects.Record) bool { return record.Value.IsZero() })
	require.Equal(t, m.records, maps.Collect(ledger.Records()))
}

// fastPathTest has one ledger for each way in which a node changes its state.
type fastPathTest struct {
	t                         *testing.T
	random                    *rand.Rand
	model                     mapState
	leader, replica, replayed *Ledger
	serial                    uint64
	// previousHints is the result of the leader's last Prefetch, which may precede a revert.
	previousHints [PrefetchPaymentCount]AccountHints
	// aheadCount counts the payments for which IsAheadOfNonce was true.
	aheadCount int
}

func newFastPathTest(t *testing.T, seed uint64) (*fastPathTest, sealedState) {
	genesis := chain.NewDefaultGenesis()
	genesis.BaseFee = 1
	genesis.Authority = makeAddress(4)
	genesis.FeeAccount = makeAddress(seed % 2 * 2 * bareAccountCount)
	test := &fastPathTest{
		t: t, random: rand.New(rand.NewPCG(seed, 0)),
		model: mapState{map[common.Address]Account{}, map[effects.Key]effects.Record{}},
	}
	funded := New(genesis)
	for index := range bareAccountCount {
		balance := new(uint256.Int).Lsh(uint256.NewInt(1), []uint{17, 40, 64, 230}[(index+3)%4])
		require.NoError(t, funded.Fund(makeAddress(index), balance))
		test.model.accounts[makeAddress(index)] = Account{Balance: *balance}
	}
	seal := makeSealOfVersion2(funded)
	funded.loadConfigChanges(seal, []chain.ConfigChange{
		{Height: 4, Setting: chain.SettingFeeAccount, Value: makeAddress(1 + seed%(busyAccountCount-1)).Bytes()},
		{Height: 6, Setting: chain.SettingMinimumBalance, Value: chain.EncodeInteger(1 << 20)},
		{Height: 7, Setting: chain.SettingBaseFee, Value: chain.EncodeInteger(0)},
		{Height: 8, Setting: chain.SettingFeeAccount, Value: makeAddress(3 * bareAccountCount).Bytes()},
		{Height: 10, Setting: chain.SettingBaseFee, Value: chain.EncodeInteger(3)},
	})
	base := encodeState(t, funded, seal)
	test.leader = decodeState(t, genesis, base)
	test.replica = decodeState(t, genesis, base)
	test.replayed = decodeState(t, genesis, base)
	return test, base
}

func (f *fastPathTest) drawAddress() common.Address {
	bounds := []uint64{busyAccountCount, busyAccountCount, bareAccountCount, 2 * bareAccountCount}
	if f.random.IntN(16) == 0 {
		return f.leader.block.FeeAccount
	}
	return makeAddress(f.random.Uint64N(bounds[f.random.IntN(len(bounds))]))
}

// drawAmount returns 0, a small amount, or one within 1 of a half or the whole of limit.
func (f *fastPathTest) drawAmount(limit uint256.Int) *big.Int {
	if f.random.IntN(16) > 0 {
		return big.NewInt(f.random.Int64N(9))
	}
	limit.Rsh(&limit, f.random.UintN(2)).AddUint64(&limit, f.random.Uint64N(3))
	return limit.SubUint64(&limit, 1).ToBig()
}

func (f *fastPathTest) newPayment(sender, to common.Address, value *big.Int, input []byte) *chain.Payment {
	f.serial++
	nonce := f.model.accounts[sender].Nonce
	if f.serial%aheadPaymentPeriod == 0 {
		nonce += 1 + f.random.Uint64N(2)
	}
	scalar := new(uint256.Int).AddUint64(&uint256.Int{3: 1 << 60}, f.serial)
	payment, err := chain.ParsePayment(f.leader.genesis, chain.MustEncodeRLP([]any{
		nonce, 1 + f.random.Uint64N(99), uint64(1 << 24), to, value, input, 35 + 2*f.leader.genesis.ChainID,
		scalar, scalar,
	}))
	if err != nil {
		// The cost exceeds 256 bits.
		return f.newPayment(sender, to, common.Big1, input)
	}
	payment.Sender = sender
	return payment
}

func (f *fastPathTest) newCall(sender, to common.Address, of *abi.ABI, name string, arguments ...any) *chain.Payment {
	input, err := of.Pack(name, arguments...)
	require.NoError(f.t, err)
	return f.newPayment(sender, to, common.Big0, input)
}

// drawPayment takes its nonce from the model, so a second payment of a sender in one group is often a replay.
func (f *fastPathTest) drawPayment(hasCalls bool) *chain.Payment {
	sender, receiver := f.drawAddress(), f.drawAddress()
	authority, asset := f.leader.block.Authority, effects.GetAssetAddress(1)
	switch choice := f.random.IntN(32); {
	case !hasCalls || choice < 16:
		fee := f.leader.block.ComputeFee(21_000)
		balance := f.model.accounts[sender].Balance
		value := f.drawAmount(*balance.Sub(&balance, &fee))
		return f.newPayment(sender, receiver, value, make([]byte, f.random.IntN(9)/8))
	case choice < 28:
		balance := f.model.records[effects.NewAccountKey(effects.KindBalance, 1, &sender)].Value
		amount := []*big.Int{f.drawAmount(balance), balance.ToBig()}[choice%2]
		return f.newCall(sender, asset, contract.Asset, "transfer", receiver, amount)
	case choice < 30:
		return f.newCall(authority, asset, contract.Asset, "mint", receiver, big.NewInt(100))
	default:
		name := []string{"freeze", "unfreeze", "unfreeze"}[f.random.IntN(3)]
		return f.newCall(authority, contract.AuthorityAddress, contract.Authority, name, receiver)
	}
}

// executeGroup returns those of at most PrefetchPaymentCount payments that the leader and the model accept.
func (f *fastPathTest) executeGroup(payments ...*chain.Payment) []*chain.Payment {
	prefetched := f.leader.Prefetch(payments)
	hints := slices.Clone(prefetched[:])
	// A parked request keeps its hints while accounts are created and removed, so any value must be safe.
	for index := range hints {
		switch f.random.IntN(16) {
		case 0:
			hints[index] = f.previousHints[index]
		case 1:
			hints[index].receiver = f.leader.accounts.count + f.random.Uint32N(2)
		case 2:
			hints[index].sender = f.random.Uint32()
		}
	}
	f.previousHints = prefetched
	return slices.DeleteFunc(payments, func(payment *chain.Payment) bool {
		expected, expectedError := f.model.executePayment(f.leader.block, *payment)
		cause, _ := errors.AsType[*RefusalError](expectedError)
		isAhead := errors.Is(expectedError, rule.ErrNonceTooHigh) && payment.Envelope == nil &&
			(cause.ExpectedNonce != 0 || !cause.Balance.IsZero())
		require.Equal(f.t, isAhead, f.leader.IsAheadOfNonce(payment, hints[0]), "refusal %v", expectedError)
		f.aheadCount += convertToInt(isAhead)
		require.Equal(f.t, fmt.Sprint(expectedError), fmt.Sprint(f.leader.ExecuteWithHints(payment, hints[0])))
		hints = hints[1:]
		require.Equal(f.t, expected, payment.Effects)
		return expectedError != nil
	})
}

func (f *fastPathTest) executePayments(hasCalls bool) (payments []*chain.Payment) {
	for range 3 {
		var group []*chain.Payment
		for range PrefetchPaymentCount {
			group = append(group, f.drawPayment(hasCalls))
		}
		payments = append(payments, f.executeGroup(group...)...)
	}
	return payments
}

// abandonPayments executes payments on the leader, and reverts them.
func (f *fastPathTest) abandonPayments(to Version) {
	original := f.model
	f.model = mapState{maps.Clone(original.accounts), maps.Clone(original.records)}
	f.executePayments(true)
	f.model = original
	f.leader.Revert(to)
}

// applyBatch requires the same changes of the leader and the replica, while the leader goes on with other payments.
func (f *fastPathTest) applyBatch(batch *chain.Entry, leaderStart Version) {
	replicaStart := f.replica.Checkpoint()
	replicaEnd, err := f.replica.ApplyEntry(batch)
	require.NoError(f.t, err)
	expected := f.replica.GetChanges(replicaStart, replicaEnd)
	leaderEnd, reader := f.leader.Checkpoint(), f.leader.Share()
	require.ElementsMatch(f.t, expected, f.leader.DeferChanges(leaderStart, leaderEnd)())
	var reading sync.WaitGroup
	defer reading.Wait()
	reading.Go(func() {
		for _, change := range expected {
			isAccount := (change.Before.Nonce|change.After.Nonce)>>kindShift == 0
			if isAccount && change.Before != change.After {
				before, _ := reader.GetAccount(change.Address, leaderStart)
				after, _ := reader.GetAccount(change.Address, leaderEnd)
				assert.Equal(f.t, change, Change{change.Address, before, after})
			}
		}
	})
	if f.random.IntN(4) == 0 {
		f.abandonPayments(leaderEnd)
	}
}

// executeBlock takes all ledgers to the seal after parent.
func (f *fastPathTest) executeBlock(parent *chain.Entry) *chain.Entry {
	var block chain.Block
	var accumulator chain.Accumulator
	previous := parent
	for index := range 4 {
		header, start := chain.NewChildHeader(previous, chain.KindBatch), f.leader.Checkpoint()
		f.leader.SelectBlock(&header)
		var payments []*chain.Payment
		if authority := f.leader.block.Authority; f.serial == 0 {
			payments = []*chain.Payment{f.newCall(authority, contract.AuthorityAddress, contract.Authority,
				"createAsset", "Dollar", "USD", uint8(6), authority)}
			require.Len(f.t, f.executeGroup(payments...), 1)
		}
		payments = append(payments, f.executePayments(index%2 == 0)...)
		previous = chain.BuildBatch(header, payments, &accumulator).Sign(chain.NullSigner{})
		received, err := chain.DecodeEntry(previous.Encoded)
		require.NoError(f.t, err)
		f.applyBatch(received, start)
		block.Entries = append(block.Entries, received)
	}
	require.NoError(f.t, new(Replayer).ReplayBlock(f.replayed, &block))
	f.leader.Release(f.leader.Checkpoint())
	return makeNextSeal(f.leader.genesis, parent)
}

// deltaCopy follows source only by its deltas.
type deltaCopy struct {
	source, loaded *Ledger
	previous       *Delta
}

func (c *deltaCopy) applyNextDelta(t *testing.T, seal *chain.Entry) {
	var file bytes.Buffer
	delta, err := c.source.Share().WriteDelta(&file, c.source.PrepareSnapshot(seal, c.source.Checkpoint()), c.previous)
	require.NoError(t, err)
	c.source.Unshare()
	c.previous = delta
	_, err = c.loaded.ApplyDelta(&file)
	require.NoError(t, err)
	require.NoError(t, c.loaded.CheckDeltas())
}

func TestFastPathsEqualTheRule(t *testing.T) {
	t.Parallel()
	for seed := range *fastPathSeedCount {
		t.Logf("seed %d", seed)
		test, base := newFastPathTest(t, seed)
		var copies []*deltaCopy
		for _, source := range []*Ledger{test.leader, test.replica, test.replayed} {
			copies = append(copies, &deltaCopy{source: source, loaded: decodeState(t, source.genesis, base)})
		}
		seal := base.seal
		for range fastPathBlockCount {
			seal = test.executeBlock(seal)
			for _, follower := range copies {
				follower.applyNextDelta(t, seal)
			}
		}
		require.Positive(t, test.aheadCount)
		for _, follower := range copies {
			test.model.requireEqual(t, follower.source)
			requireSameState(t, test.leader, follower.loaded)
		}
	}
}
