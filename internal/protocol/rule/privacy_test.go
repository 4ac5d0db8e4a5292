package rule_test

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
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

// The last call of each envelope fails for any balance of alice, so a probe leaves no trace.
func TestKnownIssueRefusalShowsTheBalanceToWhoeverMayTakeIt(t *testing.T) {
	const probedAmount = 100
	for sender, calls := range map[common.Address][]envelope.Call{
		bob: {newCall(dollar, "transferFrom", alice, bob, probedAmount)},
		authority: {
			newCall(contract.AuthorityAddress, "freeze", alice),
			newCall(contract.AuthorityAddress, "moveFrozenFunds", alice, authority, dollar),
		},
	} {
		var refusals []string
		for _, balance := range []int{probedAmount - 1, probedAmount} {
			c := newTestChain(t, nil)
			c.createDollar(balance)
			c.mustSend(alice, newCall(dollar, "approve", bob, probedAmount))
			_, err := c.send(sender, append(calls, newCall(dollar, "transfer", getAccount(3), 2*probedAmount))...)
			require.Error(t, err)
			refusals = append(refusals, err.Error())
		}
		knownbug.ExpectFailure(t, "security-30", func() error {
			if refusals[0] != refusals[1] {
				return fmt.Errorf("the refusals of %s depend on the balance of another account: %q", sender, refusals)
			}
			return nil
		})
	}
}
