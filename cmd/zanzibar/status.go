package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/tools/clusterstatus"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

func init() { registerCommand(newStatusCommand) }

func newStatusCommand() *cobra.Command {
	var target clusterTarget
	var isJSON, isWatching bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the state of every node",
		Long: "Show whether each node is ready, and the leader and heights that it knows. With --dir it also shows\n" +
			"what the status page does: frozen gateways, block gaps, latency and void marks. Without --watch,\n" +
			"the exit status is 1 if no node answers.",
		Example: "  zanzibar status --watch\n  zanzibar status --url http://gateway.example:8545 --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			nodes, err := target.loadNodes()
			if err != nil {
				return err
			}
			var genesis *chain.Genesis
			if len(target.urls) == 0 {
				if genesis, err = config.ReadGenesis(filepath.Join(target.directory, provision.GenesisName)); err != nil {
					return err
				}
			}
			ctx, ticks := command.Context(), time.Tick(time.Second)
			for {
				status := clusterstatus.Collect(ctx, genesis, nodes)
				if ctx.Err() != nil {
					return nil
				}
				if err := printStatus(command.OutOrStdout(), status, isJSON, isWatching); err != nil {
					return err
				}
				if !isWatching {
					return checkAnyNodeAnswered(status.Nodes)
				}
				select {
				case <-ticks:
				case <-ctx.Done():
				}
			}
		},
	}
	target.addFlags(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print one line of JSON instead of the table")
	command.Flags().BoolVarP(&isWatching, "watch", "w", false, "repeat every second until interrupted")
	return command
}

func printStatus(output io.Writer, status clusterstatus.Status, isJSON, isWatching bool) error {
	if isJSON {
		return json.NewEncoder(output).Encode(status)
	}
	if isWatching {
		const clearScreen = "\x1b[H\x1b[2J"
		separator := "\n"
		if file, isFile := output.(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
			separator = clearScreen
		}
		fmt.Fprintf(output, "%s%s\n\n", separator, time.Now().Format(time.DateTime))
	}
	return clusterstatus.WriteTable(output, status)
}

func checkAnyNodeAnswered(statuses []clusterstatus.NodeStatus) error {
	if !slices.ContainsFunc(statuses, func(status clusterstatus.NodeStatus) bool { return status.State != clusterstatus.StateDown }) {
		return errors.New("no node answers")
	}
	return nil
}
