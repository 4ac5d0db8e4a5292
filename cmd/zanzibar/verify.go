package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/spf13/cobra"
	"github.com/tidwall/gjson"
	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/audit"
	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/config"
	"github.com/zamora-pay/zanzibar/internal/proof"
	"github.com/zamora-pay/zanzibar/internal/provision"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

func init() { registerCommand(newVerifyCommand) }

// accountsFileName is the file of opening balances in a producer's bundle.
const accountsFileName = "accounts.snapshot"

type verifyFlags struct {
	target                    clusterTarget
	genesisPath, accountsPath string
	lastBlock                 uint64
	needsOutcome              bool
	timeout                   time.Duration
}

func newVerifyCommand() *cobra.Command {
	var flags verifyFlags
	command := &cobra.Command{
		Use:   "verify [FILE | HASH]",
		Short: "Check a preconfirmation, or audit the whole chain",
		Long: "With a FILE (- for standard input), check the preconfirmation in it offline, against the genesis alone.\n" +
			"With a transaction HASH, fetch its preconfirmation, check it, and ask whether it was honored or voided.\n" +
			"With no argument, replay the chain from the genesis and check its links, the signatures of producers\n" +
			"and senders, all roots, and the conservation of money.\n\n" +
			"The exit status is 1 if a check fails.",
		Example: "  zanzibar verify proof.json --genesis genesis.json\n" +
			"  zanzibar verify proof.json --outcome\n" +
			"  zanzibar verify --url http://gateway.example:8545 --genesis genesis.json --accounts accounts.snapshot",
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			genesis, err := config.ReadGenesis(cmp.Or(flags.genesisPath, filepath.Join(flags.target.directory, provision.GenesisName)))
			if err != nil {
				return fmt.Errorf("%w (give --genesis or --dir)", err)
			}
			if len(arguments) == 0 {
				return flags.auditChain(command, genesis)
			}
			return flags.verifyPreconfirmation(command, genesis, arguments[0])
		},
	}
	flags.target.addFlags(command)
	command.Flags().StringVar(&flags.genesisPath, "genesis", "", "genesis `file` (default: the one in --dir)")
	command.Flags().BoolVar(&flags.needsOutcome, "outcome", false, "also ask a node whether the preconfirmation in FILE was honored or voided")
	command.Flags().StringVar(&flags.accountsPath, "accounts", "", "`file` of opening balances, for an audit (default: that of producer-0 in --dir)")
	command.Flags().Uint64Var(&flags.lastBlock, "to-block", 0, "`number` of the last block to audit (default: the newest final block)")
	command.Flags().DurationVar(&flags.timeout, "timeout", 30*time.Second, "time limit of each question to the cluster")
	return command
}

func (f *verifyFlags) verifyPreconfirmation(command *cobra.Command, genesis *chain.Genesis, argument string) (err error) {
	ctx, cancel := context.WithTimeout(command.Context(), f.timeout)
	defer cancel()
	var hash common.Hash
	isHash := hash.UnmarshalText([]byte(argument)) == nil
	var cluster *client.Client
	if isHash || f.needsOutcome {
		if cluster, err = f.target.newClient(client.Options{}); err != nil {
			return err
		}
		defer cluster.Close()
	}
	var preconfirmation *proof.Preconfirmation
	if !isHash {
		preconfirmation, err = readPreconfirmation(argument, command.InOrStdin())
	} else if preconfirmation, err = cluster.GetPreconfirmation(ctx, hash); err == nil && preconfirmation.TransactionHash != hash {
		err = fmt.Errorf("the node sent the preconfirmation of %s", preconfirmation.TransactionHash)
	}
	if err != nil {
		return err
	}
	if err := proof.Verify(genesis, preconfirmation); err != nil {
		return err
	}
	output := command.OutOrStdout()
	fmt.Fprintf(output, "valid: %s is promised block %d, index %d\nsigned by: %s", preconfirmation.TransactionHash,
		preconfirmation.BlockNumber, preconfirmation.TransactionIndex, wire.Producer(chain.GetEpochOwner(uint64(preconfirmation.Promise.Epoch))))
	for _, ack := range preconfirmation.BrokerAcks {
		fmt.Fprintf(output, ", %s", wire.Broker(uint8(ack.Broker)))
	}
	fmt.Fprintln(output)
	if cluster == nil {
		return nil
	}
	outcome, err := cluster.GetOutcome(ctx, preconfirmation)
	if err != nil {
		return err
	}
	if fmt.Fprintf(output, "outcome: %s\n", outcome); outcome == client.OutcomeBroken {
		return errors.New("the final block neither honors nor voids the preconfirmation")
	}
	return nil
}

