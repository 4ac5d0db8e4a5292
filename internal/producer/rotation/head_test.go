package rotation

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

func newMachine() (m *Machine, root *chain.Entry) {
	root = &chain.Entry{EntryHeader: chain.EntryHeader{Kind: chain.KindSeal}, Hash: [32]byte{1}}
	return New(monotime.Origin, Options{
		Genesis: chain.NewDefaultGenesis(), Tree: entrytree.NewRooted(root), State: State{Promised: 1},
		Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
	}), root
}

func TestFollowerKeepsASoloChainUntilItHasTheLeadersOpen(t *testing.T) {
	m, root := newMachine()
	now, solo := monotime.Origin, extendChain(m.tree, root, 1, "Osss")
	m.recordSoloTip(solo)
	open := &chain.Entry{EntryHeader: chain.EntryHeader{Kind: chain.KindOpen, Epoch: 5, Parent: root.Hash, Sequence: 1, Block: 1}, Hash: [32]byte{2}}
	m.HandleStatus(now, 2, &wire.PeerStatus{Clock: 1, Leader: 2, LeadingEpoch: open.Epoch})
	if m.followHead(now, true); m.head != solo {
		t.Errorf("without the open, the head is %s, expected the solo tip", m.head.Position())
	}
	m.tree.Insert(open)
	if m.followHead(now, true); m.head != open {
		t.Errorf("the head is %s, expected the open", m.head.Position())
	}
}
