package config

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

type sampleFile struct {
	Size  int `toml:"size"`
	Items []struct {
		Host string `toml:"host"`
	} `toml:"item"`
}

func TestDecodeTOMLRefusesKeysInAnotherCase(t *testing.T) {
	for contents, expected := range map[string]string{
		"size = 1\nSize = 2":                         "line 2: unknown field Size",
		`"\u0053ize" = 2`:                            "line 1: unknown field Size",
		"[[item]]\n[[Item]]":                         "line 2: unknown field Item",
		"[[item]]\nHOST = 'a'":                       "line 2: unknown field HOST",
		"item = [\n{ host = 'A' },\n{ Host = 'b' }]": "line 3: unknown field Host",
		"item = [{ port = 1 }]":                      "port",
	} {
		require.ErrorContains(t, DecodeTOML([]byte(contents), new(sampleFile)), expected, contents)
	}
}

func TestDecodeTOMLAcceptsByteOrderMarks(t *testing.T) {
	const contents = "size = 7\r\n[[item]]\r\nhost = 'Ä'\r\n"
	utf16Contents, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(contents)
	require.NoError(t, err)
	for _, encoded := range []string{"\ufeff" + contents, utf16Contents} {
		var file sampleFile
		require.NoError(t, DecodeTOML([]byte(encoded), &file))
		require.Equal(t, 7, file.Size)
		require.Equal(t, "Ä", file.Items[0].Host)
	}
}
