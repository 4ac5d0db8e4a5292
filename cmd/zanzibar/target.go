package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
	"github.com/zamora-pay/zanzibar/internal/tools/endpoints"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

// issuedTokenLifetime exceeds any plausible difference between the clocks of a workstation and a node.
const issuedTokenLifetime = 15 * time.Minute

// clusterTarget holds the flags with which send, status and verify find a cluster.
type clusterTarget struct {
	directory string
	urls      []string
	tokenPath string
	flags     *pflag.FlagSet
}

func (t *clusterTarget) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&t.directory, "dir", devnet.DefaultDirectory, "`directory` of a running devnet, or one that \"zanzibar init\" wrote")
	command.Flags().StringSliceVar(&t.urls, "url", nil, "`URL` of a gateway or producer, in place of the nodes of --dir (repeatable)")
	t.flags = command.Flags()
	addTokenFlag(t.flags, &t.tokenPath)
}

func addTokenFlag(flags *pflag.FlagSet, path *string) {
	flags.StringVar(path, "token-file", "", "`file` with a token for a private chain, read again for each renewal "+
		"(default: $"+client.TokenVariable+", or else a token from the key in --dir)")
}

// findTokenSource signs for the nodes of --url only if --dir is given too, so that no stranger gets an operator token.
func (t *clusterTarget) findTokenSource() (client.TokenSource, error) {
	source, err := client.FindTokenSource(t.tokenPath)
	if source != nil || err != nil || len(t.urls) > 0 && !t.flags.Changed("dir") {
		return source, err
	}
	issuer, err := provision.OpenTokenIssuer(t.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return func(context.Context) (string, error) {
		return issuer.IssueToken(access.Scope{IsOperator: true}, time.Now().Add(issuedTokenLifetime))
	}, err
}

func (t *clusterTarget) loadNodes() ([]endpoints.Node, error) {
	if len(t.urls) == 0 {
		return endpoints.Load(t.directory)
	}
	var nodes []endpoints.Node
	for _, url := range t.urls {
		name, _, _ := strings.Cut(url, "?") // The query may hold a token.
		nodes = append(nodes, endpoints.Node{Name: name, RPCURL: url})
	}
	return nodes, nil
}

func (t *clusterTarget) newClient(options client.Options) (*client.Client, error) {
	nodes, err := t.loadNodes()
	if err != nil {
		return nil, err
	}
	options.Token, err = t.findTokenSource()
	if err != nil {
		return nil, err
	}
	return client.New(endpoints.ListRPCURLs(nodes), options)
}

// waitForFinalView finds the newest final block. A node that is cut off would report an old one as the newest.
func waitForFinalView(ctx context.Context, cluster *client.Client, timeout time.Duration) (*client.FinalView, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	view, err := cluster.WaitForFinalView(ctx)
	if err != nil {
		return nil, fmt.Errorf("find the newest final block: %w", err)
	}
	return view, nil
}
