package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"
	"github.com/spf13/cobra"
	"github.com/tidwall/gjson"
	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/base/strictjson"
	"github.com/zamora-pay/zanzibar/internal/base/textfile"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/tools/audit"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

func init() { registerCommand(newVerifyCommand) }

// accountsFileName is the file of opening balances in a producer's bundle.
const accountsFileName = "accounts.snapshot"

type verifyFlags struct {
	target                    clusterTarget
	genesisPath, accountsPath string
	changesPath, historyURL   string
	lastBlock                 uint64
	needsOutcome              bool
	timeout                   time.Duration
}

func newVerifyCommand() *cobra.Command {
	var flags verifyFlags
	command := &cobra.Command{
		Use:   "verify [FILE | HASH]",
		Short: "Check the proof of a payment, or audit the whole chain",
		Long: "With a FILE (- for standard input), check the preconfirmation or finality proof in it offline, against\n" +
			"the genesis and, if it lies beside that, the list of key changes in changes.json.\n" +
			"With a transaction HASH, fetch its proof, check it, and ask whether it was honored or voided.\n" +
			"With no argument, replay the chain from the genesis and check its links, the signatures of producers\n" +
			"and senders, all roots, and the conservation of money. --history-url does so without a node.\n\n" +
			"The exit status is 1 if a check fails.",
		Example: "  zanzibar verify proof.json --genesis genesis.json\n" +
			"  zanzibar verify proof.json --outcome\n" +
			"  zanzibar verify --url http://gateway.example:8545 --genesis genesis.json --accounts accounts.snapshot",
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			genesis, err := flags.target.readGenesis(flags.genesisPath)
			if err != nil {
				return err
			}
			switch {
			case flags.historyURL != "" && len(arguments) > 0:
				return errors.New("--history-url audits the whole chain, and takes no FILE or HASH")
			case flags.historyURL != "":
				return flags.auditHistory(command, genesis)
			case len(arguments) == 0:
				return flags.auditChain(command, genesis)
			}
			return flags.verifyProof(command, arguments[0])
		},
	}
	flags.target.addFlags(command)
	command.Flags().StringVar(&flags.genesisPath, "genesis", "", "genesis `file` (default: the one in --dir)")
	command.Flags().StringVar(
		&flags.changesPath, "changes", "",
		"`file` from \"zanzibar change list --json\", in addition to changes.json beside the genesis",
	)
	command.Flags().BoolVar(
		&flags.needsOutcome, "outcome", false, "also ask a node whether the position in FILE was honored or voided",
	)
	command.Flags().StringVar(
		&flags.accountsPath, "accounts", "",
		"`file` of opening balances, for an audit (default: that of producer-0 in --dir)",
	)
	command.Flags().StringVar(&flags.historyURL, "history-url", "", "audit the chain in the object storage at `URL`")
	command.Flags().Uint64Var(
		&flags.lastBlock, "to-block", 0, "`number` of the last block to audit (default: the newest final block)",
	)
	command.Flags().DurationVar(&flags.timeout, "timeout", 30*time.Second, "time limit of each question to the cluster")
	return command
}

