package devnet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	probeTimeout = time.Second
	pollInterval = 25 * time.Millisecond
	// leaderTimeout bounds the search for a leader, which is absent for a moment during a takeover.
	leaderTimeout = 10 * time.Second
)

// loopbackClient ignores the proxy settings of the environment.
var loopbackClient = &http.Client{Transport: &http.Transport{IdleConnTimeout: 10 * time.Second}}

// nodeStatus is the part of zanzibar_getStatus that the supervisor uses.
type nodeStatus struct {
	Leader        string `json:"leader"`
	Preconfirming bool   `json:"preconfirming"`
}

// requestJSON sends one request and decodes the body of a 200 answer into target, unless that is nil.
func requestJSON(ctx context.Context, method, url, body string, target any) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := loopbackClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answers %s", url, response.Status)
	}
	if target == nil {
		return nil
	}
	return json.NewDecoder(response.Body).Decode(target)
}

func fetchStatus(ctx context.Context, node *Node) (nodeStatus, error) {
	var response struct{ Result nodeStatus }
	err := requestJSON(ctx, http.MethodPost, node.RPCURL, `{"jsonrpc":"2.0","id":1,"method":"zanzibar_getStatus","params":[]}`, &response)
	return response.Result, err
}

func checkHealthy(ctx context.Context, node *Node) error {
	return requestJSON(ctx, http.MethodGet, node.GetMonitoringURL("/healthz"), "", nil)
}

func checkReady(ctx context.Context, node *Node) error {
	return requestJSON(ctx, http.MethodGet, node.GetMonitoringURL("/readyz"), "", nil)
}

// CheckPreconfirming returns nil if a producer or gateway serves reads and preconfirmations now.
func CheckPreconfirming(ctx context.Context, node *Node) error {
	if err := checkReady(ctx, node); err != nil {
		return err
	}
	status, err := fetchStatus(ctx, node)
	if err == nil && !status.Preconfirming {
		err = errors.New("zanzibar_getStatus says that it is not preconfirming")
	}
	return err
}

// findLeader asks the running producers until one of them says that it leads.
func findLeader(ctx context.Context, producers []*nodeProcess) (wire.NodeID, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	for {
		if leader := pollLeader(ctx, producers); leader != nil {
			return leader.id, nil
		}
		if ctxtime.Sleep(ctx, pollInterval) != nil {
			return wire.NodeID{}, fmt.Errorf("no running producer has named itself the leader for %s", leaderTimeout)
		}
	}
}

// pollLeader returns the producer that names itself the leader and that most producers name, or nil.
// In a partition that is the leader of the majority.
func pollLeader(ctx context.Context, producers []*nodeProcess) *nodeProcess {
	leaderNames := make([]string, len(producers))
	_ = forEachProcess(producers, func(producer *nodeProcess) error {
		if producer.describe().State != StateRunning {
			return nil
		}
		status, err := fetchStatus(ctx, &producer.description)
		leaderNames[producer.id.Index] = status.Leader
		return err
	})
	votes := map[string]int{}
	var candidates []*nodeProcess
	for index, name := range leaderNames {
		votes[name]++
		if name == producers[index].description.Name {
			candidates = append(candidates, producers[index])
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	return slices.MaxFunc(candidates, func(first, second *nodeProcess) int {
		return cmp.Compare(votes[first.description.Name], votes[second.description.Name])
	})
}
