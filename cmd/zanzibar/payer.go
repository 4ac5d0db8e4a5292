package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/big"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

const (
	defaultPaymentTimeout = 35 * time.Second
	// defaultPaymentValidity lets a command learn within its timeout that a refused payment has expired.
	defaultPaymentValidity = 25 * time.Second
	safeToRepeatText       = "the payment will never execute, so it is safe to run the command again"
)

// payerFlags are those of every command that signs a payment.
type payerFlags struct {
	target                             clusterTarget
	chainID, senderIndex               uint64
	keyPath, sponsorKeyPath, proofPath string
	timeout, validity                  time.Duration
}

func (f *payerFlags) addFlags(command *cobra.Command) {
	f.target.addFlags(command)
	flags := command.Flags()
	flags.Uint64Var(&f.senderIndex, "from", 0, "`index` of the devnet wallet that signs")
	flags.StringVar(&f.keyPath, "key-file", "",
		"`file` with the signer's private key, as \"zanzibar key new\" writes it")
	flags.StringVar(&f.sponsorKeyPath, "sponsor-key-file", "",
		"`file` with the key of another account that pays the fee")
	flags.StringVar(&f.proofPath, "proof", "", "`file` to write the payment's proof to, for \"zanzibar verify\"")
	flags.Uint64Var(&f.chainID, "chain-id", 0,
		"`ID` of the chain that --key-file signs for (default: that of the genesis in --dir)")
	flags.DurationVar(&f.validity, "expires", defaultPaymentValidity,
		"`time` after which the payment can no longer execute, at most 5m; "+
			"a plain \"send\" has none unless this is given")
	flags.DurationVar(&f.timeout, "timeout", defaultPaymentTimeout, "time limit of the whole command")
	command.MarkFlagsMutuallyExclusive("from", "key-file")
}

// payer is a connection to a cluster with the key that signs.
type payer struct {
	*payerFlags
	cluster *client.Client
	signer  client.Signer
	chainID uint64
	output  io.Writer
}

// runPayer calls pay within the command's time limit.
func (f *payerFlags) runPayer(command *cobra.Command, pay func(context.Context, *payer) error) (err error) {
	cause := fmt.Errorf("--timeout of %s expired", f.timeout)
	ctx, cancel := context.WithTimeoutCause(command.Context(), f.timeout, cause)
	defer cancel()
	p := &payer{payerFlags: f, signer: allocation.DeriveDevnetKey(f.senderIndex), output: command.OutOrStdout()}
	if f.keyPath != "" {
		p.signer, err = readAccountKey(f.keyPath)
		if err != nil {
			return err
		}
	}
	p.cluster, err = f.target.newClient(client.Options{})
	if err != nil {
		return err
	}
	defer p.cluster.Close()
	p.chainID, err = f.findChainID(ctx, p.cluster)
	if err == nil {
		err = pay(ctx, p)
	}
	if errors.Is(err, client.ErrOtherChain) {
		return fmt.Errorf("%w, with --chain-id", err)
	}
	return err
}

// findChainID returns the chain to sign for, or 0 for the devnet's. It takes a node's word only for public keys.
func (f *payerFlags) findChainID(ctx context.Context, cluster *client.Client) (uint64, error) {
	if f.chainID != 0 {
		return f.chainID, nil
	}
	if f.keyPath == "" && f.sponsorKeyPath == "" {
		var reportedID hexutil.Uint64
		err := cluster.Call(ctx, &reportedID, "eth_chainId")
		return uint64(reportedID), err
	}
	genesis, err := f.target.readGenesis("")
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return genesis.ChainID, nil
}

// parseAccount takes an address, or the index of a devnet wallet.
func parseAccount(name, text string) (common.Address, error) {
	if index, err := strconv.ParseUint(text, 10, 64); err == nil && !common.IsHexAddress(text) {
		return allocation.DeriveDevnetAddress(index), nil
	}
	address, err := chain.ParseAddress(text)
	if err == nil {
		err = chain.ValidateReceiver(address)
	}
	if err != nil {
		return address, fmt.Errorf("%s takes an address or a wallet index: %w", name, err)
	}
	return address, nil
}

// argumentParser keeps the first error of several arguments.
type argumentParser struct {
	// refusesWalletIndex keeps a real key from paying a wallet whose key is public.
	refusesWalletIndex bool
	err                error
}

func (f *payerFlags) newParser() *argumentParser {
	return &argumentParser{refusesWalletIndex: f.keyPath != ""}
}

func (p *argumentParser) recordError(err error) {
	if p.err == nil {
		p.err = err
	}
}

func (p *argumentParser) parseAccount(name, text string) common.Address {
	if p.refusesWalletIndex && !common.IsHexAddress(text) {
		p.recordError(fmt.Errorf("--key-file needs an address in %s: the keys of devnet wallets are public", name))
	}
	address, err := parseAccount(name, text)
	p.recordError(err)
	return address
}

