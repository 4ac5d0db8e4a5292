package main

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/tools/clusterstatus"
	"github.com/zamora-pay/zanzibar/internal/tools/endpoints"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

func init() { registerCommand(newCheckUpgradeCommand) }

func newCheckUpgradeCommand() *cobra.Command {
	var directory string
	var isFullStop bool
	command := &cobra.Command{
		Use:   "check-upgrade [--dir DIRECTORY] [--full-stop]",
		Short: "Check that this program can replace the running nodes",
		Long: "Fail unless a majority of the producers is ready, every running node would connect to this program,\n" +
			"and this program supports the chain's protocol version, also a pending one. It changes nothing.\n" +
			"upgrade_nodes of deploy/functions.sh runs it first.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			nodes, err := endpoints.Load(directory)
			if err != nil {
				return err
			}
			genesis, err := config.ReadGenesis(filepath.Join(directory, provision.GenesisName))
			if err != nil {
				return err
			}
			cluster := clusterstatus.Collect(command.Context(), genesis, nodes)
			if isFullStop {
				return checkFullStopUpgrade(command, cluster)
			}
			err = clusterstatus.CheckRollingUpgrade(genesis, cluster)
			if errors.Is(err, clusterstatus.ErrNoCommonVersion) {
				return fmt.Errorf("%w; run upgrade_nodes --full-stop", err)
			} else if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "This program can replace the %d nodes one at a time.\n", len(nodes))
			return nil
		},
	}
	command.Flags().StringVar(&directory, "dir", "cluster",
		"`directory` that \"zanzibar init\" wrote, or of a running devnet")
	command.Flags().BoolVar(&isFullStop, "full-stop", false,
		"check only the protocol version, for an upgrade that stops all nodes")
	return command
}

func checkFullStopUpgrade(command *cobra.Command, cluster clusterstatus.Status) error {
	if err := clusterstatus.CheckFullStopUpgrade(cluster); err != nil {
		return err
	}
	if cluster.HasChainReport() {
		fmt.Fprintln(command.OutOrStdout(), "This program supports the chain's protocol version.")
	} else {
		fmt.Fprintln(command.ErrOrStderr(),
			"warning: no producer or gateway answers, so only the protocol version of the genesis is checked")
	}
	return nil
}
