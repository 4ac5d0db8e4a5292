package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/producer"
	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/entrystore"
)

func init() { registerCommand(newClearMarkCommand) }

func newClearMarkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "clear-recovery-mark --config FILE --accept-data-loss",
		Short: "Let finality resume after two producers have lost their disks for good",
		Long: "Clear the recovery flag of a stopped producer. Use it only when two producers have lost their\n" +
			"disks for good, after both replacements have copied the surviving producer's chain.\n\n" +
			"Clear one of the two replacements. The other then recovers by itself. Neither votes before the survivor\n" +
			"has answered. docs/operations.md has the procedure.",
		Args: cobra.NoArgs,
	}
	isLossAccepted := command.Flags().Bool("accept-data-loss", false, "confirm that whatever only the lost disks held is given up (required)")
	return withProducerConfiguration(command, func(configuration *config.Node, _ []string) error {
		if !*isLossAccepted {
			return errors.New("whatever only the lost disks held will be given up; confirm with --accept-data-loss")
		}
		height, err := clearRecoveryFlag(configuration)
		if err != nil {
			return fmt.Errorf("%s: %w", configuration.ID, err)
		}
		fmt.Fprintf(command.OutOrStdout(), "Cleared the recovery flag of %s at final block %d. Start it now.\n", configuration.ID, height)
		return nil
	})
}

func clearRecoveryFlag(configuration *config.Node) (finalHeight uint64, err error) {
	directory, err := datadir.Open(configuration.DataDirectory, configuration.ID, configuration.Genesis.ComputeHash())
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	// Opening the entry store would create it, and a restore refuses a directory that has one.
	if directory.CheckEmpty() == nil {
		return 0, producer.ErrNoChain
	}
	store, contents, err := entrystore.Open(directory.EntriesPath(), entrystore.Options{})
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	stored := producer.Stored{State: contents.State, IsDamaged: contents.IsDamaged, IsInitialized: directory.IsInitialized()}
	state, final, err := stored.ClearRecoveryFlag(uint64(max(time.Now().Unix(), 0)))
	if err != nil {
		return 0, err
	}
	return final.Block, store.Write(nil, state)
}
