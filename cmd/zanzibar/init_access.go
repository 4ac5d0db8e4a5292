package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

func newSetAccessCommand(directory *string) *cobra.Command {
	var origins []string
	command := &cobra.Command{
		Use:   "set-access private|public",
		Short: "Choose who may read balances and payments, and copy the token keys into the bundles",
		Long: "Set read_access in the topology and in the bundle of every gateway and producer, and copy the\n" +
			"directory's token-keys.pem into them. If there is no such file, create it and token.key.\n" +
			"A running node picks up a new token-keys.pem by itself, and a new node.toml at its next start.",
		Example:   "  zanzibar init set-access private --origin https://pay.example.com",
		ValidArgs: []string{string(access.ModePrivate), string(access.ModePublic)},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(command *cobra.Command, arguments []string) error {
			deployment, err := provision.OpenDeployment(*directory)
			if err != nil {
				return err
			}
			topology := deployment.Topology
			topology.ReadAccess = access.Mode(arguments[0])
			replacesOrigins := command.Flags().Changed("origin")
			if replacesOrigins {
				topology.AllowedOrigins = slices.Clone(origins)
			}
			keptFields, err := deployment.SetAccess(replacesOrigins)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "The bundles now have read_access %q and allowed_origins %q.\n",
				topology.ReadAccess, topology.AllowedOrigins)
			for _, description := range keptFields {
				fmt.Fprintf(command.OutOrStdout(), "But %s.\n", description)
			}
			return nil
		},
	}
	command.Flags().StringSliceVar(&origins, "origin", nil,
		"web `origin` whose pages may call the nodes, or * (repeatable; default: the bundle's, or the topology's)")
	return command
}
