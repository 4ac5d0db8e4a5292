package producer

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
)

// insertFirstBlock adds an empty block 1 of epoch to the tree, and returns its seal.
func insertFirstBlock(m *Machine, epoch uint64) *chain.Entry {
	root := m.tree.Final()
	header := chain.NewChildHeader(root, chain.KindOpen)
	header.Epoch = epoch
	header.Producer = m.genesis.Members().GetEpochOwner(epoch)
	open := chain.NewOpen(header, chain.NullSigner{})
	seal := chain.NewSeal(chain.NewChildHeader(open, chain.KindSeal), &chain.SealParameters{
		Genesis: m.genesis, Parent: root.Seal(), Roots: chain.Roots{State: root.Seal().State}, UnixTime: epoch,
	}, chain.NullSigner{})
	m.tree.Insert(open)
	m.tree.Insert(seal)
	return seal
}

// Producers sign a seal when they accept it or a descendant. They can do so in different epochs, none of which commits
// it, so a later epoch may still replace a seal that a quorum has signed.
func TestSignaturesOfAQuorumCertifyOnlyAFinalSeal(t *testing.T) {
	for producerCount, quorumSize := range map[int]uint8{3: 2, 5: 3} {
		genesis := chain.NewDefaultGenesis()
		genesis.ProducerKeys = make([]chain.PublicKey, producerCount)
		m := &Machine{genesis: genesis, tree: entrytree.NewRooted(genesis.BuildSeal())}
		m.rotation = rotation.New(monotime.Origin, rotation.Options{
			Genesis: genesis, Tree: m.tree, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
		})
		receiveVotes := func(seal *chain.Entry, peerCount uint8) (chain.FinalityCertificate, bool) {
			vote := wire.FinalityVote{Block: chain.SummarizeBlock(seal), Signature: chain.Signature{1}}
			for peer := range peerCount {
				m.finalityCertifier.recordVotes(peer+1, []wire.FinalityVote{vote})
			}
			m.certifyFinalBlocks()
			return m.tree.GetFinalityCertificate(1)
		}
		replaced := insertFirstBlock(m, 1)
		_, isCertified := receiveVotes(replaced, quorumSize)
		require.False(t, isCertified, "no seal is final")

		final := insertFirstBlock(m, 2)
		m.rotation.ObservePositions(final.Position(), final.Position())
		_, isCertified = receiveVotes(replaced, quorumSize)
		require.False(t, isCertified, "another seal is final")
		_, isCertified = receiveVotes(final, quorumSize-1)
		require.False(t, isCertified, "a minority has signed")
		certificate, _ := receiveVotes(final, quorumSize)
		require.Equal(t, chain.SummarizeBlock(final), certificate.Block)
		require.Len(t, certificate.Signatures, int(quorumSize))
	}
}
