package main

import (
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
)

func init() { registerCommand(newDevnetCommand) }

func newDevnetCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "devnet",
		Short: "Run a whole cluster on this machine, and inject faults into it",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.PersistentFlags().StringVar(&directory, "dir", devnet.DefaultDirectory, "`directory` of the devnet's chain, logs and devnet.json")
	command.AddCommand(newDevnetUpCommand(&directory), newDevnetFaultCommand(&directory), newDevnetBundlesCommand(&directory))
	command.AddCommand(newDevnetRecoverCommand(&directory))
	return command
}

func newDevnetUpCommand(directory *string) *cobra.Command {
	var isPrivate bool
	var retentionBlocks uint64
	var maxRoundTrip time.Duration
	var leaderPriorities string
	options := &devnet.Options{
		WalletCount: new(int), ProducerCount: new(int), BrokerCount: new(int), GatewayCount: new(int),
		LightGatewayCount: new(int),
		VerifierCount:     new(int), BasePort: new(int),
	}
	command := &cobra.Command{
		Use:   "up",
		Short: "Start 3 producers, 5 brokers and 12 gateways, and stay in the foreground",
		Long: "Start 3 producers, 5 brokers and 12 gateways as processes on loopback, and stay in the foreground.\n" +
			"devnet.json appears in the directory once payments can be preconfirmed. Ctrl-C stops every node.\n" +
			"An existing directory resumes its chain, with the numbers that it was last given.\n\n" +
			"Wallet i has 10^24 units and the private key keccak256(\"zanzibar devnet wallet \" + decimal(i)).",
		Example: "  zanzibar devnet up\n  zanzibar devnet up --dir small --wallets 10000 --gateways 3 --base-port 20000 --faults",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			for name, value := range map[string]**int{
				"wallets": &options.WalletCount, "brokers": &options.BrokerCount, "gateways": &options.GatewayCount,
				"light-gateways": &options.LightGatewayCount,
				"producers":      &options.ProducerCount, "verifiers": &options.VerifierCount, "base-port": &options.BasePort,
			} {
				if !command.Flags().Changed(name) {
					*value = nil
				}
			}
			if command.Flags().Changed("private") {
				options.IsPrivate = &isPrivate
			}
			if command.Flags().Changed("retention-blocks") {
				options.RetentionBlocks = &retentionBlocks
			}
			if command.Flags().Changed("max-round-trip") {
				options.MaxRoundTrip = &maxRoundTrip
			}
			if command.Flags().Changed("leader-priority") {
				options.LeaderPriorities, err = parseLeaderPriorities(leaderPriorities)
				if err != nil {
					return err
				}
			}
			if options.Executable, err = os.Executable(); err != nil {
				return err
			}
			options.Directory, options.CommandName, options.Output = *directory, os.Args[0], command.OutOrStdout()
			// Neither a repeated signal nor a closed terminal may interrupt the bounded, orderly shutdown.
			ctx, restoreSignals := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
			defer restoreSignals()
			signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
			return devnet.Run(ctx, options)
		},
	}
	flags := command.Flags()
	flags.IntVar(options.WalletCount, "wallets", devnet.DefaultWalletCount, "fund the wallets 0 to `N`-1")
	flags.StringVar(&options.BalancesFile, "alloc", "", "also fund the rows of a CSV `file` with the header address,balance")
	flags.IntVar(options.BasePort, "base-port", devnet.DefaultBasePort, "use ports `P` to P+999; gateway-0 serves JSON-RPC on P")
	flags.IntVar(options.ProducerCount, "producers", membership.DefaultSize,
		"run `N` producers: 3, or 5 to survive the loss of two")
	flags.IntVar(options.GatewayCount, "gateways", devnet.DefaultGatewayCount, "run `N` gateways")
	flags.IntVar(options.LightGatewayCount, "light-gateways", 0, "run the last `N` of the gateways without a ledger")
	flags.IntVar(options.VerifierCount, "verifiers", 0, "run `N` verifiers, which check signatures for the producers under heavy load")
	flags.IntVar(options.BrokerCount, "brokers", devnet.DefaultBrokerCount, "run `N` brokers")
	flags.StringVar(&options.HistoryURL, "history-url", "", "upload the history to the s3:// or file:// `URL`")
	flags.Uint64Var(&retentionBlocks, "retention-blocks", 0, "keep only the last `N` final blocks on each producer; 0 keeps all")
	flags.DurationVar(&maxRoundTrip, "max-round-trip", 0, maxRoundTripUsage)
	flags.StringVar(&leaderPriorities, "leader-priority", "", leaderPriorityUsage)
	flags.BoolVar(&isPrivate, "private", false, "serve balances and payments only with a token from \"zanzibar token\"")
	flags.StringSliceVar((*[]string)(&options.AllowedOrigins), "origin", nil,
		"web `origin` whose pages may call a private devnet, or * (repeatable)")
	flags.BoolVar(&options.HasLinkFaults, "faults", false, "route all links through proxies, for the faults cut, delay, loss and freeze")
	return command
}

func newDevnetFaultCommand(directory *string) *cobra.Command {
	var isOneWay bool
	var program string
	command := &cobra.Command{
		Use:   "fault ACTION ...",
		Short: "Apply a fault to a running devnet, and return when it is in force",
		Long: `Apply a fault to a running devnet, and return when it is in force.

  stop NODES                   SIGTERM
  kill NODES                   SIGKILL
  pause NODES                  SIGSTOP
  throttle NODES PERCENT       let them run for only that share of every 100 ms
  resume NODES                 SIGCONT; also ends a throttle
  start NODES                  start again; the devnet restarts nothing by itself
  start --program PATH NODES   the same with another build, which they keep until the devnet stops
  wipe NODES                   kill, and erase the data
  renew NODES SECONDS          issue certificates that expire after that time

These need "devnet up --faults":

  cut [--one-way] FROM TO      silently withhold the traffic
  delay FROM TO MILLISECONDS   delay the traffic, in each direction
  loss FROM TO PERCENT         stall the traffic as packet loss does, in each direction
  freeze GATEWAYS              answer the producers from the gateways' old window; cut them from the brokers
  heal [FROM TO]               end the link faults and freezes between those nodes, or all

NODES, FROM and TO are comma-separated node names, or producers, brokers, gateways, verifiers, leader.`,
		Example: "  zanzibar devnet fault kill leader\n  zanzibar devnet fault cut --one-way producer-0,producer-1 gateways\n" +
			"  zanzibar devnet fault freeze gateways\n  zanzibar devnet fault heal",
		ValidArgsFunction: func(_ *cobra.Command, arguments []string, _ string) ([]string, cobra.ShellCompDirective) {
			if len(arguments) == 0 {
				return devnet.ListActions(), cobra.ShellCompDirectiveNoFileComp
			}
			names := devnet.ListGroupSelectors()
			if manifest, err := devnet.ReadManifest(*directory); err == nil {
				for _, node := range manifest.Nodes {
					names = append(names, node.Name)
				}
			}
			return names, cobra.ShellCompDirectiveNoFileComp
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			if isOneWay {
				arguments = append(arguments, devnet.OneWayFlag)
			}
			if program != "" {
				path, err := filepath.Abs(program)
				if err != nil {
					return err
				}
				arguments = append(arguments, devnet.ProgramFlag, path)
			}
			result, err := devnet.ApplyFault(command.Context(), *directory, arguments...)
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", arguments[0], result)
			}
			return err
		},
	}
	command.Flags().StringVar(&program, "program", "", "`path` of the build that start runs")
	command.Flags().BoolVar(&isOneWay, "one-way", false, "cut only what FROM sends to TO")
	return command
}
