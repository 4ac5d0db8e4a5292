package main

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

func init() { registerCommand(newInitCommand) }

func newInitCommand() *cobra.Command {
	var topologyPath, balancesPath, directory string
	var isRoundingAccepted bool
	command := &cobra.Command{
		Use:   "init --topology FILE --alloc FILE [--dir DIRECTORY]",
		Short: "Write the genesis and one bundle per node for real machines",
		Long: "Write the genesis of a new chain, a certificate authority, and one bundle per node with its\n" +
			"configuration, keys, certificate, systemd unit and first data directory.\n\n" +
			"The topology file lists 3 or 5 [[producer]] tables, usually 5 [[broker]] tables and any number\n" +
			"of [[gateway]] and [[verifier]] tables, each with a host and optionally a site:\n\n" +
			"  [[producer]]\n  host = \"10.0.0.1\"\n\n" +
			"docs/configuration.md describes the optional fields.",
		Example: "  zanzibar init --topology topology.toml --alloc balances.csv --dir cluster",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			topology, err := provision.ReadTopology(topologyPath)
			if err != nil {
				return err
			}
			rows, err := provision.ReadBalances(balancesPath)
			if err != nil {
				return err
			}
			if len(rows) == 0 {
				return fmt.Errorf("%s has no rows, so the chain would never have any money", balancesPath)
			}
			if row, isFound := provision.FindRoundedBalance(rows); isFound && !isRoundingAccepted {
				return fmt.Errorf("%s: line %d: balance %s looks rounded to a spreadsheet's 15 digits; format the column as text and "+
					"enter all digits, or confirm the file with --accept-rounded-balances", balancesPath, row.Line, row.Balance.Dec())
			}
			deployment, err := provision.CreateDeployment(command.Context(), directory, topology, rows)
			if err != nil {
				return err
			}
			output, genesis := command.OutOrStdout(), deployment.Genesis
			fmt.Fprintf(output, "Created chain %d with %d accounts and a total supply of %s.\nGenesis hash: %s\n\n",
				genesis.ChainID, len(rows), genesis.TotalSupply.Dec(), genesis.ComputeHash())
			for _, node := range topology.ListNodes() {
				fmt.Fprintf(output, "  %-32s for %s\n", provision.GetBundlePath(directory, node), topology.GetMachine(node).Host)
			}
			fmt.Fprintf(output, "\n%s\n", strings.Join(topology.DescribePlacement(), "\n"))
			fmt.Fprintf(output, "\nCopy each bundle into %s on its machine, owned by the user %s, and enable its unit.\n"+
				"Use a bundle's data directory for the first start only: leave it out when you replace a machine.\n"+
				"Keep %s off the machines. Only the subcommands of \"init\" need it.\n",
				topology.Service.Directory, topology.Service.User, filepath.Join(directory, "ca"))
			if deployment.Topology.ReadAccess == access.ModePrivate {
				fmt.Fprintf(output, "\nBalances and payments need a token: see \"zanzibar token --help\". Keep %s, which\n"+
					"signs tokens, off the machines.\n", filepath.Join(directory, provision.TokenKeyName))
			}
			if path := deployment.FeeAccountKeyPath; path != "" {
				fmt.Fprintf(output, "\nThe topology has no fee_account, so all fees go to the new account %s.\n"+
					"Its private key is in %s. Back it up, and keep it off the machines.\n", genesis.FeeAccount, path)
			}
			for _, warning := range topology.ListWarnings() {
				fmt.Fprintf(command.ErrOrStderr(), "Warning: %s.\n", warning)
			}
			return nil
		},
	}
	command.PersistentFlags().StringVar(&directory, "dir", "cluster", "`directory` of the genesis, the CA and the bundles")
	command.Flags().StringVar(&topologyPath, "topology", "", "TOML `file` that lists the machines (required)")
	command.Flags().StringVar(&balancesPath, "alloc", "", "CSV `file` of opening balances with the header address,balance (required)")
	command.Flags().BoolVar(&isRoundingAccepted, "accept-rounded-balances", false, "confirm that balances with only zeros after their 15th digit are exact")
	cobra.CheckErr(command.MarkFlagRequired("topology"))
	cobra.CheckErr(command.MarkFlagRequired("alloc"))
	for _, role := range []wire.Role{wire.RoleGateway, wire.RoleVerifier} {
		command.AddCommand(newAddNodeCommand(role, &directory), newRemoveNodeCommand(role, &directory))
	}
	command.AddCommand(newRenewCommand(&directory), newRevokeCommand(&directory), newSetAccessCommand(&directory))
	command.AddCommand(newSyncCommand(&directory))
	return command
}

