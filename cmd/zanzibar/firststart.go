package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/node/producernode"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

func init() { registerCommand(newPrepareFirstStartCommand) }

func newPrepareFirstStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prepare-first-start --config FILE",
		Short: "Prepare a producer's empty volume for the first start of a new chain",
		Long: "Record in an empty data directory that its producer has never voted. Run it once for each of the\n" +
			"producers, before any of them starts, and within 24 hours of \"zanzibar init\".\n\n" +
			"Never use it for a lost disk: start the producer on the empty volume, and it recovers from its peers.",
		Args: cobra.NoArgs,
	}
	return withProducerConfiguration(command, func(configuration *config.Node, _ []string) error {
		if producernode.HasVoteNote(configuration) {
			return fmt.Errorf("%s has voted on this chain, as %s shows, so a new chain needs \"zanzibar init\" again: %w",
				configuration.ID, producernode.GetVoteNotePath(configuration), provision.ErrNotFirstStart)
		}
		if err := provision.PrepareFirstStart(command.Context(), configuration, time.Now()); err != nil {
			return fmt.Errorf("%s: %w", configuration.ID, err)
		}
		fmt.Fprintf(command.OutOrStdout(),
			"Prepared %s for the first start of %s. Prepare all producers before you start any.\n",
			configuration.DataDirectory, configuration.ID)
		return nil
	})
}
