package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/tools/audit"
	"github.com/zamora-pay/zanzibar/internal/tools/endpoints"
	"github.com/zamora-pay/zanzibar/internal/tools/export/finalchain"
	"github.com/zamora-pay/zanzibar/internal/tools/export/postgres"
	"github.com/zamora-pay/zanzibar/internal/tools/export/webhook"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

func init() { registerCommand(newExportCommand) }

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export",
		Short: "Follow the final chain into PostgreSQL, or to HTTP endpoints",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newExportPostgresCommand(), newExportWebhooksCommand())
	return command
}

// exportFlags select the chain of an export.
type exportFlags struct {
	target      clusterTarget
	genesisPath string
}

func addExportFlags(command *cobra.Command) *exportFlags {
	flags := new(exportFlags)
	flags.target.addFlags(command)
	command.Flags().StringVar(&flags.genesisPath, "genesis", "", "genesis `file` (default: the one in --dir)")
	return flags
}

func (f *exportFlags) openSource(logger *slog.Logger, cacheBytes int) (*finalchain.Source, error) {
	genesis, err := f.target.readGenesis(f.genesisPath)
	if err != nil {
		return nil, err
	}
	published, err := client.LoadVerifier(f.target.getGenesisPath(f.genesisPath))
	if err != nil {
		return nil, err
	}
	nodes, err := f.target.loadNodes()
	if err != nil {
		return nil, err
	}
	token, err := f.target.findTokenSource()
	if err != nil {
		return nil, err
	}
	source, err := finalchain.NewSource(finalchain.Options{
		Genesis: genesis, URLs: endpoints.ListRPCURLs(nodes), Token: token, CacheBytes: cacheBytes, Logger: logger,
	})
	if err != nil {
		return nil, err
	}
	return source, source.LearnConfigChanges(published.GetConfigChanges())
}

func newExportLogger(command *cobra.Command) *slog.Logger {
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
}

func newExportPostgresCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "postgres --database URL",
		Short: "Load blocks, payments, transfers, holds and balances into PostgreSQL",
		Long: "Verify each final block, and store it exactly once in the schema zanzibar. The command resumes from\n" +
			"the database, and waits while that or the nodes are down. A second exporter on the database stands by.",
		Example: "  zanzibar export postgres --database postgres://localhost/books",
		Args:    cobra.NoArgs,
	}
	chainFlags, flags := addExportFlags(command), command.Flags()
	databaseURL := flags.String("database", "", "connection `URL`; a password may be in PGPASSWORD or ~/.pgpass")
	accountsPath := flags.String("accounts", "",
		"`file` of opening balances, for an empty database (default: that of producer-0 in --dir)")
	lastBlock := flags.Uint64("to-block", 0, "exit once the database has the block with this `number`")
	acceptLossAfter := flags.Uint64("accept-loss-after", 0,
		"follow a chain that a recovery has replaced after this `block`")
	var lostHash common.Hash
	flags.TextVar(&lostHash, "lost-hash", common.Hash{},
		"`hash` of the last exported block, to accept a second loss after the same block")
	flags.Lookup("lost-hash").DefValue = ""
	cobra.CheckErr(command.MarkFlagRequired("database"))
	command.RunE = func(*cobra.Command, []string) error {
		logger := newExportLogger(command)
		source, err := chainFlags.openSource(logger, 0)
		if err != nil {
			return err
		}
		defer source.Close()
		options := postgres.Options{DatabaseURL: *databaseURL, Source: source, Logger: logger, LostHash: lostHash}
		options.ReadAccounts = func() (*ledger.Ledger, error) {
			bundlePath := provision.GetBundlePath(chainFlags.target.directory, wire.Producer(0))
			path := cmp.Or(*accountsPath, filepath.Join(bundlePath, accountsFileName))
			accounts, err := audit.ReadAccounts(path, source.GetGenesis())
			if err != nil {
				return nil, fmt.Errorf("%w (give --accounts or --dir)", err)
			}
			return accounts, nil
		}
		if flags.Changed("to-block") {
			options.LastBlock = lastBlock
		}
		if flags.Changed("accept-loss-after") {
			options.AcceptLossAfter = acceptLossAfter
		}
		err = postgres.Run(command.Context(), options)
		if errors.Is(err, context.Cause(command.Context())) && options.LastBlock == nil {
			return nil // A signal is the normal end.
		}
		return err
	}
	return command
}

func newExportWebhooksCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "webhooks --config FILE --state DIRECTORY",
		Short: "Deliver final payments to HTTP endpoints, as Standard Webhooks",
		Long: "Verify each final block, and post its payments to the endpoints that select them. Each message is\n" +
			"repeated, with the same webhook-id, until it gets a status of 2xx. No endpoint waits for another.",
		Example: "  zanzibar export webhooks --config webhooks.toml --state /var/lib/zanzibar-webhooks",
		Args:    cobra.NoArgs,
	}
	chainFlags := addExportFlags(command)
	configPath := command.Flags().String("config", "", "TOML `file` of the endpoints")
	stateDirectory := command.Flags().String("state", "", "`directory` that keeps the position of each endpoint")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("config"), command.MarkFlagRequired("state")))
	command.RunE = func(*cobra.Command, []string) error {
		receivers, err := webhook.ReadEndpoints(*configPath)
		if err != nil {
			return err
		}
		logger := newExportLogger(command)
		source, err := chainFlags.openSource(logger, webhook.SourceCacheBytes)
		if err != nil {
			return err
		}
		defer source.Close()
		return webhook.Run(command.Context(), webhook.Options{
			Endpoints: receivers, StateDirectory: *stateDirectory, Source: source, Logger: logger,
		})
	}
	return command
}
