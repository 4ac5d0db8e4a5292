package typescript

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// readExample returns the first TypeScript block after a heading of docs/typescript.md.
func readExample(t *testing.T, heading string) string {
	document, err := os.ReadFile("../../docs/typescript.md")
	require.NoError(t, err)
	match := regexp.MustCompile("(?s)## " + heading + "\n.*?```ts\n(.*?)```").FindSubmatch(document)
	require.NotNil(t, match, heading)
	return string(match[1])
}

func TestDocumentedPaymentTakesTwoRoundTripsAndReadsItsOwnWrite(t *testing.T) {
	runInPackage(t, "npm", "run", "build")
	cluster := devnettest.Start(t, devnettest.Options{WalletCount: 10, BrokerCount: 1, GatewayCount: 2})
	cluster.WaitUntilPreconfirming()
	gateways := cluster.ListRPCURLs("gateway")
	var mutex sync.Mutex
	var calls []string
	balancer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body) // The gateway refuses a partial body.
		mutex.Lock()
		calls = append(calls, request.URL.Path+" "+gjson.GetBytes(body, "method").Str)
		gateway := gateways[len(calls)%len(gateways)]
		mutex.Unlock()
		response, err := http.Post(gateway+request.URL.Path, "application/json", bytes.NewReader(body))
		if assert.NoError(t, err) {
			defer response.Body.Close()
			_, _ = io.Copy(writer, response.Body) // The client reports a broken answer.
		}
	}))
	defer balancer.Close()

	script := strings.Replace(readExample(t, "Paying"), "http://127.0.0.1:8545", balancer.URL, 1)
	// A payment that meets a seal is final at once.
	require.Regexp(t, `^(preconfirmed|final) 1000n$`, runInPackage(t, "node", "--input-type=module", "--eval", script))
	require.Equal(t, []string{"/wallet eth_fillTransaction", "/wallet eth_sendRawTransactionSync", "/wallet eth_getBalance"}, calls)
}
