package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"runtime/debug"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/base/textfile"
	"github.com/zamora-pay/zanzibar/internal/tools/bench"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/report"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/scenario"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
)

const (
	defaultHistoryPath = "bench.history"
	// A run of largeRunPaymentCount payments holds gigabytes without pointers. They are cheap to
	// collect, so the heap grows by largeRunGCPercent between collections and does not double.
	largeRunPaymentCount = 5_000_000
	largeRunGCPercent    = 20
)

func init() { registerCommand(newBenchCommand) }

type benchFlags struct {
	workload bench.Workload
	outputs  reportOutputs

	directory                              string
	gatewayURLs, producerURLs, metricsURLs []string
	fundingKeyPath, startAt, historyPath   string
	tokenPath                              string
	scenarioName                           string
	outage                                 time.Duration
	hasDirectory                           bool
	measuresFloor, isRamp, isQuiet         bool
}

func newBenchCommand() *cobra.Command {
	var options benchFlags
	command := &cobra.Command{
		Use:   "bench",
		Short: "Send open-loop load, check every answer, and report latency",
		Long: "Bench sends signed payments on a fixed schedule through the public API. Latency runs from the\n" +
			"scheduled send, and a refusal is a miss. It records what its clients see, checks that record\n" +
			"against the five promises and the final chain, and exits with status 1 on any wrong answer.",
		Example: "  zanzibar bench --rate 3000 --duration 60s --html report.html\n" +
			"  zanzibar bench --scenario frozen-tail    # needs \"devnet up --faults\"\n" +
			"  zanzibar bench --gateway http://10.0.0.5:8545 --producer http://10.0.0.2:8545 --ramp",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.run(command) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&options.directory, "dir", devnet.DefaultDirectory, "directory of the running devnet")
	flags.StringSliceVar(&options.gatewayURLs, "gateway", nil, "URL of a gateway or of any Ethereum JSON-RPC endpoint, in place of a devnet (repeatable)")
	flags.StringSliceVar(&options.producerURLs, "producer", nil, "URL of a producer, to watch its blocks too (repeatable)")
	flags.StringSliceVar(&options.metricsURLs, "metrics", nil, "NAME=URL of a node's metrics, such as broker-0=http://host:9100/metrics (repeatable)")
	addTokenFlag(flags, &options.tokenPath)
	flags.StringVar(&options.scenarioName, "scenario", "", `fault scenario: a built-in name, a file, or "list"`)
	flags.DurationVar(&options.outage, "outage", 0, "length of the scenario's long outage (default: as in the scenario)")
	flags.BoolVar(&options.isRamp, "ramp", false, "repeat the run to find the highest rate with p99 within 100 ms, starting at --rate")
	flags.BoolVar(&options.measuresFloor, "floor", false, "first time a bare 3-of-5 fsynced write on the disk of --dir")
	flags.StringVar(&options.historyPath, "history", defaultHistoryPath, `file for the client history; "" records none`)
	options.outputs.registerFlags(flags)
	flags.BoolVar(&options.isQuiet, "quiet", false, "print no progress")
	options.workload.RegisterFlags(flags)
	flags.StringVar(
		&options.startAt, "start-at", "", "start of the load, in Unix seconds or RFC 3339, the same for all --shards",
	)
	flags.StringVar(
		&options.fundingKeyPath, "funding-key-file", "",
		"hex private key that first funds the senders, whose keys are then derived from it",
	)
	for _, pair := range [][2]string{{"scenario", "ramp"}, {"scenario", "gateway"}, {"scenario", "producer"}, {"scenario", "duration"}, {"ramp", "start-at"}} {
		command.MarkFlagsMutuallyExclusive(pair[:]...)
	}
	return command
}

func (f *benchFlags) run(command *cobra.Command) error {
	if f.scenarioName == "list" {
		return listScenarios(command.OutOrStdout())
	}
	f.hasDirectory = command.Flags().Changed("dir")
	options, err := f.buildOptions(command.ErrOrStderr())
	if err != nil {
		return err
	}
	var history *checker.History
	var summary *report.Report
	if f.scenarioName != "" {
		history, summary, err = f.runScenario(command, options)
	} else {
		history, summary, err = f.runLoad(command.Context(), options)
	}
	if history == nil {
		return err
	}
	err = errors.Join(err, f.outputs.writeReport(command.OutOrStdout(), summary))
	if f.historyPath != "" {
		err = errors.Join(err, checker.WriteFile(f.historyPath, history))
	}
	return errors.Join(err, summary.Judge())
}

func (f *benchFlags) buildOptions(stderr io.Writer) (bench.Options, error) {
	options := bench.Options{Log: stderr, OwnsProcess: true}
	if f.isQuiet {
		options.Log = io.Discard
	}
	if f.measuresFloor {
		options.FloorDirectory = f.directory
	}
	var err error
	if seconds, parseErr := strconv.ParseInt(f.startAt, 10, 64); parseErr == nil {
		options.StartAt = time.Unix(seconds, 0)
	} else if f.startAt != "" {
		if options.StartAt, err = time.Parse(time.RFC3339, f.startAt); err != nil {
			return options, fmt.Errorf("--start-at is %q, expected Unix seconds or an RFC 3339 time", f.startAt)
		}
	}
	if f.fundingKeyPath != "" {
		contents, err := textfile.Read(f.fundingKeyPath)
		if err != nil {
			return options, err
		}
		if options.FundingKey, err = crypto.HexToECDSA(strings.TrimPrefix(strings.TrimSpace(string(contents)), "0x")); err != nil {
			return options, fmt.Errorf("%s must hold a private key of 64 hexadecimal digits", f.fundingKeyPath)
		}
	}
	return options, nil
}

