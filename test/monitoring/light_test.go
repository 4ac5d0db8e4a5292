package monitoring

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

func TestStatusOfALightGatewayNamesWhatIsMissing(t *testing.T) {
	cluster := devnettest.Start(t, devnettest.Options{GatewayCount: 2, LightGatewayCount: 1, BrokerCount: 3})
	waitForStatus := func(pattern string) {
		t.Helper()
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			output, _ := cluster.Run("status", "--dir", cluster.Directory)
			assert.Regexp(t, "(?m)^gateway-1 +"+pattern, output)
		}, waitTimeout, pollPeriod)
	}
	cluster.Fault("kill", "gateway-0")
	waitForStatus(`not ready +stale .*reaches no replica`)
	cluster.Fault("start", "gateway-0")
	waitForStatus(`ready +fresh`)
	cluster.Fault("kill", "producer-0,producer-1")
	waitForStatus(`not ready +provisional`)
}
