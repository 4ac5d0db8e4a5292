package main

import (
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/client"
)

func init() { registerCommand(newHoldCommand) }

func newHoldCommand() *cobra.Command {
	var assetText string
	var duration time.Duration
	authorize := newCallCommand(&cobra.Command{
		Use:     "authorize ID PAYEE AMOUNT",
		Short:   "Set money aside for a payee. An ID is a text of up to 32 bytes, or 32 bytes in hex",
		Example: "  zanzibar hold authorize ride-17 4 2500 --from 3 --for 2h",
		Args:    cobra.ExactArgs(3),
	}, func(parser *argumentParser, arguments []string) client.Call {
		return client.NewAuthorizeCall(parser.parseHoldID(arguments[0]), client.Hold{
			Payee: parser.parseAccount("PAYEE", arguments[1]), Asset: parser.parseAsset(assetText),
			Amount: parser.parseAmount("AMOUNT", arguments[2]), ExpiresAt: time.Now().Add(duration),
		})
	})
	addAssetFlag(authorize, &assetText)
	authorize.Flags().DurationVar(&duration, "for", 24*time.Hour, "`time` after which the money returns, at most 744h")
	capture := newCallCommand(&cobra.Command{
		Use: "capture PAYER ID AMOUNT", Short: "Take held money as its payee, and return the rest",
		Args: cobra.ExactArgs(3),
	}, func(parser *argumentParser, arguments []string) client.Call {
		return client.NewCaptureCall(parser.parseAccount("PAYER", arguments[0]),
			parser.parseHoldID(arguments[1]), parser.parseAmount("AMOUNT", arguments[2]))
	})
	release := newCallCommand(&cobra.Command{
		Use: "release PAYER ID", Short: "Return held money, as its payee", Args: cobra.ExactArgs(2),
	}, func(parser *argumentParser, arguments []string) client.Call {
		return client.NewReleaseCall(parser.parseAccount("PAYER", arguments[0]), parser.parseHoldID(arguments[1]))
	})
	show := newReadCommand(&cobra.Command{
		Use: "show PAYER ID", Short: "Print a hold, whose amount is 0 once it has ended", Args: cobra.ExactArgs(2),
	}, prepareHoldRead)
	return newGroupCommand("hold", "Authorize, capture, release and show holds", authorize, capture, release, show)
}

// parseHoldID pads a text with zeros, as viem's stringToHex does with a size of 32.
func (p *argumentParser) parseHoldID(text string) (id common.Hash) {
	if id.UnmarshalText([]byte(text)) == nil {
		return id
	}
	if len(text) == 0 || len(text) > common.HashLength {
		p.recordError(fmt.Errorf("ID has %d bytes, expected a text of 1 to 32 bytes, or 0x and 64 hex digits",
			len(text)))
		return common.Hash{}
	}
	return common.Hash(common.RightPadBytes([]byte(text), common.HashLength))
}

func prepareHoldRead(parser *argumentParser, arguments []string) readFunc {
	payer, id := parser.parseAccount("PAYER", arguments[0]), parser.parseHoldID(arguments[1])
	return func(ctx context.Context, cluster *client.Client) (string, error) {
		hold, err := cluster.GetHold(ctx, payer, id)
		if err != nil {
			return "", err
		}
		return fmt.Sprintf("payee    %s\nasset    %s\namount   %s\nexpires  %s",
			hold.Payee, hold.Asset, hold.Amount, hold.ExpiresAt.Format(time.RFC3339)), nil
	}
}
