package main

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/node/shell"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/changefile"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
	"github.com/zamora-pay/zanzibar/internal/tools/recovery"
)

func init() { registerCommand(newRecoverCommand) }

const lostFlagUsage = "the `nodes` whose original disks will never run again"

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Continue the chain after a majority of the producers has lost its disks",
		Long: "Continue the chain after a majority of the producers has lost its disks:\n\n" +
			"  1. collect   on every node, at once; restart no gateway before this\n" +
			"               and with --history on one producer, if there is a history_url\n" +
			"  2. fence     on every producer and broker, stopped\n" +
			"  3. plan      with all evidence files copied into one directory\n" +
			"  4. apply     on every producer and broker, stopped; then start them\n\n" +
			"Each step can be repeated, and deletes nothing. docs/operations.md has the procedure.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newCollectCommand(), newFenceCommand(), newPlanCommand(), newApplyCommand())
	return command
}

func openEvidence(command *cobra.Command, directory string) recovery.Evidence {
	handler := slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn})
	return recovery.Evidence{Directory: directory, Logger: slog.New(handler)}
}

// withNodeAndEvidence gives command the flag --config and the argument EVIDENCE.
func withNodeAndEvidence(
	command *cobra.Command, load func(string) (*config.Node, error), run func(*config.Node, recovery.Evidence) error,
) *cobra.Command {
	path := command.Flags().String("config", "", "the node's TOML `file` (required)")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		node, err := load(*path)
		if err != nil {
			return err
		}
		return run(node, openEvidence(command, arguments[0]))
	}
	return command
}

func printCollection(command *cobra.Command, collection *recovery.Collection, err error) error {
	if err == nil {
		fmt.Fprintln(command.OutOrStdout(), collection)
	}
	return err
}

func newCollectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "collect --config FILE EVIDENCE",
		Short: "Copy a node's newest entries and certificates into a directory",
		Long: "Add the newest entries, certificates and changes of a producer, a broker or a gateway to\n" +
			"the directory EVIDENCE. Run it on the node's machine. The node may run, and is not changed. A running\n" +
			"gateway also supplies its memory. Directories are merged by copying their files.",
	}
	backupPath := command.Flags().String("backup", "", "collect this backup `file` instead of the node")
	isHistory := command.Flags().Bool(
		"history",
		false,
		"collect the object storage of this producer instead of the node",
	)
	maxSnapshotBlock := command.Flags().Uint64(
		"max-snapshot-block", 0, "with --history, ignore the snapshots after this `block`, if the plan asks for that")
	command.MarkFlagsMutuallyExclusive("backup", "history")
	return withNodeAndEvidence(command, config.LoadWithoutKeys,
		func(node *config.Node, evidence recovery.Evidence) error {
			if command.Flags().Changed("max-snapshot-block") {
				if !*isHistory {
					return errors.New("--max-snapshot-block requires --history")
				}
				collection, err := evidence.CollectHistoryFromSnapshot(command.Context(), node, *maxSnapshotBlock)
				return printCollection(command, collection, err)
			}
			if *isHistory {
				collection, err := evidence.CollectHistory(command.Context(), node)
				return printCollection(command, collection, err)
			}
			if *backupPath != "" {
				collection, err := evidence.CollectBackup(command.Context(), node.Genesis, *backupPath)
				return printCollection(command, collection, err)
			}
			collection, err := evidence.CollectNode(command.Context(), node)
			return printCollection(command, collection, err)
		})
}

func newFenceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fence --config FILE --lost NODE,... EVIDENCE",
		Short: "End the old generation on a stopped producer or broker, and collect it",
		Long: "Collect a stopped producer or broker into the directory EVIDENCE. A broker first stores a fence:\n" +
			"from then on it acknowledges nothing until a plan has been applied to the producers.",
	}
	lostNames := command.Flags().StringSlice("lost", nil, lostFlagUsage+" (required)")
	cobra.CheckErr(command.MarkFlagRequired("lost"))
	return withNodeAndEvidence(command, config.LoadWithoutKeys,
		func(node *config.Node, evidence recovery.Evidence) error {
			lost, err := recovery.ParseNodes(*lostNames)
			if err != nil {
				return err
			}
			collection, err := evidence.Fence(command.Context(), node, lost, shell.ReadUnixTime())
			return printCollection(command, collection, err)
		})
}

