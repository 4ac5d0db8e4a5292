package rule_test

import (
	"bytes"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

const (
	// modelAccountCount includes one that the genesis does not fund.
	modelAccountCount = fundedCount + 1
	modelHoldIDCount  = 3
	modelNonceKeys    = 3
)

type (
	holding struct{ asset, owner common.Address }
	grant   struct{ owner, spender common.Address }
	// numbered is a nonce key or a hold ID of an account.
	numbered struct {
		owner  common.Address
		number int
	}
	modelHold struct {
		payee, asset common.Address
		amount       int
		expiresAt    uint64
	}
)

// model is the manual's description of the payment types, on maps that never forget. Its one asset is dollar.
type model struct {
	now        uint64
	balances   map[holding]int
	allowances map[grant]int
	nonces     map[numbered]uint64
	holds      map[numbered]modelHold
	isFrozen   map[common.Address]bool
	isExecuted map[common.Hash]bool
	supply     int
}

func (m model) clone() model {
	m.balances, m.allowances, m.nonces = maps.Clone(m.balances), maps.Clone(m.allowances), maps.Clone(m.nonces)
	m.holds, m.isFrozen, m.isExecuted = maps.Clone(m.holds), maps.Clone(m.isFrozen), maps.Clone(m.isExecuted)
	return m
}

// The methods and the steps that return false may have changed the model, which their caller then discards.

func (m *model) debit(asset, owner common.Address, amount int) bool {
	m.balances[holding{asset, owner}] -= amount
	return !m.isFrozen[owner] && m.balances[holding{asset, owner}] >= 0
}

func (m *model) credit(asset, owner common.Address, amount int) bool {
	m.balances[holding{asset, owner}] += amount
	return !m.isFrozen[owner]
}

func (m *model) move(asset, from, to common.Address, amount int) bool {
	return m.debit(asset, from, amount) && m.credit(asset, to, amount)
}

func (m *model) refund(id numbered) bool {
	held := m.holds[id]
	m.credit(held.asset, id.owner, held.amount)
	m.holds[id] = modelHold{payee: held.payee, asset: held.asset, expiresAt: held.expiresAt}
	return held.amount > 0
}

// getHold forgets a hold that has ended and whose ID is free.
func (m *model) getHold(id numbered) modelHold {
	if held := m.holds[id]; held.amount > 0 || held.expiresAt > m.now {
		return held
	}
	return modelHold{}
}

// step is a call, and what it does to the model.
type step struct {
	call  envelope.Call
	apply func(*model) bool
}

// scenario is a ledger and its model, under random payments.
type scenario struct {
	*testChain
	random *rand.Rand
	model  model
	// sent holds earlier envelopes with their steps, for replays.
	sent []sentEnvelope
	// eventCounts and refusalCount show what the payments have exercised.
	eventCounts  map[common.Hash]int
	refusalCount int
}

type sentEnvelope struct {
	sender  common.Address
	content envelope.Envelope
	steps   []step
}

func (s *scenario) drawAccount() common.Address { return getAccount(s.random.IntN(modelAccountCount)) }

func (s *scenario) drawStep(sender common.Address) step {
	other, third, amount := s.drawAccount(), s.drawAccount(), s.random.IntN(60)
	switch kind := s.random.IntN(12); {
	case kind == 0:
		amount <<= s.random.IntN(46)
		return step{newTransfer(other, amount), func(m *model) bool { return m.move(native, sender, other, amount) }}
	case kind == 1:
		calls := []envelope.Call{
			newCall(
				dollar,
				"transfer",
				other,
				amount,
			),
			newCall(dollar, "transferWithMemo", other, amount, common.Hash{7}),
		}
		return step{calls[s.random.IntN(2)], func(m *model) bool { return m.move(dollar, sender, other, amount) }}
	case kind == 2:
		return step{newCall(dollar, "approve", other, amount), func(m *model) bool {
			m.allowances[grant{sender, other}] = amount
			return true
		}}
	case kind == 3:
		return step{newCall(dollar, "transferFrom", other, third, amount), func(m *model) bool {
			allowance := m.allowances[grant{other, sender}]
			m.allowances[grant{other, sender}] -= amount
			return allowance >= max(amount, 1) && m.move(dollar, other, third, amount)
		}}
	case kind == 4 && sender == authority:
		return s.drawAuthorityStep(sender)
	case kind == 4:
		return step{newCall(dollar, "mint", other, amount), func(m *model) bool {
			m.supply += amount
			return sender == alice && m.credit(dollar, other, amount)
		}}
	case kind == 5 && sender == alice:
		return step{newCall(dollar, "burn", amount), func(m *model) bool {
			m.supply -= amount
			return m.debit(dollar, sender, amount)
		}}
	case kind == 5:
		return s.drawAuthorityStep(sender)
	default:
		return s.drawHoldStep(sender, other, amount)
	}
}

func (s *scenario) drawAuthorityStep(sender common.Address) step {
	target, receiver, asset := s.drawAccount(), s.drawAccount(), []common.Address{native, dollar}[s.random.IntN(2)]
	if s.random.IntN(2) == 0 {
		isFreeze := s.random.IntN(3) == 0
		call := newCall(contract.AuthorityAddress, map[bool]string{true: "freeze", false: "unfreeze"}[isFreeze], target)
		return step{call, func(m *model) bool {
			m.isFrozen[target] = isFreeze
			return sender == authority && !m.isFrozen[authority]
		}}
	}
	return step{newCall(contract.AuthorityAddress, "moveFrozenFunds", target, receiver, asset), func(m *model) bool {
		for id, held := range m.holds {
			if id.owner == target && held.asset == asset {
				m.refund(id)
			}
		}
		amount := m.balances[holding{asset, target}]
		m.debit(asset, target, amount)
		return sender == authority && m.isFrozen[target] && m.credit(asset, receiver, amount)
	}}
}

func (s *scenario) drawHoldStep(sender, other common.Address, amount int) step {
	id := numbered{other, s.random.IntN(modelHoldIDCount)}
	encodedID := common.Hash{byte(id.number)}
	switch s.random.IntN(4) {
	case 0:
		id.owner = sender
		held := modelHold{
			other,
			[]common.Address{native, dollar}[s.random.IntN(2)],
			amount,
			s.model.now + s.random.Uint64N(9),
		}
		call := newCall(contract.HoldsAddress, "authorize", encodedID, other, held.asset, amount, held.expiresAt)
		return step{call, func(m *model) bool {
			isFree := m.getHold(id) == modelHold{}
			m.holds[id] = held
			return isFree && amount > 0 && held.expiresAt > m.now && !m.isFrozen[other] &&
				m.debit(held.asset, sender, amount)
		}}
	case 1:
		return step{newCall(contract.HoldsAddress, "release", other, encodedID), func(m *model) bool {
			return m.holds[id].payee == sender && m.refund(id)
		}}
	default:
		return step{newCall(contract.HoldsAddress, "capture", other, encodedID, amount), func(m *model) bool {
			held := m.holds[id]
			isValid := held.payee == sender && m.now < held.expiresAt && amount > 0 && amount <= held.amount
			return isValid && m.refund(id) && m.move(held.asset, other, sender, amount)
		}}
	}
}

// drawSteps prefers steps that the model accepts, because one that fails hides the others.
func (s *scenario) drawSteps(sender common.Address) (steps []step) {
	for trial := s.model.clone(); len(steps) == 0 || len(steps) < 8 && s.random.IntN(3) > 0; {
		next, attempt := s.drawStep(sender), trial.clone()
		if next.apply(&attempt) || s.random.IntN(30) == 0 {
			steps, trial = append(steps, next), attempt
		}
	}
	return steps
}

func (s *scenario) drawEnvelope() sentEnvelope {
	if len(s.sent) > 0 && s.random.IntN(6) == 0 {
		return s.sent[len(s.sent)-1-s.random.IntN(min(len(s.sent), 20))]
	}
	drawn := sentEnvelope{sender: s.drawAccount()}
	drawn.steps = s.drawSteps(drawn.sender)
	content := &drawn.content
	for _, next := range drawn.steps {
		content.Calls = append(content.Calls, next.call)
	}
	key := s.random.IntN(modelNonceKeys + 1)
	content.NonceKey.SetUint64(uint64(key))
	content.Nonce = s.model.nonces[numbered{drawn.sender, key}] + s.random.Uint64N(20)/19
	if key == modelNonceKeys || s.random.IntN(3) == 0 {
		content.ValidBefore = s.model.now + []uint64{0, 1, 2, 5, 9, 300, 301}[s.random.IntN(7)]
		content.ValidAfter = content.ValidBefore - 1 - s.random.Uint64N(400)
	}
	if key == modelNonceKeys {
		content.NonceKey = envelope.ExpiringNonceKey
	}
	s.sent = append(s.sent, drawn)
	return drawn
}

func (m *model) execute(sent *sentEnvelope, payment *chain.Payment, feeAccount common.Address) bool {
	content, fee := &sent.content, int(payment.GasUsed)
	isValid := m.now >= content.ValidAfter && (content.ValidBefore == 0 || m.now < content.ValidBefore)
	if content.HasExpiringNonce() {
		isValid = isValid && !m.isExecuted[payment.Envelope.IntentID] && content.ValidBefore <= m.now+300
		m.isExecuted[payment.Envelope.IntentID] = true
	} else {
		sequence := numbered{sent.sender, int(content.NonceKey.Uint64())}
		isValid = isValid && m.nonces[sequence] == content.Nonce
		m.nonces[sequence]++
	}
	isValid = isValid && m.debit(native, payment.GetFeePayer(), fee)
	for _, next := range sent.steps {
		isValid = isValid && !m.isFrozen[sent.sender] && next.apply(m)
	}
	return isValid && m.credit(native, feeAccount, fee)
}

// executeBatch runs random payments on the ledger and the model, which must accept the same ones.
func (s *scenario) executeBatch() (payments []*chain.Payment) {
	if s.random.IntN(4) > 0 {
		for s.ledger.HasDueHolds(s.header.Timestamp) {
			if expiry := s.ledger.ExpireHold(); expiry != nil {
				payments = append(payments, expiry)
			}
		}
		for id, held := range s.model.holds {
			if held.expiresAt <= s.model.now {
				s.model.refund(id)
			}
		}
	}
	for range 1 + s.random.IntN(25) {
		sent := s.drawEnvelope()
		payment := s.parseEnvelope(
			sent.sender,
			[]common.Address{sent.sender, s.drawAccount()}[s.random.IntN(2)],
			sent.content,
		)
		if len(sent.steps) == 1 && sent.content.NonceKey.IsZero() && sent.content.ValidBefore == 0 {
			payment = s.parseLegacy(sent.sender, sent.content.Nonce, sent.steps[0].call)
		}
		next := s.model.clone()
		isValid := next.execute(&sent, payment, s.genesis.FeeAccount)
		checkError := s.ledger.Check(payment)
		maxRecordBytes := s.ledger.BoundRecordBytes(payment)
		err := s.ledger.Execute(payment)
		require.LessOrEqual(s.t, chain.GetBatchRecordBytes(payment), maxRecordBytes)
		require.Equal(s.t, isValid, err == nil, "error %v for %+v", err, sent.content)
		require.Equal(s.t, checkError, err)
		if err != nil {
			s.refusalCount++
			continue
		}
		s.model, payments = next, append(payments, payment)
	}
	return payments
}

func (s *scenario) requireStateOfModel() {
	t, m := s.t, &s.model
	require.Equal(t, m.supply, s.readInteger(dollar, "totalSupply"))
	require.Equal(t, m.balances[holding{native, s.genesis.FeeAccount}], s.getBalance(native, s.genesis.FeeAccount))
	for index := range modelAccountCount {
		account, spender := getAccount(index), s.drawAccount()
		require.Equal(t, m.balances[holding{native, account}], s.getBalance(native, account))
		require.Equal(t, m.balances[holding{dollar, account}], s.getBalance(dollar, account))
		require.Equal(t, m.allowances[grant{account, spender}], s.readInteger(dollar, "allowance", account, spender))
		require.Equal(t, m.isFrozen[account], s.read(contract.AuthorityAddress, "isFrozen", account)[0])
		for number := range modelHoldIDCount {
			require.Equal(
				t,
				m.nonces[numbered{account, number}],
				s.read(contract.NoncesAddress, "getNonce", account, number)[0],
			)
			held := s.read(contract.HoldsAddress, "getHold", account, common.Hash{byte(number)})
			actual := modelHold{
				held[0].(common.Address), held[1].(common.Address), int(held[2].(*big.Int).Int64()), held[3].(uint64),
			}
			require.Equal(t, m.getHold(numbered{account, number}), actual)
		}
	}
	heldNative, _ := s.GetAccount(contract.HoldsAddress)
	require.NoError(t, rule.CheckSupplies(s.ledger.Records(), heldNative))
}

// requireReceipts compares the receipts of a block with go-ethereum's, and the index of each payment's first log.
func (s *scenario) requireReceipts(payments []chain.Payment, roots *chain.Roots) {
	var receipts receiptList
	logCount := 0
	for index := range payments {
		payment := &payments[index]
		receipt := &types.Receipt{Type: payment.Type(), Status: 1, CumulativeGasUsed: payment.CumulativeGasUsed}
		for log := range payment.GetEffects(new(effects.Effects)).Logs(payment.Raw) {
			receipt.Logs = append(receipt.Logs,
				&types.Log{Address: log.Address, Topics: slices.Clone(log.Topics), Data: slices.Clone(log.Data)})
			s.eventCounts[log.Topics[0]]++
			event, err := getABI(log.Address).EventByID(log.Topics[0])
			require.NoError(s.t, err)
			_, err = event.Inputs.Unpack(log.Data)
			require.NoError(s.t, err)
			require.Len(s.t, log.Topics, 1+len(event.Inputs)-len(event.Inputs.NonIndexed()))
			require.EqualValues(s.t, logCount, payment.Effects.FirstLogIndex)
		}
		logCount += len(receipt.Logs)
		receipt.Bloom = types.CreateBloom(receipt)
		require.Equal(s.t, receipt.Bloom, payment.ComputeBloom())
		receipts = append(receipts, receipt)
	}
	require.Equal(s.t, types.DeriveSha(receipts, trie.NewStackTrie(nil)), roots.Receipts)
	require.Equal(s.t, types.MergeBloom(types.Receipts(receipts)), roots.Bloom)
}

// receiptList encodes receipts of every type, which types.Receipts does not.
type receiptList []*types.Receipt

func (l receiptList) Len() int { return len(l) }

func (l receiptList) EncodeIndex(index int, buffer *bytes.Buffer) {
	encoded, _ := l[index].MarshalBinary()
	buffer.Write(encoded)
}

// reloadLedger returns the ledger from a snapshot of state.
func (s *scenario) reloadLedger(state *ledger.Ledger) *ledger.Ledger {
	header := s.header
	header.Kind = chain.KindSeal
	seal := chain.NewSeal(
		header,
		&chain.SealParameters{Genesis: s.genesis, Parent: s.genesis.BuildSeal().Seal()},
		chain.NullSigner{},
	)
	var snapshot bytes.Buffer
	require.NoError(s.t, state.WriteSnapshot(&snapshot, seal, state.Checkpoint()))
	loaded, _, err := ledger.ReadSnapshot(&snapshot, s.genesis)
	require.NoError(s.t, err)
	return loaded
}

// finishBlock gives the payments since start to a follower, a replay and an audit, which must all get the same state.
func (s *scenario) finishBlock(
	payments []*chain.Payment,
	start ledger.Version,
	parent *chain.Lattice,
	others *[3]*ledger.Ledger,
) {
	batch, err := chain.DecodeEntry(
		chain.NewBatch(s.header, payments, new(chain.Accumulator), chain.NullSigner{}).Encoded,
	)
	require.NoError(s.t, err)
	builder := commitment.NewBuilder()
	builder.Reset(parent)
	builder.Add(batch, s.ledger.GetChanges(start, s.ledger.Checkpoint()))
	roots := builder.Finish()
	s.requireReceipts(batch.Payments(), &roots)

	_, err = others[0].ApplyEntry(batch)
	require.NoError(s.t, err)
	require.NoError(s.t, new(ledger.Replayer).ReplayBlock(others[1], &chain.Block{Entries: []*chain.Entry{batch}}))
	_, err = others[2].ExecuteEntry(batch)
	require.NoError(s.t, err)
	for _, state := range []*ledger.Ledger{s.ledger, others[0], others[1], others[2]} {
		require.Equal(s.t, roots.State.StateRoot(), new(commitment.ComputeLattice(state)).StateRoot())
		state.Release(state.Checkpoint())
	}
	*parent = roots.State
	if index := s.random.IntN(12); index < len(others) {
		// A follower that has started from a snapshot takes over.
		s.ledger, others[index] = s.reloadLedger(others[index]), s.ledger
	}
}

func TestLedgerMatchesModel(t *testing.T) {
	eventCounts, refusalCount := map[common.Hash]int{}, 0
	for seed := range uint64(12) {
		s := &scenario{
			testChain:   newTestChain(t, nil),
			random:      rand.New(rand.NewPCG(seed, 0)),
			eventCounts: eventCounts,
		}
		s.createDollar(2000)
		s.model = model{
			now: startTime, supply: 2000, balances: map[holding]int{{dollar, alice}: 2000}, allowances: map[grant]int{},
			nonces: map[numbered]uint64{{authority, 0}: 1, {alice, 0}: 1}, holds: map[numbered]modelHold{},
			isFrozen: map[common.Address]bool{}, isExecuted: map[common.Hash]bool{},
		}
		for index := range s.ledger.AccountCount() {
			address, _ := s.ledger.GetAccountByIndex(index)
			s.model.balances[holding{native, address}] = s.getBalance(native, address)
		}
		others := [3]*ledger.Ledger{s.ledger.Clone(), s.ledger.Clone(), s.ledger.Clone()}
		lattice := commitment.ComputeLattice(s.ledger)
		for range 80 {
			start, before, header := s.ledger.Checkpoint(), s.model.clone(), s.header
			s.advanceTime([]uint64{0, 1, 1, 1, 3, 70}[s.random.IntN(6)])
			s.model.now = s.header.Timestamp
			payments := s.executeBatch()
			s.requireStateOfModel()
			if len(payments) == 0 || s.random.IntN(5) == 0 {
				// A void also takes back the block's timestamp.
				s.ledger.Revert(start)
				s.model, s.header = before, header
				s.requireStateOfModel()
			} else {
				s.finishBlock(payments, start, &lattice, &others)
			}
		}
		refusalCount += s.refusalCount
	}
	for _, of := range []map[string]abi.Event{contract.Authority.Events, contract.Asset.Events, contract.Holds.Events} {
		for name, event := range of {
			require.True(
				t,
				eventCounts[event.ID] > 10 || name == "AssetCreated",
				"%d events %s",
				eventCounts[event.ID],
				name,
			)
		}
	}
	require.Greater(t, refusalCount, 1000)
}

// FuzzCall requires that no input to a reserved address panics, or yields effects that break the supplies.
func FuzzCall(f *testing.F) {
	addresses := []common.Address{dollar, contract.AuthorityAddress, contract.HoldsAddress, contract.NoncesAddress}
	for _, call := range []envelope.Call{
		newCall(dollar, "transferWithMemo", bob, 5, common.Hash{1}),
		newCall(dollar, "transferFrom", alice, bob, 5),
		newCall(dollar, "mint", bob, 5),
		newCall(dollar, "name"),
		newCall(contract.AuthorityAddress, "createAsset", "Euro", "EUR", uint8(2), bob),
		newCall(contract.AuthorityAddress, "moveFrozenFunds", bob, alice, dollar),
		newCall(contract.HoldsAddress, "authorize", common.Hash{2}, bob, dollar, 5, uint64(startTime+9)),
		newCall(contract.HoldsAddress, "capture", alice, common.Hash{}, 5),
		newCall(contract.NoncesAddress, "getNonce", alice, 1),
	} {
		f.Add(byte(slices.Index(addresses, call.To)), call.Input)
	}
	c := newTestChain(f, nil)
	c.createDollar(100)
	c.mustSend(alice, newCall(dollar, "approve", authority, 50), newCall(dollar, "transfer", bob, 10),
		newCall(contract.HoldsAddress, "authorize", common.Hash{}, authority, dollar, 20, uint64(startTime+9)))
	c.mustSend(authority, newCall(contract.AuthorityAddress, "freeze", bob))
	start := c.ledger.Checkpoint()
	f.Fuzz(func(t *testing.T, target byte, input []byte) {
		c.t = t
		call := envelope.Call{To: addresses[int(target)%len(addresses)], Input: input[:min(len(input), 1<<16)]}
		for _, sender := range []common.Address{authority, alice} {
			_, callError := rule.Call(c, c.getBlock(), sender, call, isAnyAddress)
			payment, err := c.send(sender, call)
			if err == nil {
				require.NoError(t, callError)
				_, err = effects.Decode(payment.Effects.Encode(), sender, len(payment.Raw))
				require.NoError(t, err)
			}
			heldNative, _ := c.GetAccount(contract.HoldsAddress)
			require.NoError(t, rule.CheckSupplies(c.ledger.Records(), heldNative))
			c.ledger.Revert(start)
		}
	})
}
