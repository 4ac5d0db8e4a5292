package ledger

import (
	"fmt"
	"io"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// ReadSnapshotHeader is ReadSnapshot for a light gateway. It reads only the header, and returns a ledger with the
// configuration changes, but no accounts, records or earlier notices.
func ReadSnapshotHeader(reader io.Reader, genesis *chain.Genesis) (*Ledger, *chain.Entry, error) {
	header, err := readSnapshotHeader(&frameReader{reader: reader}, genesis)
	if err != nil {
		return nil, nil, fmt.Errorf("read snapshot: %w", err)
	}
	ledger := New(genesis)
	ledger.omitsAccounts = true
	ledger.loadConfigChanges(header.Seal, header.ConfigChanges)
	return ledger, header.Seal, nil
}

// OmitsAccounts reports whether the ledger is from CloneWithoutAccounts or ReadSnapshotHeader.
func (l *Ledger) OmitsAccounts() bool { return l.omitsAccounts }
