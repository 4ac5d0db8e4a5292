package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
	"github.com/zamora-pay/zanzibar/internal/tools/endpoints"
)

// clusterTarget holds the flags with which send, status and verify find a cluster.
type clusterTarget struct {
	directory string
	urls      []string
}

func (t *clusterTarget) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&t.directory, "dir", devnet.DefaultDirectory, "`directory` of a running devnet, or one that \"zanzibar init\" wrote")
	command.Flags().StringSliceVar(&t.urls, "url", nil, "`URL` of a gateway or producer, in place of the nodes of --dir (repeatable)")
}

func (t *clusterTarget) loadNodes() ([]endpoints.Node, error) {
	if len(t.urls) == 0 {
		return endpoints.Load(t.directory)
	}
	var nodes []endpoints.Node
	for _, url := range t.urls {
		nodes = append(nodes, endpoints.Node{Name: url, RPCURL: url})
	}
	return nodes, nil
}

func (t *clusterTarget) newClient(options client.Options) (*client.Client, error) {
	nodes, err := t.loadNodes()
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
