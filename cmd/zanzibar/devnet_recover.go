package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/node/shell"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
	"github.com/zamora-pay/zanzibar/internal/tools/recovery"
)

func newDevnetRecoverCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:   "recover --lost NODE,...",
		Short: "Run all steps of \"zanzibar recover\" on a running devnet",
		Long: "Collect all nodes, stop and fence the producers and the brokers, plan, apply, and start them again.\n" +
			"Each run has a new evidence directory in the devnet's.\n" +
			"To use a backup, restore it on a wiped producer first.",
		Example: "  zanzibar devnet fault wipe producer-0,producer-1\n" +
			"  zanzibar devnet recover --lost producer-0,producer-1",
		Args: cobra.NoArgs,
	}
	flags := addPlanFlags(command)
	cobra.CheckErr(command.MarkFlagRequired("lost"))
	usesHistory := command.Flags().Bool("history", true, "collect the object storage, if the devnet has one")
	command.RunE = func(*cobra.Command, []string) error { return recoverDevnet(command, *directory, flags, *usesHistory) }
	return command
}

func recoverDevnet(command *cobra.Command, directory string, flags *planFlags, usesHistory bool) error {
	ctx := command.Context()
	manifest, err := devnet.ReadManifest(directory)
	if err != nil {
		return err
	}
	lost, err := recovery.ParseNodes(flags.statement.Lost)
	if err != nil {
		return err
	}
	evidenceDirectory, err := os.MkdirTemp(directory, "evidence-")
	if err != nil {
		return err
	}
	evidence := openEvidence(command, evidenceDirectory)
	var fenced []*config.Node
	for _, listed := range manifest.Nodes {
		node, err := config.Load(listed.ConfigFile)
		if err != nil {
			return err
		}
		if node.ID.Role.HasSigningKey() {
			fenced = append(fenced, node)
		}
		if node.ID.Role != wire.RoleVerifier && !slices.Contains(lost, node.ID) {
			if _, err := evidence.CollectNode(ctx, node); err != nil {
				return err
			}
		}
	}
	if err := recovery.CheckLost(fenced[0].Genesis, lost); err != nil {
		return err
	}
	index := slices.IndexFunc(fenced, func(node *config.Node) bool { return node.HistoryURL != "" })
	if index >= 0 && usesHistory {
		if _, err := evidence.CollectHistory(ctx, fenced[index]); err != nil {
			return fmt.Errorf("%w (--history=false goes on without the object storage)", err)
		}
	}
	if _, err := devnet.ApplyFault(ctx, directory, "stop", "producers,brokers"); err != nil {
		return err
	}
	for _, node := range fenced {
		if _, err := evidence.Fence(ctx, node, lost, shell.ReadUnixTime()); err != nil {
			return err
		}
	}
	if index >= 0 && !usesHistory {
		flags.statement.OmitsStorage = true
	}
	if err := flags.writePlan(command, directory, evidence); err != nil {
		return err
	}
	for _, node := range fenced {
		if _, err := evidence.Apply(ctx, node, shell.ReadUnixTime()); err != nil {
			return err
		}
	}
	if _, err := devnet.ApplyFault(ctx, directory, "start", "producers,brokers"); err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "Applied %s, and started the producers and the brokers.\n",
		filepath.Join(evidenceDirectory, recovery.PlanName))
	return nil
}