func (f *verifyFlags) verifyProof(command *cobra.Command, argument string) (err error) {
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
	var paymentProof *proof.PaymentProof
	if !isHash {
		paymentProof, err = readProof(argument, command.InOrStdin())
	} else if paymentProof, err = cluster.GetPaymentProof(ctx, hash); err == nil && paymentProof.GetClaim().TransactionHash != hash {
		err = fmt.Errorf("the node sent the proof of %s", paymentProof.GetClaim().TransactionHash)
	}
	if err != nil {
		return err
	}
	verifier, sources, err := f.loadVerifier(ctx, cluster, uint64(paymentProof.GetClaim().BlockNumber), command.ErrOrStderr())
	if err != nil {
		return err
	}
	if err := verifier.VerifyPaymentProof(paymentProof, paymentProof.GetClaim().TransactionHash); err != nil {
		return err
	}
	if cluster != nil && verifier.NeedsTransaction(paymentProof) {
		if err := cluster.CompleteProof(ctx, verifier, paymentProof); err != nil {
			fmt.Fprintf(command.ErrOrStderr(), "warning: the memo cannot be proven: %v\n", err)
		}
	}
	output, claim := command.OutOrStdout(), paymentProof.GetClaim()
	printValidProof(output, paymentProof, verifier.NeedsTransaction(paymentProof))
	printAssumedKeys(output, verifier, sources)
	if cluster == nil {
		return nil
	}
	outcome, err := cluster.GetOutcome(ctx, &client.Preconfirmation{
		TransactionHash: claim.TransactionHash, BlockNumber: claim.BlockNumber, TransactionIndex: claim.TransactionIndex,
		Transfers: paymentProof.GetTransfers(),
	})
	if err == nil && paymentProof.Finality != nil && outcome != client.OutcomeHonored {
		outcome, err = f.getFinalOutcome(ctx, cluster, claim)
	}
	if err != nil {
		return err
	}
	switch fmt.Fprintf(output, "outcome: %s\n", outcome); {
	case outcome != client.OutcomeBroken:
		return nil
	case paymentProof.Finality != nil:
		return fmt.Errorf("%w: the chain lacks the proven payment in block %d", client.ErrChainReplaced, claim.BlockNumber)
	}
	return errors.New("the final block neither honors nor voids the proven position")
}

// getFinalOutcome serves a claim that was final, so it can be neither pending nor void. A new final block tells a node that lags from a restored chain.
func (f *verifyFlags) getFinalOutcome(ctx context.Context, cluster *client.Client, claim proof.Claim) (client.Outcome, error) {
	view, err := waitForFinalView(ctx, cluster, f.timeout)
	if err != nil {
		return "", err
	}
	var receipt *struct{ BlockNumber, TransactionIndex hexutil.Uint64 }
	if err := view.Call(ctx, &receipt, "eth_getTransactionReceipt", claim.TransactionHash); err != nil {
		return "", err
	}
	if receipt != nil && receipt.BlockNumber == claim.BlockNumber && receipt.TransactionIndex == claim.TransactionIndex {
		return client.OutcomeHonored, nil
	}
	return client.OutcomeBroken, nil
}

// printValidProof prints what a verified proof states, and who signed it.
func printValidProof(output io.Writer, paymentProof *proof.PaymentProof, isMemoUnproven bool) {
	claim, predicate := paymentProof.GetClaim(), "is promised"
	var signers []string
	if finality := paymentProof.Finality; finality != nil {
		predicate = "is final in"
		for _, signature := range finality.Signatures {
			signers = append(signers, wire.Producer(uint8(signature.Producer)).String())
		}
	} else {
		// A proof that names no producer is of a chain with three.
		producer := membership.MustNew(3).GetEpochOwner(uint64(paymentProof.Preconfirmation.Promise.Epoch))
		if named := paymentProof.Preconfirmation.Producer; named.IsSet {
			producer = uint8(named.Index)
		}
		signers = append(signers, wire.Producer(producer).String())
		for _, ack := range paymentProof.Preconfirmation.BrokerAcks {
			signers = append(signers, wire.Broker(uint8(ack.Broker)).String())
		}
	}
	fmt.Fprintf(output, "valid: %s %s block %d, index %d\nsigned by: %s\n",
		claim.TransactionHash, predicate, claim.BlockNumber, claim.TransactionIndex, strings.Join(signers, ", "))
	if transfers := paymentProof.GetTransfers(); transfers != nil {
		for _, transfer := range transfers.Disclosed {
			fmt.Fprintf(output, "transfer %d of %d: %s of asset %s from %s to %s, %s\n", transfer.Index+1,
				transfers.Count, (*uint256.Int)(transfer.Value).Dec(), transfer.Asset, transfer.From, transfer.To,
				describeMemo(transfer.Memo, isMemoUnproven))
		}
	}
	if isMemoUnproven {
		fmt.Fprintf(output, "A block of protocol version 2 may record other bytes as the memo. To prove it, run this, "+
			"on a private chain with the payer's or an operator's token: zanzibar verify %s\n", claim.TransactionHash)
	}
}

