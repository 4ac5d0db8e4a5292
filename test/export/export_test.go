package export

import (
	"context"
	"encoding/json"
	"fmt"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/testing/pgtest"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// The roles of the devnet wallets. The load uses all from firstLoadWallet on.
const (
	authority = iota
	issuer
	customer
	merchant
	sponsor
	firstLoadWallet
	walletCount = 12
)

// shortHoldLifetime outlasts a slow submission, and ends during the faults that follow it.
const shortHoldLifetime = 10 * time.Second

var getAddress = allocation.DeriveDevnetAddress

type cluster struct {
	*devnettest.Devnet
	t           *testing.T
	chain       *client.Client
	server      *pgtest.Server
	databaseURL string
	// directory has the files of the webhooks.
	directory                     string
	allReceiver, merchantReceiver *receiver
	asset                         common.Address
}

func TestExport(t *testing.T) {
	c := &cluster{t: t, server: pgtest.Start(t), directory: t.TempDir()}
	c.databaseURL = c.server.CreateDatabase(t)
	c.Devnet = devnettest.Start(t, devnettest.Options{
		WalletCount: walletCount, BrokerCount: 3, GatewayCount: 2, Arguments: []string{"--private"},
	})
	var err error
	c.chain, err = client.New(c.ListRPCURLs("producer"),
		client.Options{Token: client.StaticToken(c.IssueToken(access.Scope{IsOperator: true}, time.Hour))})
	require.NoError(t, err)
	t.Cleanup(c.chain.Close)
	c.configureWebhooks()

	c.checkTokens()
	exporter, webhooks := c.checkKills()
	c.checkRecovery(exporter)
	for _, stopped := range []*process{webhooks, c.startPostgresExporter()} {
		stopped.waitForLog("after_block")
		require.NoError(t, stopped.command.Process.Signal(syscall.SIGTERM))
		require.Zero(t, stopped.waitForExitCode())
	}
	c.checkPrunedHistory()
}

func (c *cluster) writeFile(name, contents string) string {
	path := filepath.Join(c.directory, name)
	require.NoError(c.t, os.WriteFile(path, []byte(contents), 0o600))
	return path
}

func (c *cluster) runCommand(arguments ...string) string {
	c.t.Helper()
	output, err := c.Run(arguments...)
	require.NoError(c.t, err, output)
	return output
}

func (c *cluster) configureWebhooks() {
	c.allReceiver = startReceiver(c.t)
	c.merchantReceiver = startReceiver(c.t)
	c.writeFile("secret", secret)
	c.writeFile("webhooks.toml", formatEndpoint("dead", startSilentServer(c.t), "all_addresses = true")+
		formatEndpoint("all", c.allReceiver.url, "all_addresses = true\nconcurrency = 64")+
		formatEndpoint("merchant", c.merchantReceiver.url, fmt.Sprintf("addresses = ['%s']", getAddress(merchant))))
}

func (c *cluster) startPostgresExporter(flags ...string) *process {
	return c.startExporter(append([]string{"postgres", "--dir", c.Directory, "--database", c.databaseURL}, flags...)...)
}

func (c *cluster) startWebhookExporter() *process {
	return c.startExporter("webhooks", "--dir", c.Directory, "--config", filepath.Join(c.directory, "webhooks.toml"),
		"--state", filepath.Join(c.directory, "state"))
}

func (c *cluster) getHeight() uint64 {
	var height hexutil.Uint64
	require.NoError(c.t, c.chain.Call(newContext(c.t), &height, "eth_blockNumber"))
	return uint64(height)
}

// waitForExport returns a connection once the database has the block.
func (c *cluster) waitForExport(block uint64) *pgx.Conn {
	c.t.Helper()
	return c.waitForBlock(c.databaseURL, block)
}

func (c *cluster) waitForBlock(databaseURL string, block uint64) *pgx.Conn {
	c.t.Helper()
	connection := pgtest.Connect(c.t, databaseURL)
	waitUntil(c.t, fmt.Sprint("the database has block ", block), func() bool {
		_, err := connection.Exec(c.t.Context(), "SELECT zanzibar.require_block($1)", block)
		return err == nil
	})
	return connection
}

func (c *cluster) waitForHoldExpiry() {
	connection := pgtest.Connect(c.t, c.databaseURL)
	waitUntil(c.t, "the database has the expiry of a hold", func() bool {
		const query = "SELECT count(*) FROM zanzibar.hold_events WHERE event = 'HoldExpired'"
		return pgtest.QueryColumn[int](c.t, connection, query)[0] > 0
	})
}

// checkTokens runs the exporter as on a machine without the cluster's directory.
func (c *cluster) checkTokens() {
	flags := []string{
		"postgres", "--url", c.ListRPCURLs("gateway")[0], "--genesis", c.ReadManifest().GenesisFile,
		"--accounts", filepath.Join(filepath.Dir(c.GetNode("producer-1").ConfigFile), "accounts.snapshot"),
		"--database", c.databaseURL, "--to-block", "1",
	}
	anonymous := c.startExporter(flags...)
	require.Equal(c.t, 1, anonymous.waitForExitCode())
	require.Contains(c.t, anonymous.readLog(), "needs an operator token")
	tokenPath := c.writeFile("token", c.IssueToken(access.Scope{IsOperator: true}, time.Hour))
	require.Zero(c.t, c.startExporter(append(flags, "--token-file", tokenPath)...).waitForExitCode())
}

func (c *cluster) pay(sender uint64, isSponsored bool, calls ...client.Call) *client.Receipt {
	c.t.Helper()
	signed, err := c.chain.SignEnvelope(newContext(c.t), allocation.DeriveDevnetKey(sender),
		client.Envelope{Calls: calls, IsSponsored: isSponsored})
	require.NoError(c.t, err)
	if isSponsored {
		signed, err = signed.Sponsor(allocation.DeriveDevnetKey(sponsor), c.ReadManifest().ChainID)
		require.NoError(c.t, err)
	}
	result := c.chain.SendEnvelope(newContext(c.t), signed)
	require.NoError(c.t, result.Err)
	return result.Receipt
}

// payEveryType leaves hold 1 open, and hold 2 to expire.
func (c *cluster) payEveryType() {
	created := c.pay(authority, false, client.NewCreateAssetCall("Dollar", "USD", 2, getAddress(issuer)))
	c.asset = created.ListCreatedAssets()[0]
	c.pay(issuer, false, client.NewMintCall(c.asset, getAddress(customer), new(big.Int).Lsh(big.NewInt(1), 255)),
		client.NewMintCall(c.asset, getAddress(issuer), big.NewInt(500)), client.NewBurnCall(c.asset, big.NewInt(100)))
	c.pay(customer, true, client.NewTransferCall(c.asset, getAddress(merchant), big.NewInt(950), []byte("order 7")),
		client.NewTransferCall(client.NativeAsset, getAddress(issuer), big.NewInt(50), []byte("commission")))
	authorize := func(id byte, asset common.Address, lifetime time.Duration) client.Call {
		return client.NewAuthorizeCall(common.Hash{id}, client.Hold{
			Payee: getAddress(merchant), Asset: asset, Amount: big.NewInt(100 * int64(id)),
			ExpiresAt: time.Now().Add(lifetime),
		})
	}
	c.pay(customer, false, authorize(1, c.asset, time.Hour), authorize(2, client.NativeAsset, shortHoldLifetime),
		authorize(3, c.asset, time.Hour), authorize(4, client.NativeAsset, time.Hour))
	c.pay(merchant, false, client.NewCaptureCall(getAddress(customer), common.Hash{3}, big.NewInt(120)),
		client.NewReleaseCall(getAddress(customer), common.Hash{4}))
	c.pay(authority, false, client.NewFreezeCall(getAddress(issuer)),
		client.NewMoveFrozenFundsCall(c.asset, getAddress(issuer), getAddress(sponsor)))
}

// startLoad sends plain transfers until stop, which returns their receipts.
func (c *cluster) startLoad() (stop func() []*client.Receipt) {
	loadContext, cancel := context.WithCancel(c.t.Context())
	var senders errgroup.Group
	receipts := make([][]*client.Receipt, walletCount)
	for sender := uint64(firstLoadWallet); sender < walletCount; sender++ {
		random := rand.New(rand.NewPCG(sender, 0))
		wallet, err := c.chain.NewWallet(newContext(c.t), allocation.DeriveDevnetKey(sender), client.WalletOptions{})
		require.NoError(c.t, err)
		senders.Go(func() error {
			defer wallet.Close()
			for ; loadContext.Err() == nil; time.Sleep(pollInterval) {
				ctx, cancel := context.WithTimeout(c.t.Context(), stepTimeout)
				receipt, err := wallet.Pay(ctx, client.Transfer{
					To: getAddress(merchant + random.Uint64N(2*walletCount)), Value: big.NewInt(random.Int64()),
				})
				cancel()
				if err != nil {
					return err
				}
				receipts[sender] = append(receipts[sender], receipt)
			}
			return nil
		})
	}
	return func() (all []*client.Receipt) {
		cancel()
		require.NoError(c.t, senders.Wait())
		for _, sent := range receipts {
			all = append(all, sent...)
		}
		return all
	}
}

// checkKills kills both exporters, the database and their gateway under load, and returns the running exporters.
func (c *cluster) checkKills() (exporter, webhooks *process) {
	exporter, webhooks = c.startPostgresExporter(), c.startWebhookExporter()
	exporter.waitForLog("exporting")
	standby := c.startPostgresExporter()
	standby.waitForLog("standing by")
	stopLoad := c.startLoad()
	c.payEveryType()
	for _, fault := range []func(){
		exporter.kill,
		func() { c.Fault("kill", "gateway-0") },
		func() {
			c.server.Kill()
			c.server.Restart()
		},
	} {
		c.waitForExport(c.getHeight() + 1)
		// The block has just become final, so its messages are in flight.
		webhooks.kill()
		fault()
		webhooks = c.startWebhookExporter()
	}
	c.Fault("start", "gateway-0")
	c.waitForHoldExpiry()
	receipts := stopLoad()
	block := c.getHeight() + 2
	connection := c.waitForExport(block)
	c.compareWithAPI(connection, block)
	c.compareWithWebhooks(connection, block)
	c.checkWarehouseGuide(connection, block)
	hashes := pgtest.QueryColumn[common.Hash](c.t, connection, "SELECT hash FROM zanzibar.payments")
	for _, receipt := range receipts {
		require.Contains(c.t, hashes, receipt.Hash)
	}
	c.t.Logf("%d payments in %d blocks", len(hashes), block)

	require.Equal(c.t, []string{
		"HoldAuthorized 1 100", "HoldAuthorized 2 200", "HoldAuthorized 3 300", "HoldAuthorized 4 400",
		"HoldCaptured 3 120", "HoldExpired 2 200", "HoldReleased 4 400",
	}, pgtest.QueryColumn[string](c.t, connection,
		"SELECT concat_ws(' ', event, get_byte(hold_id, 0), amount) FROM zanzibar.hold_events ORDER BY 1"))
	open, err := c.chain.GetHold(newContext(c.t), getAddress(customer), common.Hash{1})
	require.NoError(c.t, err)
	require.Equal(c.t, []string{
		fmt.Sprintf(`\x%x \x%x \x%x %s %d`,
			getAddress(customer), open.Payee, open.Asset, open.Amount, open.ExpiresAt.Unix()),
	}, pgtest.QueryColumn[string](c.t, connection, `SELECT concat_ws(' ', payer, payee, asset, amount,
		extract(epoch FROM expires_at)::bigint) FROM zanzibar.get_open_holds($1)`, block))
	return standby, webhooks
}

// compareWithAPI checks all balances after block, and the hash and the payments of every block up to it.
func (c *cluster) compareWithAPI(connection *pgx.Conn, block uint64) {
	ctx := newContext(c.t)
	addresses := []common.Address{c.ReadGenesis().FeeAccount, client.HoldsAddress}
	for wallet := range uint64(3 * walletCount) {
		addresses = append(addresses, getAddress(wallet))
	}
	var expected []string
	for _, address := range addresses {
		var nativeBalance hexutil.Big
		require.NoError(c.t, c.chain.Call(ctx, &nativeBalance, "eth_getBalance", address, hexutil.Uint64(block)))
		input, err := contract.Asset.Pack("balanceOf", address)
		require.NoError(c.t, err)
		var assetBalance hexutil.Bytes
		require.NoError(c.t, c.chain.Call(ctx, &assetBalance, "eth_call",
			map[string]any{"to": c.asset, "data": hexutil.Bytes(input)}, hexutil.Uint64(block)))
		for asset, balance := range map[common.Address]*big.Int{
			client.NativeAsset: nativeBalance.ToInt(), c.asset: new(big.Int).SetBytes(assetBalance),
		} {
			if balance.Sign() != 0 {
				expected = append(expected, fmt.Sprintf(`\x%x \x%x %s`, asset, address, balance))
			}
		}
	}
	require.ElementsMatch(c.t, expected, pgtest.QueryColumn[string](c.t, connection,
		"SELECT concat_ws(' ', asset, address, balance) FROM zanzibar.get_balances($1)", block))

	for number := range block + 1 {
		var served struct {
			Hash         common.Hash
			Transactions []common.Hash
		}
		require.NoError(c.t, c.chain.Call(ctx, &served, "eth_getBlockByNumber", hexutil.Uint64(number), false))
		require.Equal(c.t, []common.Hash{served.Hash}, pgtest.QueryColumn[common.Hash](c.t, connection,
			"SELECT hash FROM zanzibar.blocks WHERE number = $1", number))
		require.Equal(c.t, served.Transactions, pgtest.QueryColumn[common.Hash](c.t, connection,
			"SELECT hash FROM zanzibar.payments WHERE block_number = $1 ORDER BY payment_index", number))
	}
}

// compareWithWebhooks expects of each endpoint the transfers that the database has up to block, which is idle.
func (c *cluster) compareWithWebhooks(connection *pgx.Conn, block uint64) {
	const query = `SELECT concat_ws(' ', hash, transfer_index, from_address, to_address, amount, coalesce(memo, ''))
		FROM zanzibar.payments JOIN zanzibar.transfers USING (block_number, payment_index)
		WHERE $1::bytea IS NULL OR $1 IN (sender, from_address, to_address)`
	for name, selection := range map[string]struct {
		*receiver
		address []byte
	}{"all": {c.allReceiver, nil}, "merchant": {c.merchantReceiver, getAddress(merchant).Bytes()}} {
		waitUntil(c.t, "the endpoint has acknowledged all of "+name, func() bool {
			state, err := os.ReadFile(filepath.Join(c.directory, "state", name+".json"))
			return err == nil && gjson.GetBytes(state, "delivered|@reverse|0.number").Uint() >= block
		})
		var delivered []string
		for _, data := range selection.listMessages("payment.final") {
			var payment client.Payment
			require.NoError(c.t, json.Unmarshal([]byte(data.Raw), &payment))
			for _, transfer := range payment.Transfers {
				delivered = append(delivered, fmt.Sprintf(`\x%x %d \x%x \x%x %s \x%x`,
					payment.Hash, transfer.Index, transfer.From, transfer.To, transfer.Value, transfer.Memo))
			}
		}
		require.NotEmpty(c.t, delivered)
		require.ElementsMatch(c.t, pgtest.QueryColumn[string](c.t, connection, query, selection.address), delivered)
	}
}

// checkRecovery replaces the chain with a backup while the exporters run, and loses one exported payment.
func (c *cluster) checkRecovery(exporter *process) {
	backupPath := filepath.Join(c.directory, "backup")
	c.runCommand("backup", "--config", c.GetNode("producer-0").ConfigFile, backupPath)
	c.waitForExport(c.getHeight() + 1)
	payMerchant := func(amount int64) *client.Receipt {
		return c.pay(customer, false, client.NewTransferCall(c.asset, getAddress(merchant), big.NewInt(amount), nil))
	}
	isDelivered := func(hash common.Hash) bool {
		return slices.ContainsFunc(c.merchantReceiver.listMessages("payment.final"), func(data gjson.Result) bool {
			return data.Get("hash").Str == hash.Hex()
		})
	}
	lost := payMerchant(1)
	c.waitForExport(lost.BlockNumber)
	waitUntil(c.t, "the payment is delivered", func() bool { return isDelivered(lost.Hash) })

	c.Fault("wipe", "gateways,brokers,producers")
	for _, producer := range c.ReadManifest().ListNodes("producer") {
		c.runCommand("restore", "--config", producer.ConfigFile, backupPath)
	}
	c.runCommand("devnet", "recover", "--dir", c.Directory, "--lost", "producer-0,producer-1,producer-2")
	c.Fault("start", "gateways")
	require.Equal(c.t, 1, exporter.waitForExitCode())
	advice := regexp.MustCompile(`chain replaced: .* --accept-loss-after (\d+)`).FindStringSubmatch(exporter.readLog())
	require.NotNil(c.t, advice, exporter.readLog())

	later := payMerchant(2)
	block := max(later.BlockNumber, lost.BlockNumber) + 2
	resumed := c.startPostgresExporter("--accept-loss-after", advice[1], "--to-block", fmt.Sprint(block))
	require.Zero(c.t, resumed.waitForExitCode())
	connection := c.waitForExport(block)
	c.compareWithAPI(connection, block)
	require.Equal(c.t, []common.Hash{lost.Hash},
		pgtest.QueryColumn[common.Hash](c.t, connection, "SELECT hash FROM zanzibar.replaced_payments"))

	waitUntil(c.t, "a payment of the new chain is delivered", func() bool { return isDelivered(later.Hash) })
	notices := c.merchantReceiver.listMessages("chain.replaced")
	require.Len(c.t, notices, 1)
	require.LessOrEqual(c.t, hexutil.MustDecodeUint64(notices[0].Get("firstBlock").Str), lost.BlockNumber)
	require.GreaterOrEqual(c.t, hexutil.MustDecodeUint64(notices[0].Get("lastBlock").Str), lost.BlockNumber)
}

func (c *cluster) checkPrunedHistory() {
	c.Fault("wipe", "gateways")
	c.Fault("stop", "producers")
	for _, producer := range c.ReadManifest().ListNodes("producer") {
		configuration, err := os.ReadFile(producer.ConfigFile)
		require.NoError(c.t, err)
		configuration = append([]byte("retention_blocks = 3\n"), configuration...)
		require.NoError(c.t, os.WriteFile(producer.ConfigFile, configuration, 0o600))
	}
	c.Fault("start", "producers,gateways")
	c.databaseURL = c.server.CreateDatabase(c.t)
	exporter := c.startPostgresExporter()
	require.Equal(c.t, 1, exporter.waitForExitCode())
	require.Contains(c.t, exporter.readLog(), "the export needs pruned history")
	require.Equal(c.t, []int{0},
		pgtest.QueryColumn[int](c.t, pgtest.Connect(c.t, c.databaseURL), "SELECT number FROM zanzibar.blocks"))
}
