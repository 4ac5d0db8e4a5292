package archive

import (
	"testing"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestEveryPartyOfAPaymentWithSeveralTransfersListsIt(t *testing.T) {
	t.Parallel()
	chainfixture.RunFromVersion2(t, checkEveryPartyOfAPaymentWithSeveralTransfersListsIt)
}

func checkEveryPartyOfAPaymentWithSeveralTransfersListsIt(t *testing.T, version chain.ProtocolVersion) {
	t.Parallel()
	c := archivetest.NewChainWithSplits(t, 10, version)
	producer := startProducer(t, c, Options{}).advance(10)
	producer.waitUntilComplete()
	c.CheckReader(t, producer, 1, 10)
	c.CheckReader(t, newClient(c, producer.endpoint), 1, 10)
}