// describeMemo omits unproven bytes that are no text, because those are usually a part of the payment's signature.
func describeMemo(memo []byte, isUnproven bool) string {
	text := bytes.TrimRight(memo, "\x00")
	switch {
	case !isUnproven:
		return fmt.Sprintf("memo %q", memo)
	case utf8.Valid(text) && !bytes.ContainsFunc(text, unicode.IsControl):
		return fmt.Sprintf("unproven memo %q", memo)
	default:
		return "with an unproven memo"
	}
}

// readProof also accepts the whole response of zanzibar_getPaymentProof or zanzibar_getPreconfirmation.
func readProof(path string, standardInput io.Reader) (*proof.PaymentProof, error) {
	readContents := func() ([]byte, error) { return os.ReadFile(path) }
	if path == "-" {
		readContents = func() ([]byte, error) { return io.ReadAll(standardInput) }
	}
	contents, err := readContents()
	if err == nil {
		contents, err = textfile.ConvertToUTF8(contents)
	}
	if err != nil {
		return nil, err
	}
	if gjson.GetBytes(contents, "result").Exists() {
		// Any other member could show another claim than the one that is checked.
		var response struct {
			Version string          `json:"jsonrpc"`
			ID      any             `json:"id"`
			Result  json.RawMessage `json:"result"`
		}
		if err := strictjson.Unmarshal(contents, &response); err != nil {
			return nil, fmt.Errorf("%w: %w", proof.ErrInvalid, err)
		}
		contents = response.Result
	}
	return proof.ParsePaymentProof(contents)
}

func (f *verifyFlags) auditChain(command *cobra.Command, genesis *chain.Genesis) error {
	cluster, err := f.target.newClient(client.Options{AttemptTimeout: f.timeout / 3})
	if err != nil {
		return err
	}
	defer cluster.Close()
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
	call := cluster.Call
	var view *client.FinalView
	if !command.Flags().Changed("to-block") {
		if view, err = waitForFinalView(command.Context(), cluster, f.timeout); err != nil {
			return fmt.Errorf("%w (give --to-block to audit a chain that is not advancing)", err)
		}
		call, f.lastBlock = view.Call, view.BlockNumber()
	}
	fetch := func(ctx context.Context, number uint64) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, f.timeout)
		defer cancel()
		var encoded *hexutil.Bytes
		if err := call(ctx, &encoded, "zanzibar_getRawBlock", hexutil.Uint64(number)); err != nil {
			return nil, err
		} else if encoded == nil {
			return nil, errors.New("it is not final yet")
		}
		return *encoded, nil
	}
	if err := f.runAudit(command, auditor, fetch); err != nil {
		return err
	}
	report := auditor.GetReport()
	if view != nil && report.BlockHash != view.BlockHash().Hex() {
		return fmt.Errorf("the audited block %d has hash %s, but the final block has %s", report.Height, report.BlockHash, view.BlockHash())
	}
	printAuditReport(command.OutOrStdout(), report, genesis)
	return nil
}

func (f *verifyFlags) runAudit(command *cobra.Command, auditor *audit.Auditor, fetch audit.Source) error {
	return auditor.Run(command.Context(), fetch, f.lastBlock, f.newProgressPrinter(command))
}

func (f *verifyFlags) newProgressPrinter(command *cobra.Command) func(audit.Report) {
	everyTwoSeconds := rate.Sometimes{Interval: 2 * time.Second}
	return func(report audit.Report) {
		everyTwoSeconds.Do(func() {
			fmt.Fprintf(command.ErrOrStderr(), "checked block %d of %d\n", report.Height, f.lastBlock)
		})
	}
}

func printAuditReport(output io.Writer, report audit.Report, genesis *chain.Genesis) {
	fmt.Fprintf(output, "valid: blocks 0 to %d, with %d payments and %d void marks\nlast block: %s\n"+
		"money: %d accounts hold the total supply of %s\n", report.Height, report.PaymentCount, report.VoidMarkCount,
		report.BlockHash, report.AccountCount, genesis.TotalSupply.Dec())
}
