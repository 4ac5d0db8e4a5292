// Command audit drives a Zanzibar cluster, records what it answers and checks the record. See test/audit/README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/test/audit/check"
	"github.com/zamora-pay/zanzibar/test/audit/drive"
	"github.com/zamora-pay/zanzibar/test/audit/record"
	"github.com/zamora-pay/zanzibar/test/audit/schedule"
)

const scheduleFile = "schedule.json"

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "audit", Short: "Audit a Zanzibar cluster under load and faults", SilenceUsage: true}
	directory := root.PersistentFlags().String("record", "audit-record", "the directory of the record")
	root.AddCommand(newPlanCommand(directory), newRunCommand(directory), newApplyCommand(directory), newGuardCommand(directory), newCheckCommand(directory),
		newCollectCommand(directory),
		&cobra.Command{
			Use: "corrupt DATA_DIRECTORY", Short: "Damage the oldest stored data of a test node, for the fault corrupt_disk", Args: cobra.ExactArgs(1),
			RunE: func(_ *cobra.Command, arguments []string) error { return schedule.CorruptData(arguments[0]) },
		})
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newPlanCommand(directory *string) *cobra.Command {
	command := &cobra.Command{Use: "plan", Short: "Write the plan and the fault schedule of a run", Args: cobra.NoArgs}
	var plan record.Plan
	flags := command.Flags()
	nodesPath := flags.String("nodes", "devnet/devnet.json", "the addresses of the nodes, in the shape of devnet.json")
	genesisPath := flags.String("genesis", "devnet/genesis.json", "the genesis file")
	flags.Uint64Var(&plan.Seed, "seed", 1, "the seed of the load and of the faults")
	flags.DurationVar(&plan.Duration, "duration", 15*time.Minute, "the duration of the load")
	flags.Float64Var(&plan.Rate, "rate", 3000, "payments per second, of all shards together")
	flags.IntVar(&plan.WalletCount, "wallets", 2_000_000, "the number of funded devnet wallets")
	flags.IntVar(&plan.ShardCount, "shards", 1, "the number of load processes")
	startDelay := flags.Duration("start-in", 30*time.Second, "the time until the load starts")
	meanGap := flags.Duration("fault-gap", 5*time.Second, "the mean time between random faults")
	kindNames := flags.StringSlice("faults", []string{"devnet"}, "the kinds of faults, or devnet, all or none")
	fixedPath := flags.String("fixed-faults", "", "a file in the shape of schedule.json, with faults around which the others are drawn")
	flags.Float64Var(&plan.IntentRate, "intent-rate", 0, "additional payments per second of all payment types")
	tokenKeyPath := flags.String("token-key", "", "the Ed25519 key that signs the tokens of a private chain")
	flags.StringVar(&plan.HistoryURL, "history-url", "", "the producers' object storage, which then has outages")
	flags.Uint32Var(&plan.RetentionBlocks, "retention", 0, "the producers' retention_blocks")
	command.RunE = func(command *cobra.Command, _ []string) error {
		kinds, kindsError := parseKinds(*kindNames)
		var nodesError, genesisError error
		plan.Cluster, nodesError = record.ReadJSON[record.Cluster](*nodesPath)
		plan.Genesis, genesisError = record.ReadJSON[record.Genesis](*genesisPath)
		if err := errors.Join(kindsError, nodesError, genesisError); err != nil {
			return err
		}
		if plan.Rate <= 0 || plan.Duration <= 0 || plan.ShardCount <= 0 || plan.WalletCount <= 0 || *meanGap <= 0 {
			return errors.New("--rate, --duration, --shards, --wallets and --fault-gap must be positive")
		}
		if len(plan.Cluster.ListNames(record.Producer)) != len(plan.Genesis.ProducerKeys) || len(plan.Cluster.ListNames(record.Broker)) != len(plan.Genesis.BrokerKeys) ||
			len(plan.Cluster.ListNames(record.Gateway)) == 0 || len(plan.Genesis.ProducerKeys) == 0 {
			return fmt.Errorf("%s must list a gateway, and every producer and broker of %s", *nodesPath, *genesisPath)
		}
		if err := planFeatures(command.Context(), &plan, *tokenKeyPath); err != nil {
			return err
		}
		faults, err := readFixedFaults(*fixedPath, plan)
		if err != nil {
			return err
		}
		if err := os.Mkdir(*directory, 0o755); err != nil {
			return err
		}
		if len(kinds) > 0 {
			faults = schedule.Generate(plan.Cluster, schedule.Options{Seed: plan.Seed, Duration: plan.Duration, MeanGap: *meanGap, Kinds: kinds, FixedFaults: faults})
		}
		plan.StartAt = record.Now() + int64(*startDelay)
		command.Printf("%d faults; the load starts at %s\n", len(faults), time.Unix(0, plan.StartAt).Format(time.RFC3339Nano))
		return errors.Join(record.WriteJSON(filepath.Join(*directory, record.PlanFile), plan), record.WriteJSON(filepath.Join(*directory, scheduleFile), faults))
	}
	return command
}

