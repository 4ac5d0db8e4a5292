package stockclients

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// testPaymentTypes runs one script for each client. Wallet 0, the authority, signs with expiring nonces in the first
// and with its account's nonce in the second, so both run at once.
func (c *cluster) testPaymentTypes(t *testing.T) {
	const walletsPerScript = 24
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	var commands []*exec.Cmd
	for _, script := range []string{"build/types_viem.js", "build/types_ethers.js"} {
		keys := []string{c.formatPrivateKey(0)}
		for range walletsPerScript {
			keys = append(keys, c.formatPrivateKey(c.takeWallet()))
		}
		command := exec.CommandContext(ctx, "node", script)
		command.Env = append(os.Environ(), "RPC_URL="+c.rpcURL, "WS_URL="+c.wsURL, "IS_LOG_DOWN=false",
			"PRIVATE_KEY="+strings.Join(keys, ","))
		command.Stdout, command.Stderr = t.Output(), t.Output()
		require.NoError(t, command.Start())
		commands = append(commands, command)
	}
	for _, command := range commands {
		require.NoError(t, command.Wait(), command.Args)
	}
}
