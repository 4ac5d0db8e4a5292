package main

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/internal/config"
	"github.com/zamora-pay/zanzibar/internal/node"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

func init() {
	for role, summary := range map[wire.Role]string{
		wire.RoleProducer: "Run one producer, which orders payments and seals blocks in its turn",
		wire.RoleBroker:   "Run one broker, which stores the sequence log",
		wire.RoleGateway:  "Run one gateway, which serves wallets and readers and relays the log",
	} {
		registerCommand(func() *cobra.Command { return newNodeCommand(role, summary) })
	}
}

func newNodeCommand(role wire.Role, summary string) *cobra.Command {
	var configurationPath, logFormat string
	var logOptions slog.HandlerOptions
	logLevel := slog.LevelInfo
	command := &cobra.Command{
		Use:   role.String() + " --config FILE",
		Short: summary,
		Long: summary + ".\n\n\"zanzibar init\" writes the configuration. The log goes to standard error.\n" +
			"SIGINT or SIGTERM stops the node gracefully.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			logOptions.Level = logLevel
			var handler slog.Handler
			switch logFormat {
			case "text":
				handler = slog.NewTextHandler(command.ErrOrStderr(), &logOptions)
			case "json":
				handler = slog.NewJSONHandler(command.ErrOrStderr(), &logOptions)
			default:
				return fmt.Errorf("--log-format is %q, expected text or json", logFormat)
			}
			configuration, err := config.Load(configurationPath)
			if err != nil {
				return err
			}
			if configuration.ID.Role != role {
				return fmt.Errorf("%s configures %s; run it with \"zanzibar %s\"", configurationPath, configuration.ID, configuration.ID.Role)
			}
			return node.Run(command.Context(), configuration, slog.New(handler).With("node", configuration.ID.String()))
		},
	}
	flags := command.Flags()
	flags.StringVar(&configurationPath, "config", "", "the node's TOML `file` (required)")
	flags.TextVar(&logLevel, "log-level", logLevel, "lowest `level` to log: debug, info, warn or error")
	flags.StringVar(&logFormat, "log-format", "text", "`format` of the log: text or json")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}