func planFeatures(ctx context.Context, plan *record.Plan, tokenKeyPath string) error {
	switch {
	case plan.RetentionBlocks > 0 && plan.HistoryURL == "":
		return errors.New("--retention needs --history-url, because the collection reads every block")
	case tokenKeyPath != "" && plan.IntentRate <= 0:
		return errors.New("--token-key needs --intent-rate, because the access probes read the intents")
	}
	if plan.HistoryURL != "" {
		plan.Cluster.Nodes = append(plan.Cluster.Nodes, record.Node{Name: record.Storage, Role: record.Storage})
	}
	if plan.IntentRate > 0 {
		plan.WalletCount -= drive.IntentWalletCount
		plan.IntentWallets = drive.ListIntentWallets(*plan)
	}
	if tokenKeyPath == "" {
		return nil
	}
	return drive.PlanAccess(ctx, plan, tokenKeyPath)
}

func readFixedFaults(path string, plan record.Plan) ([]schedule.Fault, error) {
	if path == "" {
		return []schedule.Fault{}, nil
	}
	faults, err := record.ReadJSON[[]schedule.Fault](path)
	for index := range faults {
		faults[index].ID = index + 1
	}
	return faults, errors.Join(err, schedule.Validate(plan.Cluster, faults, plan.Duration))
}

func parseKinds(names []string) ([]schedule.Kind, error) {
	groups := map[string][]schedule.Kind{"devnet": schedule.DevnetKinds, "all": schedule.AllKinds, "none": nil}
	for _, kind := range schedule.AllKinds {
		groups[string(kind)] = []schedule.Kind{kind}
	}
	var kinds []schedule.Kind
	for _, name := range names {
		group, isKnown := groups[name]
		if !isKnown {
			return nil, fmt.Errorf("--faults has %q, expected devnet, all, none or one of %v", name, schedule.AllKinds)
		}
		kinds = append(kinds, group...)
	}
	return kinds, nil
}

func newRunCommand(directory *string) *cobra.Command {
	var options drive.Options
	command := &cobra.Command{
		Use: "run", Short: "Send and record one shard of the load", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return drive.RunShard(command.Context(), *directory, options)
		},
	}
	command.Flags().IntVar(&options.Shard, "shard", 0, "the index of this shard; shard 0 also observes the nodes")
	command.Flags().IntVar(&options.ExtraReaderCount, "readers", 1, "additional sequence readers")
	command.Flags().IntVar(&options.HerdSize, "herd", 0, "readers that start 90 blocks behind, every 4 minutes")
	return command
}

