package main

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"
)

func TestKeyIsParsedWholeOrRefused(t *testing.T) {
	keyHex := strings.Repeat("1b", 32)
	expected, err := crypto.HexToECDSA(keyHex)
	require.NoError(t, err)
	for _, text := range []string{keyHex, "0x" + keyHex + "\r", keyHex + "\n", " 0X" + strings.ToUpper(keyHex) + " "} {
		key, err := parseKey(text)
		require.NoError(t, err, "%q", text)
		require.True(t, expected.Equal(key), "%q", text)
	}
	for _, text := range []string{keyHex + "z", keyHex[1:], "\n"} {
		_, err := parseKey(text)
		require.Error(t, err, "%q", text)
	}
}
