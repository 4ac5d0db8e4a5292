package rule_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

// Anybody may read the status of a hash, and the salts of a payment's transfers follow from its bytes. So the terms of
// a hold, which others may guess, must not determine its expiry.
func TestExpiryDependsOnTheSignatureOfItsHold(t *testing.T) {
	var hashes []common.Hash
	for signatureSerial := range uint64(2) {
		c := newTestChain(t, nil)
		c.serial = signatureSerial
		c.mustSend(alice, newAuthorize(1, native, 5, 10))
		c.advanceTime(10)
		hashes = append(hashes, c.ledger.ExpireHold().Hash)
	}
	require.NotEqual(t, hashes[0], hashes[1])
}

// probeBalances returns the refusals of a send, an estimate and a call of sender, who may read only its own account.
func probeBalances(t *testing.T, balance int, sender common.Address, calls []envelope.Call) []string {
	c := newTestChain(t, nil)
	c.createDollar(balance)
	for _, spender := range []common.Address{bob, authority} {
		c.mustSend(alice, newCall(dollar, "approve", spender, probedAmount))
		c.mustSend(getAccount(4), newCall(dollar, "approve", spender, probedAmount))
	}
	isReadable := func(address common.Address) bool { return address == sender }
	_, estimateError := rule.DryRun(c, c.getBlock(), &envelope.Envelope{Calls: calls}, sender, &sender, isReadable)
	output, callError := rule.Call(c, c.getBlock(), sender, calls[0], isReadable)
	_, sendError := c.send(sender, calls...)
	require.Error(t, sendError, "a probe that executes leaves a trace")
	return []string{sendError.Error(), fmt.Sprint(estimateError), fmt.Sprintf("%x, %v", output, callError)}
}

const probedAmount = 100

// Each envelope fails for any balance of alice, so a probe leaves no trace.
func TestRefusalShowsNoBalanceToWhoeverMayTakeIt(t *testing.T) {
	take := newCall(dollar, "transferFrom", alice, bob, probedAmount)
	freeze := newCall(contract.AuthorityAddress, "freeze", alice)
	move := newCall(contract.AuthorityAddress, "moveFrozenFunds", alice, authority, dollar)
	spend, overspend := newCall(dollar, "transfer", getAccount(3), probedAmount), newCall(dollar, "transfer", bob, 1<<40)
	takeFromEmpty, invalid := newCall(dollar, "transferFrom", getAccount(4), bob, 1), newCall(dollar, "name")
	for name, test := range map[string]struct {
		sender common.Address
		calls  []envelope.Call
	}{
		"a spender overspends":                 {bob, []envelope.Call{take, overspend}},
		"a spender's last call is invalid":     {bob, []envelope.Call{take, spend, invalid}},
		"a spender debits an empty account":    {bob, []envelope.Call{take, takeFromEmpty}},
		"the authority overspends":             {authority, []envelope.Call{freeze, move, overspend}},
		"the authority overspends later":       {authority, []envelope.Call{freeze, move, spend, overspend}},
		"the authority's last call is invalid": {authority, []envelope.Call{freeze, move, spend, invalid}},
		"the authority holds the money": {
			authority, []envelope.Call{freeze, move, newAuthorize(1, dollar, probedAmount, 10), takeFromEmpty},
		},
	} {
		expected := probeBalances(t, probedAmount, test.sender, test.calls)
		for _, balance := range []int{0, probedAmount - 1, 1 << 30} {
			actual := probeBalances(t, balance, test.sender, test.calls)
			require.Equal(t, expected, actual, "%s, balance %d", name, balance)
		}
	}
}

// The size of the effects of moveFrozenFunds depends on the holds and on the length of the amount.
func TestSizeOfTheEffectsShowsNoFrozenFunds(t *testing.T) {
	calls := []envelope.Call{
		newCall(contract.AuthorityAddress, "freeze", alice),
		newCall(contract.AuthorityAddress, "moveFrozenFunds", alice, authority, dollar),
		newCall(dollar, "transfer", bob, probedAmount),
		{To: bob, Input: make([]byte, 75<<10)},
	}
	for id := range 240 {
		calls = append(calls, newAuthorize(id, native, 1, 10))
	}
	require.Equal(t, probeBalances(t, 1, authority, calls), probeBalances(t, 1<<30, authority, calls))
}

func TestEstimateShowsTheLackOfFundsToTheOwner(t *testing.T) {
	c := newTestChain(t, nil)
	c.createDollar(probedAmount - 1)
	c.mustSend(alice, newCall(dollar, "approve", bob, probedAmount))
	take := newCall(dollar, "transferFrom", alice, bob, probedAmount)
	_, err := rule.Call(c, c.getBlock(), bob, take, isAnyAddress)
	require.ErrorIs(t, err, rule.ErrInsufficientFunds)
	require.ErrorContains(t, err, alice.Hex())
	_, err = c.send(bob, take)
	require.ErrorIs(t, err, rule.ErrInsufficientFunds)
	require.Equal(t, probedAmount-1, c.getBalance(dollar, alice))
}

// newDebitEstimate returns a function by which bob estimates the greatest number of debits of alice, each of 1.
func newDebitEstimate(t testing.TB, balance int) func() {
	calls := slices.Repeat([]envelope.Call{newCall(dollar, "transferFrom", alice, bob, 1)}, envelope.MaxCallCount)
	c := newTestChain(t, nil)
	c.createDollar(balance)
	c.mustSend(alice, newCall(dollar, "approve", bob, len(calls)))
	isReadable := func(address common.Address) bool { return address == bob }
	return func() {
		_, err := rule.DryRun(c, c.getBlock(), &envelope.Envelope{Calls: calls}, bob, &bob, isReadable)
		require.NoError(t, err)
	}
}

// Any work that only a failed debit does could be timed over a network. The race detector adds random allocations.
func TestEstimateDoesTheSameWorkForAnyBalance(t *testing.T) {
	funded := testing.AllocsPerRun(20, newDebitEstimate(t, envelope.MaxCallCount))
	require.Less(t, testing.AllocsPerRun(20, newDebitEstimate(t, 0)), funded+envelope.MaxCallCount/4)
}

func BenchmarkEstimateOfDebits(b *testing.B) {
	for _, balance := range []int{0, envelope.MaxCallCount} {
		b.Run(fmt.Sprint("balance=", balance), func(b *testing.B) {
			for runEstimate := newDebitEstimate(b, balance); b.Loop(); {
				runEstimate()
			}
		})
	}
}
