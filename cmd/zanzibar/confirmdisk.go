package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/internal/node/adminport"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/node/producernode"
)

const confirmDiskTimeout = 10 * time.Second

func init() { registerCommand(newConfirmDiskCommand) }

func newConfirmDiskCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-disk --config FILE",
		Short: "Let a rebooted producer vote while other producers are down",
		Long: "After a reboot a producer cannot tell its disk from an older copy, so it waits for more answers\n" +
			"than a quorum needs: from both peers among three producers, and among five from all peers or from three\n" +
			"that vote. This command lets a majority, with this producer, suffice for this start.\n" +
			"Run it on the running producer's machine, as its user.\n\n" +
			"Use it only if the disk is the one that the producer last ran on, and was not copied, rolled back or\n" +
			"repaired since. With an older disk, final blocks can be replaced.",
		Args: cobra.NoArgs,
	}
	return withProducerConfiguration(command, func(configuration *config.Node, _ []string) error {
		if err := confirmDisk(configuration); err != nil {
			return fmt.Errorf("%s: %w", configuration.ID, err)
		}
		fmt.Fprintf(command.OutOrStdout(), "Confirmed the disk of %s. It votes once it reaches a majority.\n",
			configuration.ID)
		return nil
	})
}

func confirmDisk(configuration *config.Node) error {
	client, err := adminport.NewClient(configuration.CredentialFiles)
	if err != nil {
		return err
	}
	client.Timeout = confirmDiskTimeout
	query := "?producer=" + producernode.GetProducerIdentity(configuration)
	response, err := client.Post("https://"+configuration.AdminListen+producernode.ConfirmDiskPath+query, "", nil)
	if err != nil {
		return fmt.Errorf("the producer must be running, with a fixed port in admin_listen: %w", err)
	}
	defer response.Body.Close()
	reason, err := io.ReadAll(response.Body)
	switch {
	case err != nil || response.StatusCode == http.StatusOK:
		return err
	case response.StatusCode == http.StatusConflict:
		return fmt.Errorf("refused: %s", bytes.TrimSpace(reason))
	}
	return fmt.Errorf("%s answers %s; the producer may still be starting", configuration.AdminListen, response.Status)
}
