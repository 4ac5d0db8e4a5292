package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/base/keyfile"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestFilesWithAByteOrderMarkAreRead(t *testing.T) {
	genesisJSON, err := json.Marshal(chainfixture.NewNetwork(1).Genesis)
	require.NoError(t, err)
	pemPath := filepath.Join(t.TempDir(), "key.pem")
	require.NoError(t, keyfile.Write(pemPath, make([]byte, 64)))
	keyPEM, err := os.ReadFile(pemPath)
	require.NoError(t, err)
	for _, saved := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)} {
		directory := t.TempDir()
		saveFile := func(name, text string) string {
			contents, err := saved.NewEncoder().String(strings.ReplaceAll(text+"\n", "\n", "\r\n"))
			require.NoError(t, err)
			path := filepath.Join(directory, name)
			require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
			return path
		}
		_, err := readAccountKey(saveFile("hex.key", strings.Repeat("1b", 32)))
		require.NoError(t, err)
		_, err = keyfile.ReadEd25519(saveFile("key.pem", string(keyPEM)))
		require.NoError(t, err)
		saveFile("changes.json", "[]")
		_, err = client.LoadVerifier(saveFile("genesis.json", string(genesisJSON)))
		require.NoError(t, err)
		tokens, err := client.FindTokenSource(saveFile("token", "a.b.c"))
		require.NoError(t, err)
		token, err := tokens(t.Context())
		require.NoError(t, err)
		require.Equal(t, "a.b.c", token)
	}
}
