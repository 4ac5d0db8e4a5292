package readerapi

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func TestPositionEncodingEqualsTheLibrarys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		at := rapid.Make[position]().Draw(t, "position")
		if rapid.Bool().Draw(t, "hasNoHead") {
			at.Head = head{}
		}
		require.Equal(t, chain.MustEncodeRLP(&at), at.appendRLP(nil))
	})
}
