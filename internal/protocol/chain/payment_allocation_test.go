//go:build !race

package chain

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecodeDoesNotAllocate(t *testing.T) {
	var payment Payment
	for _, raw := range generateTransactions(t, 9) {
		var err error
		require.Zero(t, testing.AllocsPerRun(10, func() { err = payment.Decode(raw) }))
		require.NoError(t, err)
	}
}
