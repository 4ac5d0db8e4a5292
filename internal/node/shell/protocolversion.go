package shell

import (
	"errors"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// StopIfUnsupported stops the node if err says that the chain has a protocol version that this release lacks.
// It reports whether it does.
func (p *Process) StopIfUnsupported(err error) bool {
	isUnsupported := errors.Is(err, chain.ErrUnsupportedProtocolVersion)
	if isUnsupported {
		p.RequestRestart(err)
	}
	return isUnsupported
}

// AdmitProtocolVersion reports whether this release supports the entries of message, and otherwise stops the node.
// The caller has authenticated message, so a gateway cannot cause a stop. Neither can an entry that a retired key may
// have signed.
func (p *Process) AdmitProtocolVersion(message wire.Message) bool {
	var newest *chain.Entry
	var isUnconfirmed bool
	switch message := message.(type) {
	case *wire.Append:
		newest, isUnconfirmed = message.Entry, message.IsUnconfirmed
	case *wire.FetchResult:
		if count := len(message.Entries); count > 0 {
			newest, isUnconfirmed = message.Entries[count-1], message.IsUnconfirmed
		}
	}
	if newest == nil {
		return true
	}
	err := newest.GetProtocolVersion().CheckSupport(newest.Block)
	if !isUnconfirmed {
		p.StopIfUnsupported(err)
	}
	return err == nil
}
