// Package clusterstatus asks every node of a cluster for its state, and prints the answers.
package clusterstatus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/zamora-pay/zanzibar/internal/endpoints"
)

const (
	// probeTimeout outlasts the 500 ms for which a stale node holds a read.
	probeTimeout   = 1500 * time.Millisecond
	maxDetailBytes = 160
)

// State is the health of one node.
type State string

// The states.
const (
	StateReady State = "ready"
	// StateNotReady means that the node runs, but is stale or catching up.
	StateNotReady State = "not ready"
	StateDown     State = "down"
)

// NodeStatus is what one node answered.
type NodeStatus struct {
	endpoints.Node
	State State `json:"state"`
	// Detail says why the node is not ready.
	Detail string `json:"detail,omitempty"`
	// Chain is nil for a broker, and for a node that did not answer.
	Chain *ChainStatus `json:"chain,omitempty"`
}

// ChainStatus is the result of zanzibar_getStatus.
type ChainStatus struct {
	Leader        string   `json:"leader"`
	SealedHeight  uint64   `json:"sealedHeight"`
	FinalHeight   uint64   `json:"finalHeight"`
	Preconfirming bool     `json:"preconfirming"`
	LogGateways   []string `json:"logGateways"`
}

// Collect probes all nodes at once. The result is in the order of nodes.
func Collect(ctx context.Context, nodes []endpoints.Node) []NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	statuses := make([]NodeStatus, len(nodes))
	var probes sync.WaitGroup
	for index, node := range nodes {
		statuses[index].Node = node
		probes.Go(func() {
			if err := statuses[index].probe(ctx); err != nil {
				statuses[index].State, statuses[index].Detail = StateDown, describeFailure(err)
			}
		})
	}
	probes.Wait()
	return statuses
}

func (s *NodeStatus) probe(ctx context.Context) error {
	if s.RPCURL == "" {
		return s.probeReadiness(ctx)
	}
	node, err := rpc.DialContext(ctx, s.RPCURL)
	if err != nil {
		return err
	}
	defer node.Close()
	var answer struct {
		ChainStatus
		Role         string         `json:"role"`
		SealedHeight hexutil.Uint64 `json:"sealedHeight"`
		FinalHeight  hexutil.Uint64 `json:"finalHeight"`
	}
	if err := node.CallContext(ctx, &answer, "zanzibar_getStatus"); err != nil {
		return err
	}
	s.Role, s.Chain = answer.Role, &answer.ChainStatus
	s.Chain.SealedHeight, s.Chain.FinalHeight = uint64(answer.SealedHeight), uint64(answer.FinalHeight)
	if s.MetricsURL != "" && s.probeReadiness(ctx) == nil {
		return nil
	}
	// Without the metrics port, a read at the head gives the verdict of /readyz.
	s.State = StateReady
	if err := node.CallContext(ctx, new(hexutil.Uint64), "eth_blockNumber"); err != nil {
		s.State, s.Detail = StateNotReady, describeFailure(err)
	}
	return nil
}

func (s *NodeStatus) probeReadiness(ctx context.Context) error {
	address, err := url.Parse(s.MetricsURL)
	if err != nil {
		return err
	}
	address.Path = "/readyz"
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxDetailBytes))
	if s.State = StateReady; response.StatusCode != http.StatusOK {
		s.State, s.Detail = StateNotReady, cmp.Or(strings.Join(strings.Fields(string(body)), " "), response.Status)
	}
	return err
}

func describeFailure(err error) string {
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Sprintf("no answer in %s", probeTimeout)
	}
	if socketError, isSocketError := errors.AsType[*net.OpError](err); isSocketError {
		return socketError.Err.Error()
	}
	return err.Error()
}