func newApplyCommand(directory *string) *cobra.Command {
	command := &cobra.Command{Use: "apply", Short: "Apply the fault schedule and log the times", Args: cobra.NoArgs}
	devnetDirectory := command.Flags().String("devnet", "", "apply the faults to the devnet in this directory")
	executable := command.Flags().String("zanzibar", "zanzibar", "the program for --devnet")
	program := command.Flags().String("command", "", "apply the faults with this program")
	storageProgram := command.Flags().String("storage-command", "", "apply the faults of the storage with this program")
	command.MarkFlagsOneRequired("devnet", "command")
	command.MarkFlagsMutuallyExclusive("devnet", "command")
	command.RunE = func(command *cobra.Command, _ []string) error {
		faults, err := record.ReadJSON[[]schedule.Fault](filepath.Join(*directory, scheduleFile))
		if err != nil {
			return err
		}
		executor := schedule.NewCommandExecutor(*program)
		if *devnetDirectory != "" {
			auditExecutable, err := os.Executable()
			if err != nil {
				return err
			}
			executor = schedule.NewDevnetExecutor(*executable, auditExecutable, *devnetDirectory)
		}
		if *storageProgram != "" {
			executor = schedule.RouteStorageFaults(schedule.NewCommandExecutor(*storageProgram), executor)
		}
		return schedule.Apply(command.Context(), *directory, faults, executor)
	}
	return command
}

func newGuardCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use: "guard [NODE]", Short: "Validate the schedule, or fail unless NODE may lose its disk now", Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, nodes []string) error {
			plan, err := record.ReadJSON[record.Plan](filepath.Join(*directory, record.PlanFile))
			if err != nil {
				return err
			}
			if len(nodes) > 0 {
				fault := schedule.Fault{Kind: schedule.Wipe, Nodes: nodes, EndMilliseconds: 1}
				return errors.Join(schedule.Validate(plan.Cluster, []schedule.Fault{fault}, time.Hour), schedule.CheckLiveState(command.Context(), plan.Cluster, fault))
			}
			faults, err := record.ReadJSON[[]schedule.Fault](filepath.Join(*directory, scheduleFile))
			return errors.Join(err, schedule.Validate(plan.Cluster, faults, plan.Duration))
		},
	}
}

func newCollectCommand(directory *string) *cobra.Command {
	command := &cobra.Command{Use: "collect", Short: "Read the final chain and the outcomes, after all shards have ended", Args: cobra.NoArgs}
	shard := command.Flags().Int("shard", 0, "read only this shard's part of the blocks, which a later collect then skips")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("shard") {
			return drive.CollectShardBlocks(command.Context(), *directory, *shard)
		}
		return drive.CollectChain(command.Context(), *directory)
	}
	return command
}

func newCheckCommand(directory *string) *cobra.Command {
	command := &cobra.Command{Use: "check", Short: "Check the record against each promise", Args: cobra.NoArgs}
	clockError := command.Flags().Duration("clock-error", 0, "the greatest difference between the clocks that wrote the record")
	shouldCorrupt := command.Flags().Bool("corruptions", false, "also corrupt the record in memory, and require a report of each corruption")
	jobCount := command.Flags().Int("jobs", 1, "the number of corruptions to check at once, each with its own memory")
	command.RunE = func(command *cobra.Command, _ []string) error {
		input, err := check.ReadInput(*directory)
		if err != nil {
			return err
		}
		report, err := check.Run(input, *clockError)
		if err != nil {
			return err
		}
		fmt.Fprint(command.OutOrStdout(), report)
		var errs []error
		if failed := report.ListFailed(); len(failed) > 0 {
			errs = append(errs, fmt.Errorf("violated: %v", failed))
		}
		if !*shouldCorrupt {
			return errors.Join(errs...)
		}
		var group errgroup.Group
		group.SetLimit(max(1, *jobCount))
		for _, corruption := range check.ListCorruptions(report) {
			group.Go(func() error {
				err := corruption.RequireReport(input, report, *clockError)
				fmt.Fprintf(command.OutOrStdout(), "corruption %q reported by %s: %t\n",
					corruption.Description, corruption.Check, err == nil)
				return err
			})
		}
		return errors.Join(append(errs, group.Wait())...)
	}
	return command
}
