package main

import (
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/internal/node/config"
)

func init() { registerCommand(newCheckConfigurationCommand) }

func newCheckConfigurationCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:   "check-configuration --config FILE",
		Short: "Check that this program accepts a node's configuration on this machine",
		Long: "Load a node's configuration and the files that it names, and check that this machine has the addresses\n" +
			"on which it listens. It changes nothing, so the node may run. deploy/functions.sh runs it before a restart.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			configuration, err := config.Load(path)
			if err != nil {
				return err
			}
			if err := checkListenAddresses(configuration); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			fmt.Fprintf(command.OutOrStdout(), "This program accepts the configuration of %s.\n", configuration.ID)
			return nil
		},
	}
	command.Flags().StringVar(&path, "config", "", "the node's TOML `file` (required)")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}

// checkListenAddresses binds a free port of each address, because the running node may hold the configured one.
func checkListenAddresses(configuration *config.Node) error {
	fieldsByAddress := map[string]string{}
	for _, listen := range []struct{ field, address string }{
		{"cluster_listen", configuration.ClusterListen}, {"rpc_listen", configuration.RPCListen},
		{"metrics_listen", configuration.MetricsListen}, {"admin_listen", configuration.AdminListen},
	} {
		if listen.address == "" {
			continue
		}
		host, port, _ := net.SplitHostPort(listen.address) // config.Load has checked it.
		if other := fieldsByAddress[listen.address]; other != "" && port != "0" {
			return fmt.Errorf("fields %s and %s are both %q", other, listen.field, listen.address)
		}
		fieldsByAddress[listen.address] = listen.field
		listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
		if err == nil {
			err = listener.Close()
		}
		if err != nil {
			return fmt.Errorf("field %s: %w", listen.field, err)
		}
	}
	return nil
}
