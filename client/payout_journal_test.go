package client

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeJournal(f *testing.F) {
	f.Add(`{"payouts":[null]}`)
	f.Add(`{"payouts":[{"id":"a","transaction":{"nonce":"0x0","gas":"0x1","gasPrice":"0x1","value":"0x1","input":"0x","v":"0x0","r":"0x0","s":"0x0"}}]}`)
	f.Fuzz(func(t *testing.T, contents string) {
		decoded, err := decodeJournal(fmt.Appendf(nil, `{"version":1,"checksum":"%#x","contents":%s}`, sha256.Sum256([]byte(contents)), contents))
		if err == nil {
			for _, record := range decoded.Records {
				require.NotNil(t, record.Transaction.To())
			}
		}
	})
}