// planFlags are the operator's inputs of a plan.
type planFlags struct {
	changesPath     string
	statement       recovery.Statement
	acceptLossAfter uint64
}

func addPlanFlags(command *cobra.Command) *planFlags {
	p, flags := new(planFlags), command.Flags()
	flags.StringVar(&p.changesPath, "changes", "", "the published `file` of configuration changes, or one with []")
	flags.StringSliceVar(&p.statement.Lost, "lost", nil, lostFlagUsage)
	flags.StringSliceVar(&p.statement.Trusted, "trust", nil, "the `gateways` whose entries count without a certificate")
	flags.Uint64Var(&p.acceptLossAfter, "accept-loss-after", 0, "give up what the evidence names after this `block`")
	return p
}

// writePlan plans for the cluster in clusterDirectory, and prints the result.
func (p *planFlags) writePlan(command *cobra.Command, clusterDirectory string, evidence recovery.Evidence) error {
	genesis, err := config.ReadGenesis(filepath.Join(clusterDirectory, provision.GenesisName))
	if err != nil {
		return err
	}
	statement := p.statement
	if statement.Gateways, err = provision.ListBundles(clusterDirectory, wire.RoleGateway); err != nil {
		return err
	}
	if statement.HasStorage, err = provision.HasHistoryURL(clusterDirectory); err != nil {
		return err
	}
	if p.changesPath != "" {
		if statement.Changes, err = changefile.Read(p.changesPath); err != nil {
			return err
		}
	}
	if command.Flags().Changed("accept-loss-after") {
		statement.AcceptLossAfter = &p.acceptLossAfter
	}
	report, err := evidence.WritePlan(genesis, statement)
	if err == nil {
		fmt.Fprint(command.OutOrStdout(), report)
	}
	return err
}

func newPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "plan --changes FILE --lost NODE,... EVIDENCE",
		Short: "Select the chain that continues, and print its guarantee",
		Long: "Verify and execute the merged evidence of all nodes, select the chain that continues, and write\n" +
			"EVIDENCE/" + recovery.PlanName + ". It changes no node.\n\n" +
			"It refuses if a node is neither collected nor lost, if a majority of the producers has its disks,\n" +
			"if the object storage or a file could not be read, or if the evidence names something that the\n" +
			"chain would lack.",
		Args: cobra.ExactArgs(1),
	}
	directory := command.Flags().String("dir", "cluster", "the `directory` that \"zanzibar init\" wrote")
	flags := addPlanFlags(command)
	cobra.CheckErr(command.MarkFlagRequired("changes"))
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if flags.changesPath == "" {
			return errors.New("--changes is empty, expected the published file of configuration changes")
		}
		return flags.writePlan(command, *directory, openEvidence(command, arguments[0]))
	}
	return command
}

func newApplyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply --config FILE EVIDENCE",
		Short: "Write the planned chain to a stopped producer or broker",
		Long: "Write the plan in the directory EVIDENCE to a stopped producer or broker, whose disk may be empty.\n" +
			"A producer needs the whole directory, and a broker only " + recovery.PlanName + ".\n" +
			"Start the producers once all have the plan.\n" +
			"A producer's earlier entries stay in its data directory, in entries.before-*.",
	}
	return withNodeAndEvidence(command, config.Load, func(node *config.Node, evidence recovery.Evidence) error {
		report, err := evidence.Apply(command.Context(), node, shell.ReadUnixTime())
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "%s is ready to start in generation %d.\n", node.ID, report.Generation)
		}
		return err
	})
}
