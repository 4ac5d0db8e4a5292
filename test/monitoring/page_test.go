package monitoring

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet/browsertest"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

var screenshotDirectory = flag.String("screenshots", "", "`directory` for a picture of each state of the page")

// page is a browser tab.
type page struct {
	t   *testing.T
	ctx context.Context
}

// waitForText waits until the text of the elements that match selector, one per line, matches pattern.
func (p *page) waitForText(selector, pattern string) {
	p.t.Helper()
	script := fmt.Sprintf(`[...document.querySelectorAll(%q)].map((element) => element.textContent).join("\n")`, selector)
	require.EventuallyWithT(p.t, func(t *assert.CollectT) {
		text, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](script))
		require.NoError(t, err)
		assert.Regexp(t, pattern, text, selector)
	}, waitTimeout, pollPeriod)
}

func evaluate[Result any](p *page, script string) Result {
	p.t.Helper()
	result, err := chromedp.Run(p.ctx, chromedp.Evaluate[Result](script))
	require.NoError(p.t, err)
	return result
}

func (p *page) lookUpPayment(hash string) {
	evaluate[string](p, fmt.Sprintf(`document.getElementById("hash").value = %q`, hash))
	require.NoError(p.t, chromedp.Do(p.ctx, chromedp.Click("#lookup button")))
}

// checkFocusAndSelection focuses a link and selects a label, and checks both once another block is shown.
func (p *page) checkFocusAndSelection() {
	const newestGap = `document.querySelector("#gaps rect:last-of-type").textContent`
	shownGap := evaluate[string](p, `document.querySelector('[data-node="broker-1"] a').focus();
		getSelection().selectAllChildren(document.querySelector("#figures span"));`+newestGap)
	require.Eventually(p.t, func() bool { return evaluate[string](p, newestGap) != shownGap }, waitTimeout, pollPeriod)
	assert.Equal(p.t, "broker-1 Leader", evaluate[string](p, `document.activeElement.textContent + " " + getSelection()`))
}

// checkPhoneLayout narrows the window to a phone's, and restores it.
func (p *page) checkPhoneLayout() {
	require.NoError(p.t, chromedp.Do(p.ctx, chromedp.EmulateViewport(360, 740)))
	require.EventuallyWithT(p.t, func(t *assert.CollectT) {
		assert.GreaterOrEqual(t, evaluate[float64](p, `Math.min(...[...document.querySelectorAll("svg text:not(:empty)")].map(
			(label) => parseFloat(getComputedStyle(label).fontSize) * label.getScreenCTM().a))`), 11.0, "font size of the chart labels, in pixels")
	}, waitTimeout, pollPeriod)
	assert.LessOrEqual(p.t, evaluate[int](p, `document.documentElement.scrollWidth`), 360)
	p.saveScreenshot("phone")
	require.NoError(p.t, chromedp.Do(p.ctx, chromedp.EmulateViewport(1360, 1100)))
}

// checkWordsAreWhole checks that no word of a tile's heading is split between lines, at common window widths.
func (p *page) checkWordsAreWhole() {
	const listSplitWords = `[...document.querySelectorAll(".tile h3 > *")].flatMap(({ firstChild: text }) =>
		[...text.data.matchAll(/\S+/g)].filter((word) => {
			const range = new Range();
			range.setStart(text, word.index);
			range.setEnd(text, word.index + word[0].length);
			return range.getClientRects().length > 1;
		}).map((word) => word[0]))`
	for _, width := range []int64{360, 900, 1280} {
		require.NoError(p.t, chromedp.Do(p.ctx, chromedp.EmulateViewport(width, 1100)))
		assert.Empty(p.t, evaluate[[]string](p, listSplitWords), "width %d", width)
		assert.LessOrEqual(p.t, evaluate[int64](p, `document.documentElement.scrollWidth`), width)
		p.saveScreenshot(fmt.Sprint("width-", width))
	}
}

