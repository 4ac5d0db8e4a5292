package rule_test

import (
	"maps"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

func newAuthorize(id int, asset common.Address, amount int, seconds uint64) envelope.Call {
	return newCall(contract.HoldsAddress, "authorize", common.BigToHash(big.NewInt(int64(id))), bob, asset, amount,
		startTime+seconds)
}

func newCreateAsset(name, symbol string) envelope.Call {
	return newCall(contract.AuthorityAddress, "createAsset", name, symbol, uint8(2), bob)
}

func (c *testChain) sendExpiring(sender common.Address, nonce, validBefore uint64) error {
	return c.ledger.Execute(c.parseEnvelope(sender, sender, envelope.Envelope{
		Calls: []envelope.Call{
			newTransfer(bob, 1),
		},
		NonceKey:    envelope.ExpiringNonceKey,
		Nonce:       nonce,
		ValidBefore: validBefore,
	}))
}

func TestInvalidCallsAreRefusedWithTheirReason(t *testing.T) {
	c := newTestChain(t, nil)
	c.createDollar(100)
	dirty := newCall(dollar, "transfer", bob, 1)
	dirty.Input[4] = 1
	paying := newCall(dollar, "transfer", bob, 1)
	paying.Value.SetUint64(1)
	maxInteger := new(uint256.Int).SetAllOne().ToBig()
	for _, test := range []struct {
		sender  common.Address
		call    envelope.Call
		message string
	}{
		{alice, newTransfer(dollar, 1), "invalid call: the reserved address"},
		{alice, newTransfer(contract.HoldsAddress, 0), "takes no plain transfer"},
		{alice, paying, "no value"},
		{alice, newTransfer(common.Address{0x5a, 0x5a, 19: 9}, 1), "has no functions"},
		{alice, newCall(effects.GetAssetAddress(2), "transfer", bob, 0), "has no functions"},
		{alice, envelope.Call{To: dollar, Input: []byte{1, 2, 3, 4}}, "selector 0x01020304"},
		{alice, envelope.Call{To: dollar, Input: dirty.Input[:67]}, "63 bytes of arguments, expected 64"},
		{alice, dirty, "the argument to of transfer(address,uint256) exceeds its type"},
		{alice, newCall(dollar, "balanceOf", bob), "only reads"},
		{alice, newCall(dollar, "transfer", common.Address{}, 1), "expected an account"},
		{alice, newCall(dollar, "transfer", contract.HoldsAddress, 1), "expected an account"},
		{alice, newCall(dollar, "transfer", bob, 101), "balance 100, needed 101 of asset 0x20C0"},
		{alice, newCall(dollar, "mint", bob, maxInteger), "limit reached"},
		{bob, newCall(dollar, "burn", 0), "unauthorized"},
		{bob, newCall(dollar, "transferFrom", alice, bob, 0), "insufficient allowance"},
		{alice, newCreateAsset("Euro", "EUR"), "unauthorized"},
		{authority, newCreateAsset(strings.Repeat("e", rule.MaxAssetNameBytes+1), "EUR"), "name is"},
		{authority, newCreateAsset("Euro", "E\n"), "symbol is"},
		{authority, newCall(contract.AuthorityAddress, "freeze", c.genesis.FeeAccount), "cannot be frozen"},
		{authority, newCall(contract.AuthorityAddress, "freeze", contract.HoldsAddress), "expected an account"},
		{alice, newAuthorize(1, native, 5, rule.MaxHoldSeconds+1), "expiresAt is"},
		{alice, newAuthorize(1, bob, 5, 10), "is no asset"},
		{alice, newCall(contract.HoldsAddress, "expire", alice, common.Hash{}, common.Hash{}),
			"only the chain calls expire"},
	} {
		before := c.ledger.Checkpoint()
		_, err := c.send(test.sender, newTransfer(bob, 1), test.call)
		require.ErrorContains(t, err, test.message)
		require.ErrorContains(t, err, "(in calls[1])")
		require.Equal(t, before, c.ledger.Checkpoint(), "a refusal changes nothing")
		content := &envelope.Envelope{Calls: []envelope.Call{test.call}}
		_, err = rule.DryRun(c, c.getBlock(), content, test.sender, nil, isAnyAddress)
		require.ErrorContains(t, err, test.message)
	}
}

func TestRefusalsStateNoBalanceOfAnotherAccount(t *testing.T) {
	c := newTestChain(t, nil)
	c.createDollar(7777)
	c.mustSend(alice, newCall(dollar, "approve", bob, 9000), newTransfer(getAccount(9), 8888))
	_, err := c.send(bob, newCall(dollar, "transferFrom", alice, bob, 9000))
	require.ErrorIs(t, err, rule.ErrInsufficientFunds)
	require.NotContains(t, err.Error(), "7777")
	err = c.ledger.Execute(
		c.parseEnvelope(bob, getAccount(9), envelope.Envelope{Calls: []envelope.Call{newTransfer(bob, 0)}}),
	)
	require.ErrorIs(t, err, rule.ErrInsufficientFunds)
	require.NotContains(t, err.Error(), "8888")
}

func TestAssetHasItsMetadataAndLogsInTheOrderOfTheCalls(t *testing.T) {
	c := newTestChain(t, nil)
	require.Nil(t, rule.GetCode(c, c.getBlock(), dollar))
	name := strings.Repeat("é", rule.MaxAssetNameBytes/2)
	payment := c.mustSend(authority,
		newCall(contract.AuthorityAddress, "createAsset", name, "USD", uint8(18), authority),
		newCall(dollar, "mint", authority, 9),
		envelope.Call{To: bob, Value: uint256.Int{1}, Input: make([]byte, 32)},
		newCall(dollar, "approve", authority, new(uint256.Int).SetAllOne().ToBig()),
		newCall(dollar, "transferFrom", authority, bob, 2),
		newCall(dollar, "transferWithMemo", bob, 3, common.Hash{7}))
	require.NotEmpty(t, rule.GetCode(c, c.getBlock(), dollar))
	for function, expected := range map[string]any{"name": name, "symbol": "USD", "decimals": uint8(18), "issuer": authority} {
		require.Equal(t, expected, c.read(dollar, function)[0])
	}
	require.Equal(t, 256, c.read(dollar, "allowance", authority, authority)[0].(*big.Int).BitLen())
	require.EqualValues(t, 1, c.read(dollar, "allowance", authority, authority)[0].(*big.Int).Bit(1), "it never falls")
	var names []string
	var last effects.Log
	for last = range payment.Effects.Logs(payment.Raw) {
		event, err := getABI(last.Address).EventByID(last.Topics[0])
		require.NoError(t, err)
		names = append(names, event.Name)
	}
	require.Equal(
		t,
		[]string{"AssetCreated", "Transfer", "Approval", "Transfer", "Transfer", "TransferWithMemo"},
		names,
	)
	require.Equal(t, common.Hash{7}, last.Topics[3])
	require.Equal(t, 3, last.TransferIndex)
}

func TestBeforeActivationCalldataIsAMemo(t *testing.T) {
	c := newTestChain(t, func(genesis *chain.Genesis) { genesis.SetProtocolVersion(chain.ProtocolVersion1) })
	call := newCall(contract.AuthorityAddress, "freeze", bob)
	call.Value.SetUint64(5)
	payment := c.parseLegacy(authority, 0, call)
	require.NoError(t, c.ledger.Execute(payment))
	require.Nil(t, payment.Effects)
	require.Equal(t, 5, c.getBalance(native, contract.AuthorityAddress))
	require.Nil(t, rule.GetCode(c, c.getBlock(), contract.AuthorityAddress))
	_, err := c.send(alice, newTransfer(bob, 1))
	require.ErrorIs(t, err, types.ErrTxTypeNotSupported)
}

func TestWithoutAnAuthorityNobodyHasItsPowers(t *testing.T) {
	c := newTestChain(t, func(genesis *chain.Genesis) { genesis.Authority = common.Address{} })
	_, err := rule.Call(c, c.getBlock(), common.Address{}, newCreateAsset("Euro", "EUR"), isAnyAddress)
	require.ErrorContains(t, err, "the chain has no authority")
}

func TestFreePaymentsNeedTheMinimumBalance(t *testing.T) {
	c := newTestChain(
		t,
		func(genesis *chain.Genesis) { genesis.BaseFee, genesis.MinimumBalance = 0, uint256.NewInt(1000) },
	)
	poor, exact := getAccount(8), getAccount(9)
	c.mustSend(alice, newTransfer(poor, 999), newTransfer(exact, 1000))
	require.ErrorContains(
		t,
		c.ledger.Execute(c.parseLegacy(poor, 0, newTransfer(bob, 1))),
		"a balance of at least 1000",
	)
	_, err := c.send(poor, newTransfer(bob, 0))
	require.ErrorIs(t, err, rule.ErrInsufficientFunds)

	require.NoError(
		t,
		c.ledger.Execute(c.parseLegacy(exact, 0, newTransfer(bob, 1000))),
		"a whole balance can be spent",
	)
	sponsored := c.parseEnvelope(poor, alice, envelope.Envelope{Calls: []envelope.Call{newTransfer(bob, 999)}})
	require.NoError(t, c.ledger.Execute(sponsored))
	require.Equal(t, openingBalance+1999, c.getBalance(native, bob))
}

func TestExpiringNoncesKeepTheStateBounded(t *testing.T) {
	const paymentsPerBlock, validSeconds = 40, 10
	c := newTestChain(t, nil)
	for range 200 {
		for nonce := range uint64(paymentsPerBlock) {
			require.NoError(t, c.sendExpiring(alice, nonce, c.header.Timestamp+validSeconds))
		}
		require.ErrorIs(t, c.sendExpiring(alice, 0, c.header.Timestamp+validSeconds), rule.ErrNonceTooLow)
		c.ledger.Release(c.ledger.Checkpoint())
		c.advanceTime(1)
	}
	require.Less(t, c.ledger.ElementCount(), paymentsPerBlock*(validSeconds+3))
	c.advanceTime(1000)
	for nonce := range uint64(paymentsPerBlock * validSeconds / 4) {
		require.NoError(t, c.sendExpiring(alice, nonce, c.header.Timestamp+1))
	}
	require.Len(t, maps.Collect(c.ledger.Records()), paymentsPerBlock*validSeconds/4+2, "the old records are gone")
}

// countingState answers for every record of which the ledger has none with count. All counters have then reached it.
type countingState struct {
	*testChain
	count uint64
}

func (s countingState) GetRecord(key effects.Key) effects.Record {
	if account := *key.GetAccount(); key.GetKind() >= effects.FirstRuleKind &&
		slices.Contains([]common.Address{{}, alice}, account) {
		if record := s.testChain.GetRecord(key); record.Value.IsZero() {
			return effects.Record{Value: uint256.Int{s.count}}
		}
	}
	return s.testChain.GetRecord(key)
}

func TestEachAccountHasCaps(t *testing.T) {
	c := newTestChain(t, nil)
	c.createDollar(100)
	transfer := []envelope.Call{newTransfer(bob, 1)}
	expiring := envelope.Envelope{Calls: transfer, NonceKey: envelope.ExpiringNonceKey, ValidBefore: startTime + 9}
	for _, test := range []struct {
		sender  common.Address
		content envelope.Envelope
		limit   uint64
		message string
	}{
		{alice, envelope.Envelope{Calls: transfer, NonceKey: uint256.Int{1}}, rule.MaxNonceKeyCount, "nonce keys"},
		{alice, expiring, rule.MaxExpiringNoncesPerMinute, "the sender has"},
		{bob, expiring, rule.MaxChainExpiringRecordsPerMinute - 1, "the chain has"},
		{alice, envelope.Envelope{Calls: []envelope.Call{newCall(dollar, "approve", bob, 1)}, Nonce: 1},
			rule.MaxAllowanceCount, "allowances"},
		{alice, envelope.Envelope{Calls: []envelope.Call{newAuthorize(1, native, 1, 9)}, Nonce: 1},
			rule.MaxHoldsPerDay, "UTC day"},
	} {
		payment := c.parseEnvelope(test.sender, test.sender, test.content)
		_, err := (&rule.Executor{State: countingState{c, test.limit - 1}, Block: c.getBlock()}).ComputeEffects(payment)
		require.NoError(t, err, test.message)
		_, err = (&rule.Executor{State: countingState{c, test.limit}, Block: c.getBlock()}).ComputeEffects(payment)
		require.ErrorIs(t, err, rule.ErrLimit)
		require.ErrorContains(t, err, test.message)
	}
}

func TestOneOrderReleasesTheMostHoldsOfAFrozenAccount(t *testing.T) {
	c := newTestChain(t, nil)
	c.createDollar(0)
	c.mustSend(alice, newCall(dollar, "mint", alice, new(big.Int).Lsh(big.NewInt(1), 255)))
	var calls []envelope.Call
	for id := range rule.MaxOpenHoldCount {
		call := newAuthorize(id, dollar, 0, rule.MaxHoldSeconds)
		call.Input[4+3*32+1] = 0x10
		call.Input = append(call.Input, make([]byte, 200)...)
		calls = append(calls, call)
	}
	_, err := c.send(alice, calls...)
	require.ErrorContains(t, err, "send fewer calls")
	for half := range slices.Chunk(calls, len(calls)/2) {
		c.mustSend(alice, half...)
	}
	_, err = c.send(alice, newAuthorize(999, native, 1, 9))
	require.ErrorContains(t, err, "256 open holds")

	order := c.mustSend(authority, newCall(contract.AuthorityAddress, "freeze", alice),
		newCall(contract.AuthorityAddress, "moveFrozenFunds", alice, bob, dollar))
	require.LessOrEqual(t, chain.GetBatchRecordBytes(order), c.ledger.BoundRecordBytes(order))
	require.Equal(t, c.read(dollar, "totalSupply"), c.read(dollar, "balanceOf", bob))
	c.advanceTime(rule.MaxHoldSeconds)
	for c.ledger.HasDueHolds(c.header.Timestamp) {
		require.Nil(t, c.ledger.ExpireHold(), "a hold ends once")
	}
}

func TestAuditRefusesEffectsThatTheRuleDoesNotGive(t *testing.T) {
	c := newTestChain(t, nil)
	c.createDollar(100)
	c.mustSend(alice, newAuthorize(1, dollar, 5, 10))
	auditor := c.ledger.Clone()
	audit := func(header chain.EntryHeader, payment chain.Payment) error {
		_, err := auditor.Clone().ExecuteEntry(
			chain.NewBatch(header, []*chain.Payment{&payment}, new(chain.Accumulator), chain.NullSigner{}))
		return err
	}
	start := c.ledger.Checkpoint()
	honest := *c.mustSend(alice, newCall(dollar, "transfer", bob, 1))
	require.NoError(t, audit(c.header, honest))
	for name, forge := range map[string]func(*effects.Effects){
		"a mint":     func(forged *effects.Effects) { forged.Transfers[0].From = common.Address{} },
		"no nonce":   func(forged *effects.Effects) { forged.NextNonce = 0 },
		"less gas":   func(forged *effects.Effects) { forged.GasUsed-- },
		"a write":    func(forged *effects.Effects) { forged.Writes = []effects.Write{{Key: effects.Key{9}}} },
		"its payer":  func(forged *effects.Effects) { forged.FeePayer = bob },
		"its intent": func(forged *effects.Effects) { forged.IntentID[0]++ },
	} {
		forged := honest
		forged.Effects = new(*honest.Effects)
		forged.Effects.Transfers = slices.Clone(honest.Effects.Transfers)
		forge(forged.Effects)
		require.ErrorIs(t, audit(c.header, forged), ledger.ErrWrongEffects, name)
	}
	asMemo := c.parseLegacy(alice, 2, newCall(dollar, "transfer", bob, 1))
	require.ErrorIs(t, audit(c.header, *asMemo), ledger.ErrWrongEffects)

	c.ledger.Revert(start)
	early := c.header
	c.advanceTime(10)
	expiry := *c.ledger.ExpireHold()
	require.NoError(
		t,
		new(types.Transaction).UnmarshalBinary(expiry.Raw),
		"go-ethereum reads a block that has an expiry",
	)
	_, err := chain.ParsePayment(c.genesis, expiry.Raw)
	require.ErrorIs(t, err, chain.ErrInvalidSender, "no client can submit one")
	require.NoError(t, audit(c.header, expiry))
	require.ErrorIs(t, audit(early, expiry), rule.ErrInvalidHold)
	solo := c.header
	solo.Solo = true
	require.ErrorContains(t, audit(solo, expiry), "solo")
}

func TestCheckSuppliesFindsMissingMoney(t *testing.T) {
	c := newTestChain(t, nil)
	c.createDollar(100)
	c.mustSend(alice, newAuthorize(1, dollar, 5, 10), newAuthorize(2, native, 7, 10))
	require.NoError(t, rule.CheckSupplies(c.ledger.Records(), uint256.Int{7}))
	require.ErrorContains(t, rule.CheckSupplies(c.ledger.Records(), uint256.Int{6}), "open holds by -1")
	for owner, message := range map[common.Address]string{alice: "supply by -95", contract.HoldsAddress: "open holds by -5"} {
		records := maps.Collect(c.ledger.Records())
		delete(records, effects.NewAccountKey(effects.KindBalance, 1, &owner))
		require.ErrorContains(t, rule.CheckSupplies(maps.All(records), uint256.Int{7}), message)
	}
}

func TestRejectionBansEachHashOfAnIntentUntilItIsReverted(t *testing.T) {
	c := newTestChain(t, nil)
	content := envelope.Envelope{Calls: []envelope.Call{newTransfer(bob, 1)}}
	rejected, other := c.parseEnvelope(alice, authority, content), c.parseEnvelope(alice, bob, content)
	start := c.ledger.Checkpoint()
	c.ledger.ApplyNotice(chain.Notice{
		Hash: rejected.Hash, Rejection: "account is frozen", Sender: alice, IntentID: rejected.Envelope.IntentID,
	})
	loaded := (&scenario{testChain: c}).reloadLedger(c.ledger)
	for _, state := range []*ledger.Ledger{c.ledger, c.ledger.Clone(), loaded} {
		require.ErrorIs(t, state.Check(rejected), rule.ErrRejected)
		require.ErrorIs(t, state.Check(other), rule.ErrIntentRejected)
	}
	c.ledger.Revert(start)
	require.NoError(t, c.ledger.Check(other))
}
