package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/client"
)

func init() { registerCommand(newAssetCommand) }

func newAssetCommand() *cobra.Command {
	mint := newCallCommand(&cobra.Command{
		Use: "mint ASSET RECEIVER AMOUNT", Short: "Create money, as the asset's issuer", Args: cobra.ExactArgs(3),
	}, func(parser *argumentParser, arguments []string) client.Call {
		return client.NewMintCall(parser.parseAsset(arguments[0]),
			parser.parseAccount("RECEIVER", arguments[1]), parser.parseAmount("AMOUNT", arguments[2]))
	})
	burn := newCallCommand(&cobra.Command{
		Use: "burn ASSET AMOUNT", Short: "Destroy money of the asset's issuer", Args: cobra.ExactArgs(2),
	}, func(parser *argumentParser, arguments []string) client.Call {
		return client.NewBurnCall(parser.parseAsset(arguments[0]), parser.parseAmount("AMOUNT", arguments[1]))
	})
	approve := newCallCommand(&cobra.Command{
		Use: "approve ASSET SPENDER AMOUNT", Short: "Set how much another account may take", Args: cobra.ExactArgs(3),
	}, func(parser *argumentParser, arguments []string) client.Call {
		return client.NewApproveCall(parser.parseAsset(arguments[0]),
			parser.parseAccount("SPENDER", arguments[1]), parser.parseAmount("AMOUNT", arguments[2]))
	})
	show := newReadCommand(&cobra.Command{
		Use: "show ASSET", Short: "Print an asset's name, issuer and supply", Args: cobra.ExactArgs(1),
	}, prepareAssetRead)
	return newGroupCommand("asset", "Create, mint, burn and show assets",
		newCreateAssetCommand(), mint, burn, approve, show)
}

func newCreateAssetCommand() *cobra.Command {
	var name, symbol, issuer string
	var decimals uint8
	command := newCallCommand(&cobra.Command{
		Use:   "create --name NAME --symbol SYMBOL --decimals N --issuer ACCOUNT",
		Short: "Create an asset, as the chain's authority, and print its address after \"asset\"",
		Example: "  USD=$(zanzibar asset create --name 'US dollar' --symbol USD --decimals 2 --issuer 0 |\n" +
			"    awk '$1 == \"asset\" { print $2 }')",
		Args: cobra.NoArgs,
	}, func(parser *argumentParser, _ []string) client.Call {
		return client.NewCreateAssetCall(name, symbol, decimals, parser.parseAccount("--issuer", issuer))
	})
	command.Flags().StringVar(&name, "name", "", "`name` of the asset")
	command.Flags().StringVar(&symbol, "symbol", "", "`symbol` of the asset")
	command.Flags().Uint8Var(&decimals, "decimals", 0, "`number` of decimal places that wallets show")
	command.Flags().StringVar(&issuer, "issuer", "", "`account` that mints and burns")
	// None of these can be changed later, so none has a default.
	for _, flagName := range []string{"name", "symbol", "decimals", "issuer"} {
		cobra.CheckErr(command.MarkFlagRequired(flagName))
	}
	return command
}

func prepareAssetRead(parser *argumentParser, arguments []string) readFunc {
	address := parser.parseAsset(arguments[0])
	return func(ctx context.Context, cluster *client.Client) (string, error) {
		asset, err := cluster.GetAsset(ctx, address)
		if err != nil {
			return "", err
		}
		return fmt.Sprintf("name      %q\nsymbol    %q\ndecimals  %d\nissuer    %s\nsupply    %s",
			asset.Name, asset.Symbol, asset.Decimals, asset.Issuer, asset.TotalSupply), nil
	}
}
