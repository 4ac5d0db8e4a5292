// Command zanzibar runs the nodes of a Zanzibar payments chain, a local devnet, and the client tools.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/internal/node/shell"
	"github.com/zamora-pay/zanzibar/internal/protocol/ecrecover"
)

var commandConstructors []func() *cobra.Command

// registerCommand adds a top-level command. Each command's file calls it from init. The command's
// context is cancelled by the first SIGINT or SIGTERM.
func registerCommand(newCommand func() *cobra.Command) {
	commandConstructors = append(commandConstructors, newCommand)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "zanzibar",
		Short: "A payments chain with durable preconfirmations",
		Long: "Zanzibar is a payments chain: 3 or 5 producers seal one block per second, and wallets get a\n" +
			"preconfirmation as soon as a majority of the producers and of the brokers store a payment.",
		Example:       "  zanzibar devnet up    # start a local cluster with funded wallets",
		Version:       shell.GetVersion() + "\nsender recovery: " + ecrecover.GetImplementationName(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see \"%s --help\")", err, command.CommandPath())
	})
	for _, newCommand := range commandConstructors {
		root.AddCommand(newCommand())
	}
	applyDecimalFlags(root)
	applyNonEmptyFlags(root)
	return root
}

func main() {
	ctx, restoreSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal has its default effect and terminates the process.
	context.AfterFunc(ctx, restoreSignals)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "zanzibar:", strings.TrimSpace(err.Error()))
		os.Exit(1)
	}
}
