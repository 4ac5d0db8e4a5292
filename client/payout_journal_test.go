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
	f.Add(`{"payouts":[{"id":"a","nonce":0,"transfer":{"value":"0x1"}}],"nonceKey":"0x7","initialCount":1,"payments":["0x76c0"]}`)
	f.Fuzz(func(t *testing.T, contents string) {
		for _, version := range []int{oldestJournalVersion, journalFormatVersion} {
			const format = `{"version":%d,"checksum":"%#x","contents":%s}`
			decoded, err := decodeJournal(fmt.Appendf(nil, format, version, sha256.Sum256([]byte(contents)), contents))
			if err != nil {
				continue
			}
			require.NotNil(t, decoded.NonceKey)
			for _, record := range decoded.Records {
				require.NotNil(t, record.getTransfer().Value)
			}
			_, _ = decoded.decodePayments() // It must not panic.
		}
	})
}
