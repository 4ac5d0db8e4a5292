package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainfixture"
)

func TestCertificateWithReplacedAcksHasNoEffect(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	branch := network.NewBranch()
	abandoned := branch.Fork(branch.Head()).AddTransfers(chainfixture.Transfer{Sender: 1})
	branch.OpenEpoch(4)
	kept := branch.AddTransfers(chainfixture.Transfer{Sender: 2})
	unknown := branch.Fork(kept).AddTransfers(chainfixture.Transfer{Sender: 3})
	r := New(network.CloneAccounts(), branch.Entries[0], DefaultWindowBytes, nil)
	for _, entry := range branch.Entries {
		r.Tree().Insert(entry)
	}
	r.ObservePositions(kept.Position(), chain.Position{})
	certify := func(promised, acknowledged *chain.Entry) *chain.Certificate {
		certificate := network.Certify(promised, slices.Repeat([]*chain.Entry{acknowledged}, 3)...)
		r.AddCertificate(certificate)
		r.Advance(nil)
		return certificate
	}

	certify(abandoned, kept)
	require.Nil(t, r.GetCertificate(1), "a promise of another fork")
	certify(kept, unknown)
	genuine := certify(kept, kept)
	require.Same(t, genuine, r.GetCertificate(1), "a waiting copy must not hide the genuine certificate")
}
