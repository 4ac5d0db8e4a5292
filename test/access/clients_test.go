package access

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

func (c *cluster) runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := c.Run(arguments...)
	require.NoError(t, err, "%v: %s", arguments, output)
	return output
}

func (c *cluster) testCommands(t *testing.T) {
	directory := t.TempDir()
	proofPath, tokenPath := filepath.Join(directory, "proof.json"), filepath.Join(directory, "token")
	output := c.runCommand(t, "send", "--dir", c.Directory, "--from", "910", "--proof", proofPath)
	assert.Regexp(t, `proof +\S+proof.json\n`, output)
	c.runCommand(t, "status", "--dir", c.Directory)
	c.runCommand(t, "verify", "--dir", c.Directory)
	assert.Contains(t, c.runCommand(t, "statement", "--dir", c.Directory, sender.Hex()), secretMemo)

	payer := allocation.DeriveDevnetAddress(911).Hex()
	token := c.runCommand(t, "token", "--dir", c.Directory, "--address", payer, "--expires", "5m")
	require.NoError(t, os.WriteFile(tokenPath, []byte(token), 0o600))
	c.runCommand(t, "send", "--url", c.gatewayURL, "--token-file", tokenPath, "--from", "911")

	expired := c.issueAddressToken(-time.Minute, sender)
	for reason, arguments := range map[string][]string{
		"needs a token":  {"--url", c.gatewayURL},
		"does not cover": {"--url", c.gatewayURL, "--token-file", tokenPath},
		"has expired":    {"--url", c.gatewayURL + "?token=" + expired},
	} {
		output, err := c.Run(append([]string{"send", "--from", "912"}, arguments...)...)
		assert.Error(t, err)
		assert.Contains(t, output, reason)
		assert.NotContains(t, output, "--timeout")
		assert.NotContains(t, output, expired)
	}
}

func (c *cluster) newClient(t *testing.T, tokens client.TokenSource) (*client.Client, context.Context) {
	chain, err := client.New(c.ListRPCURLs("gateway"), client.Options{Token: tokens})
	require.NoError(t, err)
	t.Cleanup(chain.Close)
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	t.Cleanup(cancel)
	return chain, ctx
}

// testSDKRenewsToken pays, and follows its payments, for the lifetimes of several tokens.
func (c *cluster) testSDKRenewsToken(t *testing.T) {
	const wallet, paymentCount = 920, 6
	payer := allocation.DeriveDevnetAddress(wallet)
	var issuedCount atomic.Int64
	chain, ctx := c.newClient(t, func(context.Context) (string, error) {
		issuedCount.Add(1)
		return c.issueAddressToken(time.Second, payer), nil
	})
	paying, err := chain.NewWallet(ctx, allocation.DeriveDevnetKey(wallet), client.WalletOptions{})
	require.NoError(t, err)
	defer paying.Close()
	pay := func() common.Hash {
		payment, err := paying.Submit(ctx, client.Transfer{To: stranger, Value: common.Big1})
		require.NoError(t, err)
		return payment.Transaction.Hash()
	}
	hash, finalCount := pay(), 0
	for event, err := range chain.FollowPayments(ctx, []common.Address{payer}, client.FollowOptions{FromBlock: 1}) {
		require.NoError(t, err)
		if event.Payment == nil || event.Payment.Status != client.StatusFinal {
			continue
		}
		require.Equal(t, hash, event.Payment.Hash)
		_, err = chain.GetPaymentProof(ctx, hash)
		require.NoError(t, err)
		finalCount++
		if finalCount == paymentCount {
			break
		}
		hash = pay()
	}
	assert.GreaterOrEqual(t, issuedCount.Load(), int64(3))
}

func (c *cluster) testSDKPaysWithoutToken(t *testing.T) {
	const wallet = 930
	payer := allocation.DeriveDevnetAddress(wallet)
	var isLoginDown atomic.Bool
	token := c.issueAddressToken(2*time.Second, payer)
	chain, ctx := c.newClient(t, func(context.Context) (string, error) {
		if isLoginDown.Load() {
			return "", errors.New("the login service is down")
		}
		return token, nil
	})
	_, err := chain.GetGenesisHash(ctx)
	require.NoError(t, err)
	waitUntil(t, func() bool {
		_, err = chain.GetBalance(ctx, payer)
		return err != nil
	})
	assert.ErrorIs(t, err, client.ErrUnauthorized)
	for _, err := range chain.FollowPayments(ctx, []common.Address{payer}, client.FollowOptions{}) {
		assert.ErrorIs(t, err, client.ErrUnauthorized)
	}
	for nonce := range uint64(2) {
		receipt, err := chain.SendAndWait(ctx, c.signPayment(wallet, nonce, common.Big1))
		require.NoError(t, err)
		_, err = chain.WaitForFinal(ctx, receipt.Hash)
		require.NoError(t, err)
		isLoginDown.Store(true)
	}
}

func (c *cluster) testBench(t *testing.T) {
	c.runCommand(t, "bench", "--dir", c.Directory, "--history", "", "--quiet", "--wallets", "500",
		"--rate", "200", "--duration", "2s", "--readers", "2", "--merchants", "2")
	output, err := c.Run("bench", "--gateway", c.gatewayURL, "--history", "", "--wallets", "500", "--duration", "1s")
	assert.Error(t, err)
	assert.Contains(t, output, "token")
}
