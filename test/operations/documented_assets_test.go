package operations

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

func TestDocumentedAssetCommands(t *testing.T) {
	document, err := os.ReadFile("../../docs/payment-types.md")
	require.NoError(t, err)
	script := regexp.MustCompile("```sh\n([^`]*)```").FindSubmatch(document)[1]
	network := devnettest.Start(t, devnettest.Options{GatewayCount: 1, BrokerCount: 3})
	output, err := network.NewScript(string(script) + `zanzibar balance 3 --asset "$USD"`).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `\n6500\n$`, string(output))
}
