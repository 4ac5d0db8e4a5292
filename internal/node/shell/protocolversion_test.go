package shell

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func TestEntryOfAnUnsupportedVersionStopsTheNode(t *testing.T) {
	newOpen := func(version chain.ProtocolVersion) *chain.Entry {
		return chain.NewOpen(chain.EntryHeader{Kind: chain.KindOpen, Block: 70, ProtocolVersion: version},
			chain.NullSigner{})
	}
	supported, later := newOpen(chain.MaxProtocolVersion), newOpen(chain.MaxProtocolVersion+1)
	p := &Process{restarts: make(chan error, 1)}
	for _, message := range []wire.Message{&wire.Append{Entry: supported}, new(wire.FetchResult), new(wire.Heartbeat)} {
		require.True(t, p.AdmitProtocolVersion(message))
		require.Empty(t, p.restarts)
	}
	for _, message := range []wire.Message{
		&wire.Append{Entry: later}, &wire.FetchResult{Entries: []*chain.Entry{supported, later}},
	} {
		require.False(t, p.AdmitProtocolVersion(message))
		require.ErrorContains(t, <-p.restarts, "unsupported protocol version: block 70 has version")
	}
}

func TestUnconfirmedEntryOfAnUnsupportedVersionIsDropped(t *testing.T) {
	header := chain.EntryHeader{Kind: chain.KindOpen, ProtocolVersion: chain.MaxProtocolVersion + 1}
	later := chain.NewOpen(header, chain.NullSigner{})
	p := &Process{restarts: make(chan error, 1)}
	for _, message := range []wire.Message{
		&wire.Append{Entry: later, IsUnconfirmed: true},
		&wire.FetchResult{Entries: []*chain.Entry{later}, IsUnconfirmed: true},
	} {
		require.False(t, p.AdmitProtocolVersion(message))
		require.Empty(t, p.restarts, "%T", message)
	}
}
