package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/client"
)

func init() {
	registerCommand(newBalanceCommand)
	registerCommand(newAccountCommand)
}

const defaultReadTimeout = 10 * time.Second

// readFunc returns the text that a command prints.
type readFunc func(ctx context.Context, cluster *client.Client) (string, error)

// newReadCommand returns a command that prints the result of the readFunc that prepare makes of its arguments.
func newReadCommand(command *cobra.Command, prepare func(*argumentParser, []string) readFunc) *cobra.Command {
	var target clusterTarget
	target.addFlags(command)
	timeout := command.Flags().Duration("timeout", defaultReadTimeout, "time limit of the whole command")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		parser := new(argumentParser)
		read := prepare(parser, arguments)
		if parser.err != nil {
			return parser.err
		}
		cluster, err := target.newClient(client.Options{})
		if err != nil {
			return err
		}
		defer cluster.Close()
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		text, err := read(ctx, cluster)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), text)
		}
		return err
	}
	return command
}

func newBalanceCommand() *cobra.Command {
	var assetText string
	command := &cobra.Command{
		Use:   "balance ACCOUNT",
		Short: "Print the balance of an address or a devnet wallet, after all accepted payments",
		Args:  cobra.ExactArgs(1),
	}
	addAssetFlag(command, &assetText)
	return newReadCommand(command, func(parser *argumentParser, arguments []string) readFunc {
		account, asset := parser.parseAccount("ACCOUNT", arguments[0]), parser.parseAsset(assetText)
		return func(ctx context.Context, cluster *client.Client) (string, error) {
			balance, err := cluster.GetAssetBalance(ctx, asset, account)
			return balance.String(), err
		}
	})
}

func newAccountCommand() *cobra.Command {
	freeze := newCallCommand(&cobra.Command{
		Use: "freeze ACCOUNT", Short: "Refuse all payments from and to an account", Args: cobra.ExactArgs(1),
	}, func(parser *argumentParser, arguments []string) client.Call {
		return client.NewFreezeCall(parser.parseAccount("ACCOUNT", arguments[0]))
	})
	unfreeze := newCallCommand(&cobra.Command{
		Use: "unfreeze ACCOUNT", Short: "End the freeze of an account", Args: cobra.ExactArgs(1),
	}, func(parser *argumentParser, arguments []string) client.Call {
		return client.NewUnfreezeCall(parser.parseAccount("ACCOUNT", arguments[0]))
	})
	var assetText string
	moveFunds := newCallCommand(&cobra.Command{
		Use: "move-funds FROZEN RECEIVER", Short: "Move all that a frozen account has of one asset",
		Args: cobra.ExactArgs(2),
	}, func(parser *argumentParser, arguments []string) client.Call {
		return client.NewMoveFrozenFundsCall(parser.parseAsset(assetText),
			parser.parseAccount("FROZEN", arguments[0]), parser.parseAccount("RECEIVER", arguments[1]))
	})
	addAssetFlag(moveFunds, &assetText)
	show := newReadCommand(&cobra.Command{
		Use: "show ACCOUNT", Short: "Print an account's balance and nonce, and whether it is frozen",
		Args: cobra.ExactArgs(1),
	}, prepareAccountRead)
	return newGroupCommand("account", "Show an account, or freeze it as the chain's authority",
		freeze, unfreeze, moveFunds, show)
}

func prepareAccountRead(parser *argumentParser, arguments []string) readFunc {
	account := parser.parseAccount("ACCOUNT", arguments[0])
	return func(ctx context.Context, cluster *client.Client) (string, error) {
		balance, err := cluster.GetBalance(ctx, account)
		if err != nil {
			return "", err
		}
		nonce, err := cluster.GetNonce(ctx, account)
		if err != nil {
			return "", err
		}
		isFrozen, err := cluster.IsFrozen(ctx, account)
		return fmt.Sprintf("address  %s\nbalance  %s\nnonce    %d\nfrozen   %t", account, balance, nonce, isFrozen), err
	}
}
