package paymenttypes

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

// run returns the trimmed output of a command that must succeed.
func (c *cluster) run(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := c.tryRun(arguments...)
	require.NoError(t, err, output)
	return strings.TrimSpace(output)
}

func (c *cluster) tryRun(arguments ...string) (string, error) {
	if arguments[0] != "key" {
		arguments = append(arguments, "--dir", c.Directory)
	}
	return c.Run(arguments...)
}

func (c *cluster) requireFailure(t *testing.T, pattern string, arguments ...string) {
	t.Helper()
	output, err := c.tryRun(arguments...)
	require.Error(t, err, output)
	require.Regexp(t, pattern, output)
}

func (c *cluster) testAssetCommands(t *testing.T) {
	created := c.run(t, "asset", "create", "--name", "US dollar", "--symbol", "USD", "--decimals", "2", "--issuer", "3")
	asset := regexp.MustCompile(`asset +(0x\w+)`).FindStringSubmatch(created)[1]
	c.requireFailure(t, "unauthorized.*nothing was sent", "asset", "mint", asset, "4", "1000")
	c.run(t, "asset", "mint", asset, "3", "1100", "--from", "3")
	c.run(t, "asset", "burn", asset, "100", "--from", "3")
	proofPath := filepath.Join(t.TempDir(), "proof.json")
	c.run(t, "send", "--from", "3", "--asset", asset, "--to", "4", "--value", "950", "--split", "5=30",
		"--memo", "order 7", "--proof", proofPath)

	require.Regexp(t, `transfer 2 of 2: 30 of asset `+asset+`.*"order 7`, c.run(t, "verify", proofPath))
	require.Equal(t, "950", c.run(t, "balance", "4", "--asset", asset))
	require.Regexp(t, `(?s)"USD".*supply +1000$`, c.run(t, "asset", "show", asset))
	issuer := regexp.MustCompile(`issuer +(0x\w+)`).FindStringSubmatch(c.run(t, "asset", "show", asset))[1]
	require.Regexp(t, `(?s)opening.*,0,,\nreceived.*,1100,0,0,1100,.*sent.*,0,950,0,50,'order 7,.*closing.*,20,,$`,
		c.run(t, "statement", issuer, "--asset", asset))
}

func (c *cluster) testAccountCommands(t *testing.T) {
	directory := t.TempDir()
	passkeyPath, sponsorPath := filepath.Join(directory, "passkey"), filepath.Join(directory, "sponsor")
	customer := c.run(t, "key", "new", passkeyPath, "--curve", "p256")
	sponsor := c.run(t, "key", "new", sponsorPath)
	c.requireFailure(t, "file exists", "key", "new", sponsorPath)
	require.Equal(t, sponsor, c.run(t, "key", "address", sponsorPath))
	c.run(t, "send", "--from", "6", "--to", customer, "--value", "1000", "--split", sponsor+"=1000000000000000000")
	receiver := createAddress().Hex()
	payment := []string{"send", "--key-file", passkeyPath, "--sponsor-key-file", sponsorPath, "--to", receiver, "--value", "400"}
	c.run(t, payment...)

	c.requireFailure(t, "unauthorized", "account", "freeze", customer, "--from", "6")
	c.run(t, "account", "freeze", customer)
	require.Regexp(t, `(?s)balance +600\n.*frozen +true$`, c.run(t, "account", "show", customer))
	c.requireFailure(t, "account is frozen.*nothing was sent", payment...)
	c.run(t, "account", "move-funds", customer, receiver)
	c.run(t, "account", "unfreeze", customer)
	require.Equal(t, "1000", c.run(t, "balance", receiver))
}

func (c *cluster) testHoldCommands(t *testing.T) {
	payerPath := filepath.Join(t.TempDir(), "payer")
	payer, payee := c.run(t, "key", "new", payerPath), allocation.DeriveDevnetAddress(8).Hex()
	c.run(t, "send", "--from", "7", "--to", payer, "--value", "1000000000000000000")
	c.run(t, "hold", "authorize", "ride 1", payee, "2500", "--key-file", payerPath)
	c.run(t, "hold", "authorize", "ride 2", payee, "700", "--key-file", payerPath)
	require.Regexp(t, `amount +2500\n`, c.run(t, "hold", "show", payer, "ride 1"))
	c.run(t, "hold", "capture", payer, "ride 1", "1800", "--from", "8")
	c.run(t, "hold", "release", payer, "ride 2", "--from", "8")
	c.requireFailure(t, "invalid hold", "hold", "capture", payer, "ride 2", "1", "--from", "8")
	// A statement fails unless its rows add up to the balance.
	require.Regexp(t, `sent,.*,`+payee+`,0,1800,0,`, c.run(t, "statement", payer))
}

func (c *cluster) testMarketplace(t *testing.T) {
	command := exec.CommandContext(newContext(t), "go", "run", "./examples/marketplace",
		"-url", c.ListRPCURLs("gateway")[0], "-genesis", c.ReadManifest().GenesisFile)
	command.Dir = "../.."
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	require.Regexp(t, `^open: insufficient funds.*\ndeclined: expired.*\nsold: order \w+ is \w+, and the seller has 9500\n`+
		`refunded: the buyer has 10000\n$`, string(output))
}
