package main

import (
	"fmt"
	"log/slog"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/internal/base/asynclog"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/node"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

const (
	// logBufferBytes bounds the log lines that wait for standard error, and logFlushTimeout the wait for them at exit.
	logBufferBytes  = 1 << 20
	logFlushTimeout = time.Second
)

func init() {
	for role, summary := range map[wire.Role]string{
		wire.RoleProducer: "Run one producer, which orders payments and seals blocks in its turn",
		wire.RoleBroker:   "Run one broker, which stores the sequence log",
		wire.RoleGateway:  "Run one gateway, which serves wallets and readers and relays the log",
		wire.RoleVerifier: "Run one verifier, which checks payment signatures for the producers",
	} {
		registerCommand(func() *cobra.Command { return newNodeCommand(role, summary) })
	}
}

// formatLogAttribute makes the JSON format print roles, positions and durations as the text format does.
// The age of progress that never happened prints as "never".
func formatLogAttribute(_ []string, attribute slog.Attr) slog.Attr {
	switch value := attribute.Value.Any().(type) {
	case time.Duration:
		if value >= monotime.Origin {
			return slog.String(attribute.Key, "never")
		}
		return slog.String(attribute.Key, value.Round(time.Microsecond).String())
	case time.Time:
	case fmt.Stringer:
		return slog.String(attribute.Key, fmt.Sprint(value))
	}
	return attribute
}

func newNodeCommand(role wire.Role, summary string) *cobra.Command {
	var configurationPath, logFormat string
	logOptions := slog.HandlerOptions{ReplaceAttr: formatLogAttribute}
	logLevel := slog.LevelInfo
	command := &cobra.Command{
		Use:   role.String() + " --config FILE",
		Short: summary,
		Long: summary + ".\n\n\"zanzibar init\" writes the configuration. The log goes to standard error.\n" +
			"SIGINT or SIGTERM stops the node gracefully. SIGHUP is ignored.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			logOptions.Level = logLevel
			// A closed standard error or terminal must not end the node, nor a tool that sends SIGHUP to reload certificates.
			signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP)
			var logger *slog.Logger
			output := asynclog.NewWriter(command.ErrOrStderr(), logBufferBytes, func(lineCount int) {
				logger.Warn("log lines dropped because standard error is slow", "line_count", lineCount)
			})
			defer output.Close(logFlushTimeout)
			var handler slog.Handler
			switch logFormat {
			case "text":
				handler = slog.NewTextHandler(output, &logOptions)
			case "json":
				handler = slog.NewJSONHandler(output, &logOptions)
			default:
				return fmt.Errorf("--log-format is %q, expected text or json", logFormat)
			}
			copiedNames, err := provision.SyncBundle(configurationPath)
			if err != nil {
				return fmt.Errorf("copy the edits of the topology: %w", err)
			}
			configuration, err := config.Load(configurationPath)
			if err != nil {
				return err
			}
			if configuration.ID.Role != role {
				return fmt.Errorf("%s configures %s; run it with \"zanzibar %s\"", configurationPath, configuration.ID, configuration.ID.Role)
			}
			logger = slog.New(handler).With("node", configuration.ID.String())
			if len(copiedNames) > 0 {
				logger.Info("copied edits of the topology into the configuration", "fields", copiedNames)
			}
			return node.Run(command.Context(), configuration, logger)
		},
	}
	flags := command.Flags()
	flags.StringVar(&configurationPath, "config", "", "the node's TOML `file` (required)")
	flags.TextVar(&logLevel, "log-level", logLevel, "lowest `level` to log: debug, info, warn or error")
	flags.StringVar(&logFormat, "log-format", "text", "`format` of the log: text or json")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}
