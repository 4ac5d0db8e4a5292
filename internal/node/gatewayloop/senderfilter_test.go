package gatewayloop

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestFilterGivesNoVerdictOnAnUnfundedSender(t *testing.T) {
	const burst = 3
	network := chainfixture.NewNetwork(1)
	filter := newSenderFilter(network.Genesis.ChainID, func(common.Address) bool { return true })
	filter.limiter = rate.NewLimiter(0, burst)
	payment := network.SignPayment(0, 0, common.Address{1}, 1, nil)
	for range filterSamplePeriod - 1 + burst {
		require.NoError(t, filter.check(payment))
	}
	require.ErrorIs(t, filter.check(payment), chainview.ErrUnavailable)
}
