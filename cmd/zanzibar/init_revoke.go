package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

func newRevokeCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:   "revoke NODE...",
		Short: "Revoke the TLS keys of the named nodes, and issue new ones",
		Long: "Revoke the TLS keys of the named nodes, and write a new key and certificate into their bundles.\n" +
			"The revocation is part of ca.crt. A running node that gets the new ca.crt closes its connections to\n" +
			"a revoked key within a second, and refuses new ones. \"zanzibar change\" replaces a signing key.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			deployment, err := provision.OpenDeployment(*directory)
			if err != nil {
				return err
			}
			nodes, err := deployment.RekeyNodes(names)
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			for _, node := range nodes {
				fmt.Fprintf(output, "Revoked the TLS key of %s, and wrote a new node.key and node.crt into %s.\n", node, provision.GetBundlePath(*directory, node))
			}
			fmt.Fprintln(output, "Copy ca.crt from each bundle to its machine now. Give the new keys only to machines that you trust.")
			return nil
		},
	}
}
