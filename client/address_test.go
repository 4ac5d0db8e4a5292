package client_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
)

func TestParseAddressRefusesTypingErrors(t *testing.T) {
	const text = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed"
	address, err := client.ParseAddress(text)
	require.NoError(t, err)
	require.Equal(t, text, address.Hex())
	_, err = client.ParseAddress(strings.Replace(text, "6053", "6035", 1))
	require.ErrorContains(t, err, "EIP-55")
	_, err = client.ParseAddress("0x" + strings.Repeat("0", 40))
	require.ErrorContains(t, err, "zero address")
}
