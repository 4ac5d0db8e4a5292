package archive

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

// Block 1 is deleted, block 25 is stored but no longer served, and block 30 is retained.
func TestIntentIDOutsideTheScopeIsAbsent(t *testing.T) {
	t.Parallel()
	final := archivetest.NewChainWithIntents(t, 30)
	producer := startPrunedProducer(t, final)
	producer.waitUntilComplete()
	for _, reader := range []archiveapi.Reader{producer, newClient(final, producer.endpoint)} {
		for _, number := range []uint64{1, 25, 30} {
			payment := getFirstPayment(final, number)
			isFound := func(key common.Hash, scope chainview.IntentScope) bool {
				location, err := reader.FindPayment(chainview.WithIntentScope(t.Context(), scope), key, 30)
				if err != nil {
					require.ErrorIs(t, err, chainview.ErrPaymentPruned)
				}
				return location != nil || err != nil
			}
			restrictTo := func(senders ...common.Address) chainview.IntentScope {
				return chainview.IntentScope{IsRestricted: true, Senders: senders}
			}
			intentID, stranger := payment.Effects.IntentID, common.Address{9}
			require.True(t, isFound(intentID, chainview.IntentScope{}), number)
			require.True(t, isFound(intentID, restrictTo(stranger, payment.Sender)), number)
			require.True(t, isFound(payment.Hash, restrictTo()), number)
			require.False(t, isFound(intentID, restrictTo()), number)
			require.False(t, isFound(intentID, restrictTo(stranger)), number)
			// The index has only the start and the end of a key.
			intentID[common.HashLength/2]++
			require.False(t, isFound(intentID, restrictTo(stranger)), number)
		}
	}
}
