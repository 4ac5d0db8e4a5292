package chain

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
)

const checksummedAddress = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed"

func TestParseAddressVerifiesTheChecksumOfMixedCase(t *testing.T) {
	for _, text := range []string{checksummedAddress, checksummedAddress[2:], strings.ToLower(checksummedAddress), strings.ToUpper(checksummedAddress)} {
		address, err := ParseAddress(text)
		require.NoError(t, err)
		require.Equal(t, checksummedAddress, address.Hex())
	}
	for text, expected := range map[string]string{
		strings.Replace(checksummedAddress, "6053", "6035", 1): "EIP-55 checksum",
		strings.Replace(checksummedAddress, "aA", "Aa", 1):     "EIP-55 checksum",
		checksummedAddress[:41]:                                "40 hexadecimal digits",
		"":                                                     "40 hexadecimal digits",
	} {
		_, err := ParseAddress(text)
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, json.Unmarshal([]byte(`"`+text+`"`), new(CheckedAddress)), expected)
	}
	require.ErrorContains(t, ValidateReceiver(common.Address{}), "zero address")
}

func FuzzParseAddress(f *testing.F) {
	f.Add(checksummedAddress)
	f.Fuzz(func(t *testing.T, text string) {
		if address, err := ParseAddress(text); err == nil {
			require.True(t, strings.HasSuffix(strings.ToLower(text), strings.ToLower(address.Hex()[2:])))
		}
	})
}
