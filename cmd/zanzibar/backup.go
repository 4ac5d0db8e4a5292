package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/internal/node/adminport"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/backup"
)

func init() {
	registerCommand(newBackupCommand)
	registerCommand(newRestoreCommand)
}

// withProducerConfiguration gives command the flag --config, and makes it call run with that producer's configuration.
func withProducerConfiguration(command *cobra.Command, run func(configuration *config.Node, arguments []string) error) *cobra.Command {
	return withLoadedProducerConfiguration(command, config.Load, run)
}

// withLoadedProducerConfiguration is withProducerConfiguration that reads the file with load.
func withLoadedProducerConfiguration(command *cobra.Command, load func(path string) (*config.Node, error), run func(*config.Node, []string) error) *cobra.Command {
	path := command.Flags().String("config", "", "the producer's TOML `file` (required)")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		configuration, err := load(*path)
		if err != nil {
			return err
		}
		if configuration.ID.Role != wire.RoleProducer {
			return fmt.Errorf("%s configures %s, expected a producer", *path, configuration.ID)
		}
		return run(configuration, arguments)
	}
	return command
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup --config FILE BACKUP",
		Short: "Save the accounts and blocks of a running producer",
		Long: "Save the accounts and the retained blocks of a running producer to the new file BACKUP. Run it on\n" +
			"the producer's machine, as its user. The file appears only when it is complete.\n" +
			"It holds no keys and no configuration, and restores any producer of the chain.\n\n" +
			"A producer refuses while it is not in touch with a quorum, or lacks history that a peer may have.",
		Example: "  zanzibar backup --config /var/lib/zanzibar/producer-0/node.toml chain.backup",
		Args:    cobra.ExactArgs(1),
	}
	isForced := command.Flags().Bool("force", false, "save what the producer has, even if it is stale or incomplete")
	return withLoadedProducerConfiguration(command, config.LoadWithoutKeys, func(configuration *config.Node, arguments []string) error {
		if _, port, _ := net.SplitHostPort(configuration.AdminListen); port == "0" {
			return fmt.Errorf("field admin_listen is %q, expected a fixed port", configuration.AdminListen)
		}
		if _, err := os.Lstat(arguments[0]); err == nil {
			return fmt.Errorf("%s already exists", arguments[0])
		}
		client, err := adminport.NewClient(configuration.CredentialFiles)
		if err != nil {
			return err
		}
		download := backupDownload{
			client: client, adminEndpoint: configuration.AdminListen, genesisHash: configuration.Genesis.ComputeHash(),
			isForced: *isForced, idleTimeout: backupIdleTimeout,
		}
		saved, err := download.saveToFile(command.Context(), arguments[0])
		if err != nil {
			return fmt.Errorf("back up %s: %w", configuration.ID, err)
		}
		for _, warning := range saved.warnings {
			fmt.Fprintln(command.ErrOrStderr(), "Warning:", warning)
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s: %d bytes from %s, at block %d.\n", arguments[0], saved.byteCount, configuration.ID, saved.height)
		return nil
	})
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore --config FILE (BACKUP | --history)",
		Short: "Fill a stopped producer's empty data directory from a backup",
		Long: "Fill a stopped producer's empty data directory from the file BACKUP, after checking its chain and\n" +
			"checksum. The disk gets the recovery flag: the producer catches up from its peers before it votes.\n" +
			"With --history, use the newest state in the object storage of the configuration instead.",
		Example: "  zanzibar restore --config /var/lib/zanzibar/producer-0/node.toml chain.backup",
	}
	isHistory := command.Flags().Bool("history", false, "restore from the producer's history_url")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if *isHistory {
			return cobra.NoArgs(command, arguments)
		}
		return cobra.ExactArgs(1)(command, arguments)
	}
	return withLoadedProducerConfiguration(command, config.LoadWithoutKeys, func(configuration *config.Node, arguments []string) error {
		if *isHistory {
			return restoreFromHistory(command, configuration)
		}
		file, err := os.Open(arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		// Closing also ends a read that waits for a pipe.
		defer context.AfterFunc(command.Context(), func() { _ = file.Close() })()
		summary, err := backup.Restore(command.Context(), file, configuration.DataDirectory, configuration.ID, configuration.Genesis)
		if err != nil {
			return err
		}
		// A backup leaves out what the object storage holds.
		if summary.MissingBlockCount > 0 && configuration.HistoryURL == "" {
			fmt.Fprintf(command.ErrOrStderr(), "Warning: the backup has neither the contents nor the index of %d blocks.\n", summary.MissingBlockCount)
		}
		fmt.Fprintf(command.OutOrStdout(), "Restored %s at block %d.\n", configuration.ID, summary.Height)
		return nil
	})
}

func restoreFromHistory(command *cobra.Command, node *config.Node) error {
	storage, err := node.OpenHistory()
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	height, err := backup.RestoreFromStorage(
		command.Context(),
		storage,
		node.DataDirectory,
		node.ID,
		node.Genesis,
		logger,
	)
	if err == nil {
		fmt.Fprintf(command.OutOrStdout(), "Restored %s at block %d.\n", node.ID, height)
	}
	return err
}
