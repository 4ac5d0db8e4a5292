package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

func init() { registerCommand(newTokenCommand) }

type tokenFlags struct {
	directory  string
	addresses  []string
	isOperator bool
	lifetime   time.Duration
}

func newTokenCommand() *cobra.Command {
	var options tokenFlags
	command := &cobra.Command{
		Use:   "token (--address ADDRESS... | --operator)",
		Short: "Print a token for reading a private chain",
		Long: "Print a JSON Web Token, signed with the directory's token.key. Send it as\n" +
			"\"Authorization: Bearer TOKEN\", or as the query parameter \"token\".\n" +
			"docs/access.md says how a login service issues the same tokens.",
		Example: "  zanzibar token --address 0x... --expires 15m\n  zanzibar token --dir cluster --operator",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			token, err := options.issueToken()
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), token)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.directory, "dir", devnet.DefaultDirectory,
		"`directory` of a devnet, or one that \"zanzibar init\" wrote")
	flags.StringSliceVar(&options.addresses, "address", nil, "`address` that the token may read (repeatable)")
	flags.BoolVar(&options.isOperator, "operator", false, "let the token read everything")
	flags.DurationVar(&options.lifetime, "expires", time.Hour, "time until the token expires")
	command.MarkFlagsMutuallyExclusive("address", "operator")
	command.MarkFlagsOneRequired("address", "operator")
	return command
}

func (f *tokenFlags) issueToken() (string, error) {
	if f.lifetime <= 0 {
		return "", fmt.Errorf("--expires is %s, expected a positive duration", f.lifetime)
	}
	scope := access.Scope{IsOperator: f.isOperator}
	for _, text := range f.addresses {
		address, err := chain.ParseAddress(text)
		if err != nil {
			return "", fmt.Errorf("--address: %w", err)
		}
		scope.Addresses = append(scope.Addresses, address)
	}
	issuer, err := provision.OpenTokenIssuer(f.directory)
	if err != nil {
		return "", err
	}
	return issuer.IssueToken(scope, time.Now().Add(f.lifetime))
}
