package main

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/client"
)

func init() { registerCommand(newSendCommand) }

type sendFlags struct {
	payerFlags
	receiver, value, memo, asset string
	splits                       []string
}

func newSendCommand() *cobra.Command {
	var flags sendFlags
	command := &cobra.Command{
		Use:   "send",
		Short: "Make a payment, and wait until it is preconfirmed and then final",
		Long: "Sign and send one payment, and wait until it is preconfirmed and then final. With no flags, wallet 0\n" +
			"of the devnet in ./devnet pays 1 unit to wallet 1.",
		Example: "  zanzibar send --from 3 --to 4 --value 1000 --proof proof.json\n" +
			"  zanzibar send --to 4 --value 950 --split 5=50 --memo 'order 7' --expires 30s\n" +
			"  zanzibar send --url http://gateway.example:8545 --chain-id 1800000001 --key-file payer.key --to 0x... --value 1000",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return flags.send(command) },
	}
	flags.addFlags(command)
	command.Flags().StringVar(&flags.receiver, "to", "1", "receiver: an `address`, or the index of a devnet wallet")
	command.Flags().StringVar(&flags.value, "value", "1", "`amount` in the smallest unit, as a decimal integer")
	command.Flags().StringVar(&flags.memo, "memo", "", "`text` to attach to each transfer, at most 32 bytes with --asset")
	command.Flags().StringArrayVar(&flags.splits, "split", nil,
		"`RECEIVER=AMOUNT` of another transfer, which executes together with the first (repeatable)")
	addAssetFlag(command, &flags.asset)
	return command
}

func addAssetFlag(command *cobra.Command, asset *string) {
	command.Flags().StringVar(asset, "asset", "", "`address` of the asset (default: the native asset)")
}

// parseTransfers returns the transfer of --to, and then those of --split.
func (f *sendFlags) parseTransfers(parser *argumentParser) []client.Transfer {
	transfers := []client.Transfer{{
		To: parser.parseAccount("--to", f.receiver), Value: parser.parseAmount("--value", f.value), Memo: []byte(f.memo),
	}}
	for _, split := range f.splits {
		receiver, amount, _ := strings.Cut(split, "=")
		transfers = append(transfers, client.Transfer{
			To: parser.parseAccount("--split", receiver), Value: parser.parseAmount("the amount of --split", amount),
			Memo: []byte(f.memo),
		})
	}
	return transfers
}

func (f *sendFlags) send(command *cobra.Command) error {
	if f.keyPath != "" && (!common.IsHexAddress(f.receiver) || !command.Flags().Changed("value")) {
		return errors.New("--key-file needs --value, and an address in --to: the keys of devnet wallets are public")
	}
	parser := f.newParser()
	transfers, asset := f.parseTransfers(parser), parser.parseAsset(f.asset)
	if parser.err != nil {
		return parser.err
	}
	return f.runPayer(command, func(ctx context.Context, p *payer) error {
		sender, err := client.GetAddress(p.signer)
		if err != nil {
			return err
		}
		var calls []client.Call
		for _, transfer := range transfers {
			amount := transfer.Value.String()
			if asset != client.NativeAsset {
				amount += " of asset " + asset.Hex()
			}
			fmt.Fprintf(p.output, "Paying %s from %s to %s\n", amount, sender, transfer.To)
			calls = append(calls, client.NewTransferCall(asset, transfer.To, transfer.Value, transfer.Memo))
		}
		// A plain transfer also works on a chain that has not activated the payment types.
		isP256 := p.signer.Public().(*ecdsa.PublicKey).Curve == elliptic.P256()
		hasEnvelopeFlag := f.sponsorKeyPath != "" || command.Flags().Changed("expires")
		if len(calls) > 1 || asset != client.NativeAsset || hasEnvelopeFlag || isP256 {
			return p.payCalls(ctx, calls...)
		}
		return p.payPlainTransfer(ctx, transfers[0])
	})
}

func (p *payer) payPlainTransfer(ctx context.Context, transfer client.Transfer) error {
	wallet, err := p.cluster.NewWallet(ctx, p.signer, client.WalletOptions{ChainID: p.chainID})
	if err != nil {
		return err
	}
	defer wallet.Close()
	startTime := time.Now()
	payment, err := wallet.Submit(ctx, transfer)
	if err != nil {
		return err
	}
	fmt.Fprintf(p.output, "transaction   %s\n", payment.Transaction.Hash())
	receipt, err := payment.Wait(ctx)
	if errors.Is(err, client.ErrOutcomeUnknown) {
		// Until the nonce is used, a copy can execute although the status is unknown, and another run gets the next nonce.
		raw, _ := payment.Transaction.MarshalBinary() // A signed transaction always encodes.
		return fmt.Errorf("%w; it may still execute, so do not run the command again; "+
			"repeat it with eth_sendRawTransactionSync(%#x)", err, raw)
	}
	if err != nil {
		return fmt.Errorf("%w; %s", err, safeToRepeatText)
	}
	return p.reportUntilFinal(ctx, receipt, startTime)
}

func writeProof(ctx context.Context, cluster *client.Client, hash common.Hash, path string) error {
	paymentProof, err := cluster.GetPaymentProof(ctx, hash)
	if err != nil {
		return err
	}
	encoded, err := json.MarshalIndent(paymentProof, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o644)
}
