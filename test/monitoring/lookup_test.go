package monitoring

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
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
	tab.waitForText("#payment", `^Cannot tell: a lookup needs an operator token$`)
	setToken(access.Scope{Addresses: []common.Address{common.HexToAddress(receiver)}})
	tab.lookUpPayment(receiver)
	tab.waitForText("#payment", `^Cannot tell: a lookup needs an operator token$`)

	setToken(access.Scope{IsOperator: true})
	transfer := `\d:\d\d:\d\d UTC: 1 native unit from ` + payer + ` to ` + receiver
	tab.lookUpPayment(firstHash)
	tab.waitForText("#payment", `^final at block .*`+transfer)
	tab.lookUpPayment(receiver)
	balance := regexp.QuoteMeta("Balance 1,000,000,000,000,000,000,000,002")
	tab.waitForText("#payment", `^`+balance+` native units, .*Account nonce 0 .*`+
		transfer+secondHash+`.*`+transfer+firstHash+`$`)
	tab.saveScreenshot("address-lookup")
	tab.checkPhoneWidth()

	// The page moves to another node, and so sends the token across origins.
	cluster.Fault("kill", "broker-0")
	tab.waitForText("#identity", `as seen from gateway`)
	tab.lookUpPayment(common.Address{0x77}.Hex())
	tab.waitForText("#payment", `^Balance 0 native units, .*Account nonce 0 .*No payments\.$`)

	t.Log("A payment that the tab has shown still needs a token, whether the nodes refuse or are down.")
	operatorToken := evaluate[string](tab, `document.getElementById("token").value`)
	lookUpWithToken := func(token, expectedPattern string) {
		evaluate[string](tab, fmt.Sprintf(`document.getElementById("token").value = %q`, token))
		tab.lookUpPayment(firstHash)
		tab.waitForText("#payment", expectedPattern)
	}
	lookUpWithToken("", `^Cannot tell: a lookup needs an operator token$`)
	lookUpWithToken(operatorToken, `^final at block`)
	cluster.Fault("kill", "producers,gateways,broker-1,broker-2")
	lookUpWithToken("", `^Cannot tell: .* does not answer$`)
	lookUpWithToken(operatorToken, `^final at block`)
	evaluate[int](tab, `{ const later = Date.now() + 2 * 3600e3; Date.now = () => later; 0 }`)
	lookUpWithToken(operatorToken, `^Cannot tell: .* does not answer$`)
}

func TestLookupsNameTheAssetOfEachPaymentType(t *testing.T) {
	tab := &page{t, browsertest.OpenTab(t)}
	cluster := devnettest.Start(t, devnettest.Options{GatewayCount: 1, BrokerCount: 3})
	broker := cluster.GetNode("broker-0")
	require.NoError(t, chromedp.Do(tab.ctx, chromedp.Navigate(broker.GetMonitoringURL("/"))))
	tab.waitForText("#summary", "all nodes are healthy")
	asset, customer := effects.GetAssetAddress(2).Hex(), common.Address{0x77}.Hex()
	replacer := strings.NewReplacer(
		"$ASSET", asset, "$USD", `USD \(`+asset+`\)`, "$CUSTOMER", customer,
		"$PAYER", allocation.DeriveDevnetAddress(3).Hex(), "$PAYEE", allocation.DeriveDevnetAddress(4).Hex(),
	)
	lookUp := func(text, pattern string) {
		t.Helper()
		tab.lookUpPayment(replacer.Replace(text))
		tab.waitForText("#payment", replacer.Replace(pattern))
	}
	for _, step := range []struct{ command, expected string }{
		{"asset create --name Points --symbol <b>P --decimals 0 --issuer 0", `UTC: asset <b>P \(0x\w+\) is created`},
		{"asset create --name Dollar --symbol USD --decimals 2 --issuer 3", `UTC: asset $USD is created`},
		{"asset mint $ASSET $PAYER 123456789 --from 3", `UTC: 1,234,567\.89 $USD minted to $PAYER`},
		{"asset burn $ASSET 5 --from 3", `UTC: 0\.05 $USD burned by $PAYER`},
		{
			"send --from 3 --asset $ASSET --to $CUSTOMER --value 5000 --split 4=50",
			`UTC: 50\.00 $USD from $PAYER to $CUSTOMER; 0\.50 $USD from $PAYER to $PAYEE`,
		},
		{"send --from 3 --to 4 --value 5000", `UTC: 5,000 native units from $PAYER to $PAYEE`},
		{"asset approve $ASSET 4 700 --from 3", `UTC: $PAYER allows $PAYEE to take 7\.00 $USD`},
		{
			"hold authorize a 4 2500 --from 3 --asset $ASSET",
			`UTC: 25\.00 $USD from $PAYER to the holds .*hold 0x610+ of $PAYER for $PAYEE is authorized until .* UTC`,
		},
		{"hold capture 3 a 2000 --from 4", `20\.00 $USD from $PAYER to $PAYEE; hold 0x610+ .* is captured`},
		{"hold authorize b 4 30 --from 3", `UTC: 30 native units from $PAYER to the holds address`},
		{"hold release 3 b --from 4", `UTC: 30 native units from the holds .* is released`},
		{"account unfreeze 3", `UTC: no transfer and no event; sent by 0x`},
		{"account freeze 3", `UTC: $PAYER is frozen`},
		{"account move-funds 3 4", `native units from $PAYER to $PAYEE; the authority has moved`},
	} {
		arguments := append(strings.Fields(replacer.Replace(step.command)), "--dir", cluster.Directory)
		output, err := cluster.Run(arguments...)
		require.NoError(t, err, output)
		hash := regexp.MustCompile(`0x[0-9a-f]{64}`).FindString(output)
		lookUp(hash, `^final at block .*`+step.expected+`.*`+hash+`$`)
	}

	lookUp("$CUSTOMER", `^Balance 0 native units; 50\.00 $USD, not counting holds\. Account nonce 0 .*Its retained`)
	lookUp("$PAYER", `^Balance 0 native units; 1,234,497\.34 $USD, .*The account is frozen\. Account nonce 1 `+
		`.*Only its newest 10 .*is frozen.*is released.*is captured.*allows`)
	require.Equal(t, 10, evaluate[int](tab, `document.querySelectorAll("#payment small").length`))
	tab.saveScreenshot("asset-lookup")
	tab.checkPhoneWidth()
	lookUp(common.Hash{1}.Hex(), `^unknown: no block of this chain holds`)
}

func (p *page) checkPhoneWidth() {
	require.NoError(p.t, chromedp.Do(p.ctx, chromedp.EmulateViewport(360, 740)))
	require.LessOrEqual(p.t, evaluate[int](p, `document.getElementById("payment").scrollWidth`), 360)
	require.NoError(p.t, chromedp.Do(p.ctx, chromedp.EmulateViewport(1360, 1100)))
}
