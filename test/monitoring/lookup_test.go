package monitoring

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/browsertest"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

func TestLookupsOnAPrivateChain(t *testing.T) {
	tab := &page{t, browsertest.OpenTab(t)}
	cluster := devnettest.Start(t, devnettest.Options{
		GatewayCount: 2, BrokerCount: 3, Arguments: []string{"--private"},
	})
	payer, receiver := allocation.DeriveDevnetAddress(0).Hex(), allocation.DeriveDevnetAddress(1).Hex()
	firstHash, secondHash := sendPayment(t, cluster, "gateway-0"), sendPayment(t, cluster, "gateway-1")
	// A broker has no keys, and passes the token on.
	broker := cluster.GetNode("broker-0")
	require.NoError(t, chromedp.Do(tab.ctx, chromedp.Navigate(broker.GetMonitoringURL("/"))))
	tab.waitForText("#summary", "all nodes are healthy")
	setToken := func(scope access.Scope) {
		token := cluster.IssueToken(scope, time.Hour)
		evaluate[string](tab, fmt.Sprintf(`document.getElementById("token").value = %q`, token))
	}

	tab.lookUpPayment(firstHash)
	tab.waitForText("#payment", `^Cannot tell: .*needs an operator token`)
	setToken(access.Scope{Addresses: []common.Address{common.HexToAddress(receiver)}})
	tab.lookUpPayment(receiver)
	tab.waitForText("#payment", `^Cannot tell: .*needs an operator token`)

	setToken(access.Scope{IsOperator: true})
	transfer := `\d:\d\d:\d\d[^:]*: 1 from ` + payer + ` to ` + receiver
	tab.lookUpPayment(firstHash)
	tab.waitForText("#payment", `^final at block .*`+transfer)
	tab.lookUpPayment(receiver)
	balance := regexp.QuoteMeta("Balance 1,000,000,000,000,000,000,000,002")
	tab.waitForText("#payment", `^`+balance+`, 0 payments sent .*`+transfer+secondHash+`.*`+transfer+firstHash+`$`)
	tab.saveScreenshot("address-lookup")
	tab.checkPhoneWidth()

	// The page moves to another node, and so sends the token across origins.
	cluster.Fault("kill", "broker-0")
	tab.waitForText("#identity", `as seen from gateway`)
	tab.lookUpPayment(common.Address{0x77}.Hex())
	tab.waitForText("#payment", `^Balance 0, 0 payments sent .*No payments\.$`)
}

func (p *page) checkPhoneWidth() {
	require.NoError(p.t, chromedp.Do(p.ctx, chromedp.EmulateViewport(360, 740)))
	require.LessOrEqual(p.t, evaluate[int](p, `document.getElementById("payment").scrollWidth`), 360)
	require.NoError(p.t, chromedp.Do(p.ctx, chromedp.EmulateViewport(1360, 1100)))
}