// checkHungServerEndsTheGreenBanner pauses the serving node, and bounds the time from the last update to the warning.
func (p *page) checkHungServerEndsTheGreenBanner(cluster *devnettest.Devnet, name string) {
	evaluate[bool](p, `{
		let updatedAt;
		new MutationObserver(() => { updatedAt = performance.now(); }).observe(document.getElementById("gateways"), {
			subtree: true, characterData: true,
		});
		const timer = setInterval(() => {
			if (!updatedAt || !document.querySelector("main.outdated")) return;
			window.greenMilliseconds = performance.now() - updatedAt;
			clearInterval(timer);
		}, 10);
		window.hasUpdate = () => updatedAt !== undefined;
		true;
	}`)
	require.Eventually(p.t, func() bool { return evaluate[bool](p, "hasUpdate()") }, waitTimeout, pollPeriod)
	cluster.Fault("pause", name)
	require.Eventually(p.t, func() bool { return evaluate[bool](p, "'greenMilliseconds' in window") }, waitTimeout, pollPeriod)
	assert.Less(p.t, evaluate[float64](p, "greenMilliseconds"), 2500.0)
}

func (p *page) saveScreenshot(name string) {
	if *screenshotDirectory != "" {
		picture, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
		require.NoError(p.t, err)
		require.NoError(p.t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), picture, 0o644))
	}
}

func TestStatusPageThroughFaults(t *testing.T) {
	tab := &page{t, browsertest.OpenTab(t)}
	cluster := devnettest.Start(t, devnettest.Options{GatewayCount: 4, HasLinkFaults: true})
	serving := cluster.GetNode("gateway-0")
	require.NoError(t, chromedp.Do(tab.ctx, chromedp.Navigate(serving.GetMonitoringURL("/"))))

	tab.waitForText("#summary", "all nodes are healthy")
	tab.waitForText("#producers .state", "leader")
	tab.waitForText("#producers", `gateway-\d closed`)
	tab.waitForText("#producers", `peer_ack \d`)
	tab.waitForText("#brokers .state", `^(current\n?){5}$`)
	tab.waitForText(".tile > p:last-child", `^(\S+ · protocols 1–\d\n?){12}$`)
	tab.waitForText("#gaps rect", `Block \d+: `)
	hash := sendPayment(t, cluster, "gateway-1")
	tab.waitForText(`svg:has(path.p99[d^="M"])`, "100 ms")
	tab.lookUpPayment(hash)
	tab.waitForText("#payment", `^(preconfirmed|final) at block \d+, index 0`)
	tab.waitForText("#figures", `Payments, recent blocks0\.\d /s`)
	require.NoError(t, chromedp.Do(tab.ctx, chromedp.SendKeys("#hash", "0")))
	tab.waitForText("#payment", `^$`)
	tab.lookUpPayment(" ")
	tab.waitForText("#payment", `^Enter 0x and 64 or 40 hexadecimal digits\.$`)
	tab.lookUpPayment("<b>text</b>")
	tab.waitForText("#payment", `^"<b>text</b>" is not a transaction hash`)
	tab.saveScreenshot("healthy")
	tab.checkFocusAndSelection()
	tab.checkPhoneLayout()

	cluster.Fault("cut", "producer-0", "producers")
	tab.waitForText("#findings", `producer-0`)
	tab.waitForText(`[data-node="producer-0"]`, `No link with producer-1, producer-2\.`)
	tab.saveScreenshot("producer-cut-off")
	cluster.Fault("heal")
	cluster.Fault("cut", "gateways", "producers")
	tab.waitForText("#summary", "No gateway accepts payments")
	tab.waitForText("#gateways .state", `^(stale\n?){4}$`)
	tab.saveScreenshot("gateways-cut-off")
	cluster.Fault("heal")
	tab.waitForText("#summary", "all nodes are healthy")

	cluster.Fault("freeze", "gateway-2")
	tab.waitForText("#gateways .state", `^fresh\nfresh\nfrozen\nfresh$`)
	tab.waitForText("#findings", `^Frozen: gateway-2$`)
	tab.saveScreenshot("frozen-gateway")
	cluster.Fault("heal")
	tab.waitForText("#summary", "all nodes are healthy")

	// With the brokers dead, no gateway is to blame.
	cluster.Fault("kill", "brokers")
	tab.waitForText("#summary", "Preconfirmations are paused")
	tab.waitForText("#gateways .state", `^(final only\n?){4}$`)
	tab.waitForText("#producers", `gateway-\d OPEN`)
	tab.saveScreenshot("log-down")

	cluster.Fault("kill", "gateway-0")
	cluster.Fault("pause", "gateway-1")
	tab.waitForText("#gateways .state", `^unreachable\nunreachable\nfinal only\nfinal only$`)
	tab.lookUpPayment(hash)
	tab.waitForText("#payment", `^final at block \d+, index 0`)

	cluster.Fault("kill", "producer-0,producer-1")
	tab.waitForText("#summary", "Blocks are provisional: producer-2 has no quorum")
	tab.waitForText("#voids", `Block \d+, from index 0, and every block up to \d+: provisional`)
	tab.lookUpPayment(common.Hash{1}.Hex())
	tab.waitForText("#payment", `^Cannot tell: `)
	tab.saveScreenshot("solo")
	tab.checkWordsAreWhole()

	cluster.Fault("kill", "gateway-1,gateway-2,gateway-3,producer-2")
	tab.waitForText("#summary", "No status for")
	tab.waitForText("#findings", `^127\.0\.0\.1:\d+ does not answer$`)
	tab.waitForText("main.outdated", "Gateways")
	tab.lookUpPayment(hash)
	tab.waitForText("#payment", `^final at block \d+, index 0 \(answered by \S+ on .*\d:\d\d:\d\d`)
}

