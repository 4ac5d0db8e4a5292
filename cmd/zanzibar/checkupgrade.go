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
	command := &cobra.Command{
		Use:   "check-upgrade [--dir DIRECTORY]",
		Short: "Check that this program can replace the running nodes one at a time",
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
			err = clusterstatus.CheckRollingUpgrade(genesis, clusterstatus.Collect(command.Context(), genesis, nodes))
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
	return command
}
