package bench

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/node/starvation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// probeTimeout bounds a status call. A node that takes longer counts as not answering.
const probeTimeout = 300 * time.Millisecond

// Session is a script's view of the run in progress. One goroutine at a time uses it.
type Session struct {
	run *run
}

// NodeStatus is the answer to zanzibar_getStatus.
type NodeStatus struct {
	Leader                    string
	SealedHeight, FinalHeight hexutil.Uint64
	Preconfirming             bool
}

// GetTime returns the time since the start of the load.
func (s *Session) GetTime() time.Duration { return s.run.getTime() }

// GetStalenessGrace is that of checker.History, with the configuration changes from before the load.
func (s *Session) GetStalenessGrace(block uint64) time.Duration {
	return s.run.history.GetStalenessGrace(block)
}

// GetGenesis returns the parameters of the chain.
func (s *Session) GetGenesis() *chain.Genesis { return s.run.history.Genesis }

// Sleep reports whether duration passed before ctx ended.
func (s *Session) Sleep(ctx context.Context, duration time.Duration) bool {
	return ctxtime.Sleep(ctx, duration) == nil
}

// RecordFault adds an action that has been applied to the history.
func (s *Session) RecordFault(fault checker.Fault) {
	s.run.history.Faults = append(s.run.history.Faults, fault)
	s.run.logf("fault at %.2f s: %s", fault.BeganAt.Seconds(), fault.Text)
}

// RecordFinding adds evidence to the history.
func (s *Session) RecordFinding(finding checker.Finding) {
	s.run.history.Findings = append(s.run.history.Findings, finding)
}

// GetHeights returns the greatest heights that any node has announced.
func (s *Session) GetHeights() (sealedHeight, finalHeight uint64) { return s.run.heads.getHeights() }

// GetPaymentsSince returns a copy of the payments that were scheduled from start until now.
func (s *Session) GetPaymentsSince(start time.Duration) []checker.Payment {
	generator := s.run.generator
	firstIndex := generator.countDueAt(start)
	generator.mu.Lock()
	defer generator.mu.Unlock()
	return slices.Clone(generator.plan.payments[firstIndex:generator.mu.dueCount])
}

// CountConnectedReaders returns the number of readers that have a working stream and do not stall.
func (s *Session) CountConnectedReaders() int {
	count := 0
	for _, reader := range s.run.readers[:s.run.workload.ReaderCount] {
		if reader.isConnected.Load() {
			count++
		}
	}
	return count
}

// FetchStatus asks a producer or a gateway, by its index in the cluster, for its status.
func (s *Session) FetchStatus(ctx context.Context, node uint8) (NodeStatus, error) {
	var status NodeStatus
	client := s.run.clients.final[node]
	if client == nil {
		return status, errors.New("the node serves no wallet API")
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	err := client.CallContext(ctx, &status, "zanzibar_getStatus")
	return status, err
}

// IsReady reports whether /readyz of a node succeeds. On a producer it does only once the producer votes.
func (s *Session) IsReady(node uint8) bool {
	statusCode, _ := s.fetchPage(s.getReadinessURL(node))
	return statusCode == http.StatusOK
}

// IsStarved reports whether /readyz of a gateway fails for lack of CPU time.
func (s *Session) IsStarved(node uint8) bool {
	_, reason := s.fetchPage(s.getReadinessURL(node))
	return strings.HasPrefix(reason, starvation.ErrStarved.Error())
}

func (s *Session) getReadinessURL(node uint8) string {
	return strings.TrimSuffix(s.run.cluster.Nodes[node].MetricsURL, "/metrics") + "/readyz"
}

// IsAnswering reports whether a node of any role serves its metrics.
func (s *Session) IsAnswering(node uint8) bool {
	statusCode, _ := s.fetchPage(s.run.cluster.Nodes[node].MetricsURL)
	return statusCode != 0
}

// fetchPage returns the status code, or 0 if the request fails, and the start of the body.
func (s *Session) fetchPage(url string) (statusCode int, start string) {
	const maxStartBytes = 256
	client := *s.run.clients.httpClient
	client.Timeout = probeTimeout
	response, err := client.Get(url)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxStartBytes))
	return response.StatusCode, string(body)
}