func TestStatusPageOfABrokerShowsOnlyWhatItKnows(t *testing.T) {
	tab := &page{t, browsertest.OpenTab(t)}
	cluster := devnettest.Start(t, devnettest.Options{ProducerCount: 5, GatewayCount: 1})
	openPage := func(name, host string) {
		node := cluster.GetNode(name)
		url := strings.Replace(node.GetMonitoringURL("/"), "127.0.0.1", host, 1)
		require.NoError(t, chromedp.Do(tab.ctx, chromedp.Navigate(url)))
		tab.waitForText("#identity", "as seen from "+name)
	}

	t.Log("A page that was opened as localhost leaves a hung node.")
	openPage("broker-0", "localhost")
	tab.waitForText("#summary", "all nodes are healthy")
	tab.waitForText("#rotation div", `^((Current|Next|Later) turn, producer-\d: .*\n?){5}$`)
	tab.checkHungServerEndsTheGreenBanner(cluster, "broker-0")
	tab.waitForText("#findings", "^Unreachable: broker-0$")
	cluster.Fault("resume", "broker-0")

	t.Log("The other nodes refuse a page of an unlisted name, which must not blame them.")
	openPage("broker-1", "status.localhost")
	cluster.Fault("kill", "broker-1")
	tab.waitForText("#findings", `^status\.localhost:\d+ does not answer; open http://127\.0\.0\.1:\d+ instead$`)

	openPage("broker-0", "127.0.0.1")
	cluster.Fault("kill", "producers,gateways")
	tab.waitForText("#summary", "No producer or gateway reports a chain")
	tab.waitForText("#figures b", `^(unknown\n){5}0 of 1$`)
	tab.waitForText("#voids", "^Unknown")
	tab.saveScreenshot("no-chain")

	t.Log("Restarted nodes know no earlier gap.")
	cluster.Fault("start", "producers,gateways")
	tab.waitForText("#figures", `Worst gap, only the last \d+\x{a0}s are known`)
	tab.saveScreenshot("restarted")
}
