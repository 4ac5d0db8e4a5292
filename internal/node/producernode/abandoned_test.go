package producernode

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestAbandonedBatchOfDoubtfulOriginHasItsSendersChecked(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	verifier, retiredSigner := network.NewVerifier(), network.Producers[0]
	newBatch := func(statedWallet uint64, signer chain.Signer) *chain.Entry {
		payment := network.SignPayment(1, 0, common.Address{1}, 1, nil)
		payment.Sender = allocation.DeriveDevnetAddress(statedWallet)
		return chain.NewBatch(chain.EntryHeader{Kind: chain.KindBatch, Block: 1}, []*chain.Payment{payment}, new(chain.Accumulator), signer)
	}
	relayed := newBatch(5, retiredSigner)
	relayed.IsRelayed = true
	require.True(t, hasForgedSender(verifier, relayed), "a batch from a gateway")

	network.ReplaceKey(20, chain.SettingProducerKey, 0)
	verifier.SetChain(network.GetSchedule().Changes, 5)
	require.True(t, hasForgedSender(verifier, newBatch(5, chain.NewSigner(network.Genesis, [32]byte{9}))), "a stored batch with an unrecorded key")
	verifier.ObserveBlock(30)
	require.True(t, hasForgedSender(verifier, newBatch(5, retiredSigner)), "a stored batch with a retired key")
	require.False(t, hasForgedSender(verifier, newBatch(1, retiredSigner)), "a genuine batch from before the change")
}
