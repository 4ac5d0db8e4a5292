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

func TestFilterBoundsItsSamplesButNotTheChecksAfterAFinding(t *testing.T) {
	const burst = 3
	network, checkCount := chainfixture.NewNetwork(1), 0
	filter := newSenderFilter(network.Genesis.ChainID, func(common.Address) bool {
		checkCount++
		return checkCount == burst
	})
	filter.sampleLimiter = rate.NewLimiter(0, burst)
	payment := network.SignPayment(0, 0, common.Address{1}, 1, nil)
	for range 100 * filterSamplePeriod {
		require.NoError(t, filter.check(payment))
	}
	require.Equal(t, burst+filterRunLength, checkCount)
}

func TestFilterRecoversAheadOnlyAfterAFinding(t *testing.T) {
	network := chainfixture.NewNetwork(1)
	filter := newSenderFilter(network.Genesis.ChainID, func(common.Address) bool { return false })
	var submissions []*chainview.Submission
	var expected common.Address
	for nonce := range uint64(minVectorCount) {
		payment := network.SignPayment(0, nonce, common.Address{1}, 1, nil)
		expected, payment.Sender = payment.Sender, common.Address{}
		submissions = append(submissions, &chainview.Submission{Payment: payment})
	}
	filter.recoverAhead(network.Genesis, submissions)
	require.Zero(t, submissions[0].Payment.Sender)

	filter.checkUntil.Store(filterRunLength)
	filter.recoverAhead(network.Genesis, submissions)
	for _, submission := range submissions {
		require.Equal(t, expected, submission.Payment.Sender)
	}
}