func (f *benchFlags) findCluster() (*bench.Cluster, error) {
	if len(f.gatewayURLs)+len(f.producerURLs) == 0 {
		return bench.LoadDevnet(f.directory)
	}
	cluster := new(bench.Cluster)
	var errs []error
	for _, url := range f.gatewayURLs {
		errs = append(errs, cluster.AddNode(checker.RoleGateway, url))
	}
	for _, url := range f.producerURLs {
		errs = append(errs, cluster.AddNode(checker.RoleProducer, url))
	}
	for _, assignment := range f.metricsURLs {
		name, url, hasName := strings.Cut(assignment, "=")
		if !hasName {
			return nil, fmt.Errorf("--metrics is %q, expected NAME=URL", assignment)
		}
		cluster.SetMetricsURL(name, url)
	}
	if len(f.gatewayURLs) == 0 {
		f.workload.SendTo = strings.ReplaceAll(f.workload.SendTo, "gateways", "producers")
		f.workload.ReadFrom = strings.ReplaceAll(f.workload.ReadFrom, "gateways", "producers")
	}
	return cluster, errors.Join(errs...)
}

// selectToken signs for the nodes of --gateway only if --dir is given too, so that no stranger gets an operator token.
func (f *benchFlags) selectToken(cluster *bench.Cluster) (err error) {
	cluster.Token, err = client.FindTokenSource(f.tokenPath)
	if err != nil || !f.hasDirectory || len(f.gatewayURLs)+len(f.producerURLs) == 0 {
		return err
	}
	if err := cluster.UseTokenKey(f.directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (f *benchFlags) runLoad(ctx context.Context, options bench.Options) (*checker.History, *report.Report, error) {
	cluster, err := f.findCluster()
	if err != nil {
		return nil, nil, err
	}
	if err := f.selectToken(cluster); err != nil {
		return nil, nil, err
	}
	if f.workload.Rate*f.workload.Duration.Seconds() >= largeRunPaymentCount {
		debug.SetGCPercent(largeRunGCPercent)
	}
	if f.isRamp {
		return f.runRamp(ctx, cluster, options)
	}
	history, err := bench.Run(ctx, cluster, f.workload, options)
	if err != nil {
		return nil, nil, err
	}
	return history, report.Build(history), nil
}

// runRamp returns the run at the highest passing rate, or else the last run. A failed check ends the ramp.
func (f *benchFlags) runRamp(ctx context.Context, cluster *bench.Cluster, options bench.Options) (*checker.History, *report.Report, error) {
	var keptHistory *checker.History
	var keptSummary *report.Report
	var trials []checker.Finding
	hasAnyPassed := false
	highestRate, err := bench.FindHighestRate(f.workload.Rate, func(rate float64) (bool, error) {
		workload := f.workload
		workload.Rate = math.Round(rate)
		history, err := bench.Run(ctx, cluster, workload, options)
		if err != nil || ctx.Err() != nil {
			return false, errors.Join(err, ctx.Err())
		}
		summary := report.Build(history)
		failure := summary.Judge()
		hasPassed := failure == nil && summary.Latency.P99 <= report.ToMilliseconds(report.LatencyTarget)
		trial := checker.Finding{
			Name: fmt.Sprintf("Ramp at %.0f/s", workload.Rate), Target: report.LatencyTarget.String(), IsMet: hasPassed,
			Measured: fmt.Sprintf("%.0f/s confirmed, p99 %s", summary.Goodput, summary.Latency.P99),
		}
		fmt.Fprintf(options.Log, "%s: %s\n", trial.Name, trial.Measured)
		trials = append(trials, trial)
		if hasPassed || !hasAnyPassed || failure != nil {
			keptHistory, keptSummary, hasAnyPassed = history, summary, hasAnyPassed || hasPassed
		}
		if failure != nil {
			return false, fmt.Errorf("the ramp ended at %.0f/s", workload.Rate)
		}
		return hasPassed, nil
	})
	if keptHistory != nil {
		keptHistory.Description = append(keptHistory.Description, fmt.Sprintf("ramp: the highest passing rate is %.0f/s", highestRate))
		keptHistory.Findings = trials
		keptSummary.Description, keptSummary.Findings = keptHistory.Description, trials
	}
	return keptHistory, keptSummary, err
}

func (f *benchFlags) runScenario(command *cobra.Command, options bench.Options) (*checker.History, *report.Report, error) {
	selected, err := scenario.Load(f.scenarioName)
	if err != nil {
		return nil, nil, err
	}
	if f.outage > 0 {
		selected.Outage.Duration = f.outage
	}
	if err := selected.ApplyWorkload(command.Flags()); err != nil {
		return nil, nil, err
	}
	return selected.Run(command.Context(), f.directory, f.workload, options)
}

func listScenarios(stdout io.Writer) error {
	scenarios, err := scenario.List()
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(stdout, 0, 0, 2, ' ', 0)
	for _, listed := range scenarios {
		outage := ""
		if listed.Outage.Duration > 0 {
			outage = fmt.Sprintf(" (--outage %s)", listed.Outage)
		}
		fmt.Fprintf(table, "%s\t%s%s\n", listed.Name, listed.Description, outage)
	}
	return table.Flush()
}
