package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

func newDevnetBundlesCommand(directory *string) *cobra.Command {
	var topologyPath string
	var walletCount uint32
	command := &cobra.Command{
		Use:   "bundles --topology FILE",
		Short: "Write the bundles of a test chain for separate machines",
		Long: "Write what \"zanzibar init\" writes, but fund the devnet wallets, so that \"zanzibar bench\" can load\n" +
			"a cluster of separate machines. The keys of these wallets are public: never use the chain for real money.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			topology, err := provision.ReadTopology(topologyPath)
			if err != nil {
				return err
			}
			if _, err := provision.CreateTestDeployment(command.Context(), *directory, topology, provision.Funding{WalletCount: int(walletCount)}); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote %d bundles of a test chain with %d wallets into %s.\n", len(topology.ListNodes()), walletCount, *directory)
			return nil
		},
	}
	command.Flags().StringVar(&topologyPath, "topology", "", "TOML `file` that lists the machines (required)")
	command.Flags().Uint32Var(&walletCount, "wallets", 2_000_000, "`number` of funded wallets")
	cobra.CheckErr(command.MarkFlagRequired("topology"))
	return command
}
