package paymenttypes

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/testing/doctest"
)

func (c *cluster) testHotWalletGuide(t *testing.T) {
	directory, receiver := t.TempDir(), createAddress()
	program := filepath.Join(directory, "hotwallet")
	build := exec.CommandContext(t.Context(), "go", "build", "-o", program, "../../examples/hotwallet")
	output, err := build.CombinedOutput()
	require.NoError(t, err, string(output))
	gateways, genesisPath := c.ListRPCURLs("gateway"), c.ReadManifest().GenesisFile
	runWithdrawal := func(gateway, id, amount string) (string, error) {
		output, err := exec.CommandContext(newContext(t), program, "-url", gateway, "-genesis", genesisPath,
			"-store", filepath.Join(directory, "store"), "-id", id, "-to", receiver.Hex(), "-amount", amount,
		).CombinedOutput()
		return string(output), err
	}

	// Two servers race for one withdrawal, while a third pays another with the same receiver and amount.
	var servers errgroup.Group
	outputs := make([]string, 3)
	for index, id := range []string{"withdrawal 1", "withdrawal 1", "withdrawal 2"} {
		servers.Go(func() (err error) {
			outputs[index], err = runWithdrawal(gateways[index], id, "700")
			return err
		})
	}
	require.NoError(t, servers.Wait(), outputs)
	require.Regexp(t, `^final: 0x\w{64}\n$`, outputs[0])
	require.Equal(t, outputs[0], outputs[1])

	// Each run signs with a random nonce, so only the store prevents a second payment.
	repeated, err := runWithdrawal(gateways[2], "withdrawal 1", "700")
	require.NoError(t, err, repeated)
	require.Equal(t, outputs[0], repeated)
	changed, err := runWithdrawal(gateways[0], "withdrawal 1", "701")
	require.Error(t, err)
	require.Contains(t, changed, "is stored with another receiver or amount")
	require.EqualValues(t, 1400, c.getBalance(t, client.NativeAsset, receiver))
}

func (c *cluster) testLostPhoneGuide(t *testing.T) {
	blocks := doctest.ReadCodeBlocks(t, "../../docs/guides.md", "A lost phone", "sh")
	script := c.NewScript(strings.Join(blocks, "") + `zanzibar account show "$OLD"`)
	output, err := script.CombinedOutput()
	require.NoError(t, err, string(output))
	require.Regexp(t, `\n5000\naddress +0x\w+\nbalance +0\nnonce +0\nfrozen +true\n$`, string(output))
}