func newAddNodeCommand(role wire.Role, directory *string) *cobra.Command {
	var machine provision.Machine
	command := &cobra.Command{
		Use:   fmt.Sprintf("add-%s --host HOST", role),
		Short: fmt.Sprintf("Write the bundle of one more %s", role),
		Long: fmt.Sprintf("Write the bundle of one more %[1]s. The running nodes accept it without a restart, unless\n"+
			"their configuration has allowed_%[1]ss.", role),
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			deployment, err := provision.OpenDeployment(*directory)
			if err != nil {
				return err
			}
			if site := deployment.Topology.Producers[0].Site; site != "" && machine.Site == "" {
				return fmt.Errorf("the topology names sites, so give the new machine's, such as --site %s", site)
			}
			node, err := deployment.AddNode(role, machine)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote %s for %s.\n", provision.GetBundlePath(*directory, node), machine.Host)
			if machine.IsLight {
				fmt.Fprintln(command.OutOrStdout(), "If it is the first light gateway, run restart_nodes $(list_replicas) "+
					"before you start it, so that they open their cluster ports.")
			} else if role == wire.RoleVerifier || deployment.Topology.HasClusterPort(node) {
				fmt.Fprintf(command.OutOrStdout(), "Copy each gateway's new %s to its machine, and restart the gateways one at a time.\n", provision.ConfigurationName)
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&machine.Host, "host", "", "name or IP `address` of the node's machine (required)")
	flags.StringVar(&machine.Site, "site", "", "`name` of the machine's site (required if the topology names sites)")
	flags.StringVar(&machine.ListenHost, "listen-host", "", "`address` to bind (default all interfaces)")
	if role.ServesWallets() {
		flags.Uint16Var(&machine.Ports.RPC, "rpc-port", 0, "`port` of the public API (default from the topology)")
		flags.BoolVar(&machine.IsLight, "light", false, "keep no ledger, and pass reads to the gateways that have one")
	}
	flags.Uint16Var(&machine.Ports.Cluster, "cluster-port", 0,
		"`port` that other gateways dial (default from the topology)")
	flags.Uint16Var(&machine.Ports.Metrics, "metrics-port", 0, "`port` of the metrics (default from the topology)")
	flags.Uint16Var(&machine.Ports.Admin, "admin-port", 0, "`port` of the admin endpoints (default from the topology)")
	cobra.CheckErr(command.MarkFlagRequired("host"))
	return command
}

func newRemoveNodeCommand(role wire.Role, directory *string) *cobra.Command {
	return &cobra.Command{
		Use:   fmt.Sprintf("remove-%s NAME", role),
		Short: fmt.Sprintf("Remove a %s from the topology, and delete its bundle", role),
		Long: fmt.Sprintf("Mark a %[1]s as removed in the topology, and delete its bundle and its lines in the other bundles'\n"+
			"configurations. Its name is never used again. Its key is revoked on every node that gets the new ca.crt.", role),
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			deployment, err := provision.OpenDeployment(*directory)
			if err != nil {
				return err
			}
			if err = deployment.RemoveNode(role, names[0]); err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Removed %s.\n", names[0])
			}
			return err
		},
	}
}

func newRenewCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:   "renew [NODE...]",
		Short: "Issue new cluster certificates for the named nodes, or for all",
		Long: "Issue new cluster certificates for the named nodes, or for all. The keys stay the same.\n" +
			"Copy each node.crt over the old one: a running node uses it for its next connection.",
		RunE: func(command *cobra.Command, names []string) error {
			deployment, err := provision.OpenDeployment(*directory)
			if err != nil {
				return err
			}
			paths, err := deployment.RenewCertificates(names)
			for _, path := range paths {
				fmt.Fprintf(command.OutOrStdout(), "Renewed %s for %d days.\n", path, deployment.Topology.CertificateValidityDays)
			}
			return err
		},
	}
}
