package rule_test

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

const sharedHoldAmount = 50

// overriddenChain gives one account the greatest native balance, as a state override of an estimate may.
type overriddenChain struct {
	*testChain
	account common.Address
}

func (c overriddenChain) GetAccount(address common.Address) (uint256.Int, uint64) {
	balance, nonce := c.testChain.GetAccount(address)
	if address == c.account {
		balance.SetAllOne()
	}
	return balance, nonce
}

// newChainWithSecrets returns a chain in which the accounts of bob and the authority, and their holds and allowances
// with alice, are the same for every secret. All that alice has beside those depends on secret.
func newChainWithSecrets(t *testing.T, secret int) *testChain {
	const supply = 1000
	stranger := getAccount(4)
	c := newTestChain(t, nil)
	c.createDollar(supply)
	for id := range 20 * secret {
		c.mustSend(alice, newHoldFor(stranger, 10+id, []common.Address{native, dollar}[id%2], 1))
	}
	c.mustSend(alice, newHoldFor(bob, 1, native, sharedHoldAmount), newHoldFor(bob, 2, dollar, sharedHoldAmount))
	c.mustSend(alice, newCall(dollar, "approve", bob, supply), newCall(dollar, "approve", authority, supply))
	c.mustSend(alice, newCall(dollar, "approve", stranger, secret), newCall(dollar, "transfer", stranger, 300*secret))
	c.mustSend(alice, newTransfer(stranger, secret<<48))
	return c
}

func newHoldFor(payee common.Address, id int, asset common.Address, amount int) envelope.Call {
	return newCall(contract.HoldsAddress, "authorize", common.Hash{31: byte(id)}, payee, asset, amount,
		uint64(startTime+1000))
}

// drawCall returns a call of any function that involves an account. Some of its amounts would wrap a hidden balance.
func drawCall(random *rand.Rand, hiddenBalances []uint256.Int) envelope.Call {
	drawAccount := func() common.Address {
		return []common.Address{alice, alice, bob, authority, getAccount(4)}[random.IntN(5)]
	}
	asset, id := []common.Address{native, dollar}[random.IntN(2)], common.Hash{31: []byte{1, 1, 2, 3, 10}[random.IntN(5)]}
	amount := uint256.NewInt([]uint64{0, 1, sharedHoldAmount, 500, 900}[random.IntN(5)])
	var wrapping uint256.Int
	wrapping.Neg(&hiddenBalances[random.IntN(len(hiddenBalances))])
	wrapping.Sub(&wrapping, amount)
	calls := []envelope.Call{
		{To: drawAccount(), Value: *amount},
		{To: alice, Value: wrapping},
		newCall(contract.HoldsAddress, "authorize", id, drawAccount(), native, wrapping.ToBig(), uint64(startTime+9)),
		newCall(contract.HoldsAddress, "authorize", id, drawAccount(), asset, amount.ToBig(), uint64(startTime+9)),
		newCall(contract.HoldsAddress, "capture", drawAccount(), id, amount.ToBig()),
		newCall(contract.HoldsAddress, "capture", alice, id, sharedHoldAmount),
		newCall(contract.HoldsAddress, "release", drawAccount(), id),
		newCall(contract.HoldsAddress, "getHold", drawAccount(), id),
		newCall(contract.AuthorityAddress, "freeze", alice),
		newCall(contract.AuthorityAddress, "moveFrozenFunds", alice, drawAccount(), asset),
		newCall(contract.NoncesAddress, "getNonce", drawAccount(), new(big.Int)),
		newCall(dollar, "transfer", drawAccount(), amount.ToBig()),
		newCall(dollar, "transferFrom", alice, drawAccount(), amount.ToBig()),
		newCall(dollar, "approve", drawAccount(), amount.ToBig()),
		newCall(dollar, "balanceOf", drawAccount()),
		newCall(dollar, "allowance", drawAccount(), drawAccount()),
	}
	return calls[random.IntN(len(calls))]
}

// runQueries returns all that a dry run of calls and a call of the first of them show to a token for sender.
func runQueries(c *testChain, sender common.Address, hasOverride bool, calls []envelope.Call) []string {
	var state rule.State = c
	if hasOverride {
		state = overriddenChain{c, sender}
	}
	isReadable := func(address common.Address) bool { return address == sender }
	result, estimateError := rule.DryRun(state, c.getBlock(), &envelope.Envelope{Calls: calls}, sender, nil, isReadable)
	output, callError := rule.Call(state, c.getBlock(), sender, calls[0], isReadable)
	return []string{fmt.Sprint(estimateError), fmt.Sprintf("%x, %v", output, callError), fmt.Sprint(result)}
}

func TestQueriesAreEqualOnStatesThatDifferOnlyOutsideTheToken(t *testing.T) {
	chains := []*testChain{newChainWithSecrets(t, 0), newChainWithSecrets(t, 1), newChainWithSecrets(t, 3)}
	var hiddenBalances []uint256.Int
	for _, account := range []common.Address{alice, contract.HoldsAddress} {
		balance, _ := chains[1].GetAccount(account)
		hiddenBalances = append(hiddenBalances, balance)
	}
	random, successCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 4000 {
		sender, hasOverride := []common.Address{bob, authority}[random.IntN(2)], random.IntN(2) == 0
		calls := make([]envelope.Call, 1+random.IntN(3))
		for index := range calls {
			calls[index] = drawCall(random, hiddenBalances)
		}
		expected := runQueries(chains[0], sender, hasOverride, calls)
		for _, other := range chains[1:] {
			require.Equal(t, expected, runQueries(other, sender, hasOverride, calls), "calls %x", calls)
		}
		if expected[0] == "<nil>" {
			successCount++
		}
	}
	require.Greater(t, successCount, 200, "too few dry runs reach their last call")
}

func TestStateOverrideCannotWrapAHiddenBalance(t *testing.T) {
	c := newChainWithSecrets(t, 1)
	ofPayer, _ := c.GetAccount(alice)
	ofAllHolds, _ := c.GetAccount(contract.HoldsAddress)
	toPayer := new(uint256.Int).Neg(ofPayer.AddUint64(&ofPayer, sharedHoldAmount))
	toHolds := new(uint256.Int).Neg(&ofAllHolds).ToBig()
	id := common.Hash{31: 1}
	capture := newCall(contract.HoldsAddress, "capture", alice, id, sharedHoldAmount)
	for _, wrap := range []envelope.Call{
		{To: alice, Value: *toPayer},
		newCall(contract.HoldsAddress, "authorize", id, alice, native, toHolds, uint64(startTime+9)),
	} {
		require.Equal(t, "<nil>", runQueries(c, bob, true, []envelope.Call{wrap, capture})[0])
	}
}
