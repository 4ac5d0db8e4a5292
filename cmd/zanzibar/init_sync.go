package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

func newSyncCommand(directory *string) *cobra.Command {
	var keepsBundles bool
	command := &cobra.Command{
		Use:   "sync",
		Short: "Copy the edits of the directory's topology.toml into the bundles",
		Long: "Copy edits of history_url, trusted_proxies, read_access and allowed_origins from the directory's\n" +
			"topology.toml into the bundles. Any other edit that the bundles lack is refused, with what it needs.\n" +
			"restart_nodes and upgrade_nodes of deploy/functions.sh run this first.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			descriptions, err := provision.SyncTopology(*directory, keepsBundles)
			for _, description := range descriptions {
				fmt.Fprintln(command.OutOrStdout(), description)
			}
			return err
		},
	}
	command.Flags().BoolVar(&keepsBundles, "keep-bundles", false,
		"in a directory of an earlier release, keep the bundles' values where they contradict the topology")
	return command
}
