package main

import (
	"context"
	"crypto/ecdsa"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/big"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/base/keyfile"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
)

func init() { registerCommand(newSendCommand) }

type sendFlags struct {
	target                                    clusterTarget
	chainID                                   uint64
	senderIndex                               uint64
	keyPath, receiver, value, memo, proofPath string
	timeout                                   time.Duration
}

func newSendCommand() *cobra.Command {
	var flags sendFlags
	command := &cobra.Command{
		Use:   "send",
		Short: "Make a payment, and wait until it is preconfirmed and then final",
		Long: "Sign and send one payment, and wait until it is preconfirmed and then final. With no flags, wallet 0\n" +
			"of the devnet in ./devnet pays 1 unit to wallet 1.",
		Example: "  zanzibar send --from 3 --to 4 --value 1000 --proof proof.json\n" +
			"  zanzibar send --url http://gateway.example:8545 --chain-id 1800000001 --key-file payer.key --to 0x... --value 1000",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if flags.keyPath != "" && (!common.IsHexAddress(flags.receiver) || !command.Flags().Changed("value")) {
				return errors.New("--key-file needs --value, and an address in --to: the keys of devnet wallets are public")
			}
			ctx, cancel := context.WithTimeoutCause(command.Context(), flags.timeout, fmt.Errorf("--timeout of %s expired", flags.timeout))
			defer cancel()
			return flags.send(ctx, command.OutOrStdout())
		},
	}
	flags.target.addFlags(command)
	command.Flags().Uint64Var(&flags.senderIndex, "from", 0, "`index` of the devnet wallet that pays")
	command.Flags().StringVar(&flags.keyPath, "key-file", "", "`file` with the payer's private key in hex, readable at most by its owner and group")
	command.Flags().StringVar(&flags.receiver, "to", "1", "receiver: an `address`, or the index of a devnet wallet")
	command.Flags().StringVar(&flags.value, "value", "1", "`amount` in the smallest unit, as a decimal integer")
	command.Flags().StringVar(&flags.memo, "memo", "", "`text` to attach to the payment")
	command.Flags().StringVar(&flags.proofPath, "proof", "", "`file` to write the payment's proof to, for \"zanzibar verify\"")
	command.Flags().Uint64Var(&flags.chainID, "chain-id", 0,
		"`ID` of the chain that --key-file signs for (default: that of the genesis in --dir)")
	command.Flags().DurationVar(&flags.timeout, "timeout", 35*time.Second, "time limit of the whole command")
	command.MarkFlagsMutuallyExclusive("from", "key-file")
	return command
}

func (f *sendFlags) loadKey() (*ecdsa.PrivateKey, error) {
	if f.keyPath == "" {
		return allocation.DeriveDevnetKey(f.senderIndex), nil
	}
	contents, err := keyfile.Read(f.keyPath)
	if err != nil {
		return nil, err
	}
	key, err := crypto.HexToECDSA(strings.TrimPrefix(strings.TrimSpace(string(contents)), "0x"))
	if err != nil {
		return nil, fmt.Errorf("--key-file %s does not hold a private key of 64 hex digits", f.keyPath)
	}
	return key, nil
}

// findChainID returns the chain to sign for, or 0 for the devnet's. It takes a node's word only for a public key.
func (f *sendFlags) findChainID(ctx context.Context, cluster *client.Client) (uint64, error) {
	if f.chainID != 0 {
		return f.chainID, nil
	}
	if f.keyPath == "" {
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

func (f *sendFlags) parseTransfer() (transfer client.Transfer, err error) {
	value, isInteger := new(big.Int).SetString(f.value, 10)
	if !isInteger || value.Sign() < 0 {
		return transfer, fmt.Errorf("--value is %q, expected a decimal integer that is not negative", f.value)
	}
	transfer = client.Transfer{Value: value, Memo: []byte(f.memo)}
	if index, err := strconv.ParseUint(f.receiver, 10, 64); err == nil && !common.IsHexAddress(f.receiver) {
		transfer.To = allocation.DeriveDevnetAddress(index)
		return transfer, nil
	}
	if transfer.To, err = chain.ParseAddress(f.receiver); err == nil {
		err = chain.ValidateReceiver(transfer.To)
	}
	if err != nil {
		return transfer, fmt.Errorf("--to takes an address or a wallet index: %w", err)
	}
	return transfer, nil
}

func (f *sendFlags) send(ctx context.Context, output io.Writer) error {
	transfer, err := f.parseTransfer()
	if err != nil {
		return err
	}
	key, err := f.loadKey()
	if err != nil {
		return err
	}
	cluster, err := f.target.newClient(client.Options{})
	if err != nil {
		return err
	}
	defer cluster.Close()
	chainID, err := f.findChainID(ctx, cluster)
	if err != nil {
		return err
	}
	wallet, err := cluster.NewWallet(ctx, key, client.WalletOptions{ChainID: chainID})
	if errors.Is(err, client.ErrOtherChain) {
		return fmt.Errorf("%w, with --chain-id", err)
	} else if err != nil {
		return err
	}
	defer wallet.Close()

	startTime := time.Now()
	payment, err := wallet.Submit(ctx, transfer)
	if err != nil {
		return err
	}
	hash := payment.Transaction.Hash()
	fmt.Fprintf(output, "Paying %s from %s to %s\ntransaction   %s\n", transfer.Value, wallet.Address(), transfer.To, hash)
	printStage := func(status client.Status, position client.Position) {
		fmt.Fprintf(output, "%-13s block %d, index %d, after %.1f ms\n",
			status, position.BlockNumber, position.TransactionIndex, time.Since(startTime).Seconds()*1000)
	}
	receipt, err := payment.Wait(ctx)
	if err != nil {
		return err
	}
	printStage(receipt.Confirmation, receipt.Position)
	if f.proofPath != "" {
		// The payment is made, so a missing proof must not look like a failure that invites a second one.
		if err := writeProof(ctx, cluster, hash, f.proofPath); err != nil {
			fmt.Fprintf(output, "proof         not written: %v\n", err)
		} else {
			fmt.Fprintf(output, "proof         %s\n", f.proofPath)
		}
	}
	if receipt.Confirmation == client.StatusFinal {
		return nil
	}
	final, err := cluster.WaitForFinal(ctx, hash)
	if err != nil {
		return err
	}
	if final.Position != receipt.Position {
		printStage(client.StatusVoid, receipt.Position)
	}
	printStage(final.Status, final.Position)
	return nil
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