// parseAsset returns the native asset for an empty text.
func (p *argumentParser) parseAsset(text string) common.Address {
	if text == "" {
		return client.NativeAsset
	}
	address, err := chain.ParseAddress(text)
	if err != nil {
		p.recordError(fmt.Errorf("asset: %w", err))
	}
	return address
}

func (p *argumentParser) parseAmount(name, text string) *big.Int {
	amount, isInteger := new(big.Int).SetString(text, 10)
	if !isInteger || amount.Sign() < 0 {
		p.recordError(fmt.Errorf("%s is %q, expected a decimal integer that is not negative", name, text))
	}
	return amount
}

// newCallCommand returns a command that pays with the one call that buildCall makes of its arguments.
func newCallCommand(command *cobra.Command, buildCall func(*argumentParser, []string) client.Call) *cobra.Command {
	var flags payerFlags
	flags.addFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		parser := flags.newParser()
		call := buildCall(parser, arguments)
		if parser.err != nil {
			return parser.err
		}
		return flags.runPayer(command, func(ctx context.Context, p *payer) error { return p.payCalls(ctx, call) })
	}
	return command
}

// payCalls sends one envelope, and waits until it is final. Its error says whether the payment may still execute.
func (p *payer) payCalls(ctx context.Context, calls ...client.Call) error {
	signed, err := p.signCalls(ctx, calls)
	if err != nil {
		return fmt.Errorf("%w; nothing was sent", err)
	}
	startTime := time.Now()
	fmt.Fprintf(p.output, "transaction   %s\n", signed.Hash())
	result := p.cluster.SendEnvelope(ctx, signed)
	if result.MayExecute && ctx.Err() == nil {
		fmt.Fprintf(p.output, "waiting       for its expiry, after: %v\n", result.Err)
		refusal := result.Err
		result = p.cluster.ResolveEnvelope(ctx, signed)
		result.Err = errors.Join(refusal, result.Err)
	}
	switch {
	case result.IsSafeToSignAgain:
		return fmt.Errorf("%w; %s", result.Err, safeToRepeatText)
	case result.MayExecute:
		return fmt.Errorf("%w; the payment may execute until %s, so wait until a block after that is "+
			"final, and check the status of its hash before you pay again",
			result.Err, signed.GetEnvelope().ValidBefore.Format(time.RFC3339))
	}
	for _, asset := range result.Receipt.ListCreatedAssets() {
		fmt.Fprintf(p.output, "asset         %s\n", asset)
	}
	return p.reportUntilFinal(ctx, result.Receipt, startTime)
}

func (p *payer) signCalls(ctx context.Context, calls []client.Call) (*client.SignedEnvelope, error) {
	if p.validity < time.Second || p.validity > client.MaxValidity {
		return nil, fmt.Errorf("--expires is %s, expected 1s to %s", p.validity, client.MaxValidity)
	}
	unsigned := client.Envelope{
		Calls: calls, ValidBefore: time.Now().Add(p.validity), IsSponsored: p.sponsorKeyPath != "", ChainID: p.chainID,
	}
	sender, err := client.GetAddress(p.signer)
	if err != nil {
		return nil, err
	}
	// A refusal before the signature leaves nothing that could execute later. A send needs no token, and a check does.
	if err := p.cluster.CheckEnvelope(ctx, sender, unsigned); err != nil && !errors.Is(err, client.ErrUnauthorized) {
		return nil, err
	}
	signed, err := p.cluster.SignEnvelope(ctx, p.signer, unsigned)
	if err != nil || !unsigned.IsSponsored {
		return signed, err
	}
	sponsor, err := readAccountKey(p.sponsorKeyPath)
	if err != nil {
		return nil, err
	}
	return signed.Sponsor(sponsor, p.chainID)
}

// reportUntilFinal prints each stage of a confirmed payment, and writes its proof.
func (p *payer) reportUntilFinal(ctx context.Context, receipt *client.Receipt, startTime time.Time) error {
	printStage := func(status client.Status, position client.Position) {
		fmt.Fprintf(p.output, "%-13s block %d, index %d, after %.1f ms\n",
			status, position.BlockNumber, position.TransactionIndex, time.Since(startTime).Seconds()*1000)
	}
	printStage(receipt.Confirmation, receipt.Position)
	if p.proofPath != "" {
		// The payment is made, so a missing proof must not look like a failure that invites a second one.
		if err := writeProof(ctx, p.cluster, receipt.Hash, p.proofPath); err != nil {
			fmt.Fprintf(p.output, "proof         not written: %v\n", err)
		} else {
			fmt.Fprintf(p.output, "proof         %s\n", p.proofPath)
		}
	}
	if receipt.Confirmation == client.StatusFinal {
		return nil
	}
	final, err := p.cluster.WaitForFinal(ctx, receipt.Hash)
	if errors.Is(err, client.ErrRejected) {
		return fmt.Errorf("%w; %s", err, safeToRepeatText)
	}
	if err != nil {
		return fmt.Errorf("%w; the payment was preconfirmed, so do not pay again", err)
	}
	if final.Position != receipt.Position {
		printStage(client.StatusVoid, receipt.Position)
	}
	printStage(final.Status, final.Position)
	return nil
}
