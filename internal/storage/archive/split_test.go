package archive

import (
	"testing"

	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

func TestEveryPartyOfAPaymentWithSeveralTransfersListsIt(t *testing.T) {
	t.Parallel()
	c := archivetest.NewChainWithSplits(t, 10)
	producer := startProducer(t, c, Options{}).advance(10)
	producer.waitUntilComplete()
	c.CheckReader(t, producer, 1, 10)
	c.CheckReader(t, newClient(c, producer.endpoint), 1, 10)
}