// readPreconfirmation also accepts the whole response of zanzibar_getPreconfirmation.
func readPreconfirmation(path string, standardInput io.Reader) (*proof.Preconfirmation, error) {
	readContents := func() ([]byte, error) { return os.ReadFile(path) }
	if path == "-" {
		readContents = func() ([]byte, error) { return io.ReadAll(standardInput) }
	}
	contents, err := readContents()
	if err != nil {
		return nil, err
	}
	// A document with fields of its own beside the result could show another claim than the one that is checked.
	if document := gjson.ParseBytes(contents); document.Get("result").IsObject() && !document.Get("transactionHash").Exists() {
		contents = []byte(document.Get("result").Raw)
	}
	return proof.Parse(contents)
}

func (f *verifyFlags) auditChain(command *cobra.Command, genesis *chain.Genesis) error {
	cluster, err := f.target.newClient(client.Options{AttemptTimeout: f.timeout / 3})
	if err != nil {
		return err
	}
	defer cluster.Close()
	call := func(ctx context.Context, result any, method string, params ...any) error {
		ctx, cancel := context.WithTimeout(ctx, f.timeout)
		defer cancel()
		return cluster.Call(ctx, result, method, params...)
	}
	accounts, err := audit.ReadAccounts(cmp.Or(f.accountsPath,
		filepath.Join(provision.GetBundlePath(f.target.directory, wire.Producer(0)), accountsFileName)), genesis)
	if err != nil {
		return fmt.Errorf("%w (give --accounts or --dir)", err)
	}
	defer accounts.Close()
	auditor, err := audit.NewAuditor(genesis, accounts)
	if err != nil {
		return err
	}
	if !command.Flags().Changed("to-block") {
		var node struct{ FinalHeight hexutil.Uint64 }
		if err := call(command.Context(), &node, "zanzibar_getStatus"); err != nil {
			return err
		}
		f.lastBlock = uint64(node.FinalHeight)
	}
	fetch := func(ctx context.Context, number uint64) ([]byte, error) {
		var encoded *hexutil.Bytes
		if err := call(ctx, &encoded, "zanzibar_getRawBlock", hexutil.Uint64(number)); err != nil {
			return nil, err
		} else if encoded == nil {
			return nil, errors.New("it is not final yet")
		}
		return *encoded, nil
	}
	everyTwoSeconds := rate.Sometimes{Interval: 2 * time.Second}
	if err := auditor.Run(command.Context(), fetch, f.lastBlock, func(report audit.Report) {
		everyTwoSeconds.Do(func() { fmt.Fprintf(command.ErrOrStderr(), "checked block %d of %d\n", report.Height, f.lastBlock) })
	}); err != nil {
		return err
	}
	report := auditor.GetReport()
	fmt.Fprintf(command.OutOrStdout(), "valid: blocks 0 to %d, with %d payments and %d void marks\nlast block: %s\n"+
		"money: %d accounts hold the total supply of %s\n",
		report.Height, report.PaymentCount, report.VoidMarkCount, report.BlockHash, report.AccountCount, genesis.TotalSupply.Dec())
	return nil
}
