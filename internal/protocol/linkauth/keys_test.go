package linkauth

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestProbeIsAdmittedWithoutItsInvalidAttachments(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	verifier, err := chain.NewVerifier(network.Genesis)
	require.NoError(t, err)
	batch := network.NewBranch().AddTransfers(chainfixture.Transfer{})
	valid, invalid := network.Certify(batch, batch, batch, batch), network.Certify(batch, batch, batch, batch)
	invalid.Signature[0]++
	heartbeat := new(wire.Heartbeat)
	heartbeat.Signature = network.Producers[1].Sign(chain.DomainHeartbeat, 0, heartbeat.Statement())
	probe := &wire.Probe{Nonce: 1, Heartbeat: heartbeat, Certificates: []*chain.Certificate{invalid, valid}}

	require.True(t, New(wire.RoleProducer, verifier).Admit(wire.Address{Node: wire.Gateway(0), Lane: wire.LaneClient}, probe))
	require.Equal(t, &wire.Probe{Nonce: 1, Certificates: []*chain.Certificate{valid}}, probe)
}

func TestFetchResultOfAGatewayKeepsOnlyValidFinalityCertificates(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	branch := network.NewBranch()
	block := chain.SummarizeBlock(branch.Seal())
	valid, forged := network.SignFinality(block, 0, 2), network.SignFinality(block, 0, 2)
	forged.Signatures[1].Producer = 1
	authenticator := New(wire.RoleProducer, network.NewVerifier())
	for name, invalid := range map[string]chain.FinalityCertificate{
		"a forged signature": forged, "a single vote": network.SignFinality(block, 0),
		"one vote twice": network.SignFinality(block, 0, 0),
	} {
		result := &wire.FetchResult{Entries: branch.Entries[1:]}
		result.FinalityCertificates = []chain.FinalityCertificate{invalid, valid}
		require.True(t, authenticator.Admit(faultyLink, result), name)
		require.Equal(t, []chain.FinalityCertificate{valid}, result.FinalityCertificates, name)
	}
}
