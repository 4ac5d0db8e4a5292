package statuspage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// Cluster is all that the page shows. Times are in seconds.
type Cluster struct {
	ServedBy      string  `json:"servedBy"`
	ChainID       uint64  `json:"chainId"`
	Interval      float64 `json:"interval"`
	GapLimit      float64 `json:"gapLimit"`
	TurnLength    uint64  `json:"turnLength"`
	ProducerCount int     `json:"producerCount"`
	BrokerQuorum  int     `json:"brokerQuorum"`
	members       membership.Configuration
	// ProgressBound is the age of progress at which a breaker opens.
	ProgressBound float64 `json:"progressBound"`

	// Severity and Summary describe the whole cluster, and Findings the nodes that are not healthy.
	Severity Severity `json:"severity"`
	Summary  string   `json:"summary"`
	Findings []string `json:"findings,omitempty"`
	Leader   string   `json:"leader,omitempty"`

	// HasChain is false if no producer or gateway reports its view. The figures from here to Voids are then unknown.
	HasChain     bool   `json:"hasChain"`
	SealedHeight uint64 `json:"sealedHeight"`
	FinalHeight  uint64 `json:"finalHeight"`
	// SealedAge is the time since any node first saw SealedHeight.
	SealedAge float64 `json:"sealedAge"`
	Gaps      []Gap   `json:"gaps,omitempty"`
	// ObservedSeconds is the span that Gaps cover. It is less than a minute after all nodes have restarted.
	ObservedSeconds float64 `json:"observedSeconds"`
	// PaymentRate is the number of payments per second in the recent blocks, however they were sent.
	PaymentRate float64 `json:"paymentRate"`
	// Latencies holds one element for each recent second, newest first. RecentLatency covers recentSecondCount of them.
	Latencies     []Latency         `json:"latencies,omitempty"`
	RecentLatency Latency           `json:"recentLatency"`
	Voids         []monitoring.Void `json:"voids,omitempty"`

	Producers []*Node `json:"producers,omitempty"`
	Brokers   []*Node `json:"brokers,omitempty"`
	Verifiers []*Node `json:"verifiers,omitempty"`
	Gateways  []*Node `json:"gateways,omitempty"`
}

// Node is one node's report, with a diagnosis.
type Node struct {
	Name string `json:"name"`
	URL  string `json:"url,omitempty"`
	Diagnosis
	// Report is nil if the node did not answer, and fetchError then says why.
	Report     *monitoring.Report `json:"report,omitempty"`
	fetchError error
	receivedAt time.Time
}

// Gap is the time between the first sightings, by any node, of a height and the previous height that any saw.
type Gap struct {
	Height  uint64  `json:"height"`
	Age     float64 `json:"age"`
	Seconds float64 `json:"seconds"`
}

// Latency summarizes the calls that waited for a confirmation, on all nodes.
type Latency struct {
	Rate float64 `json:"rate"`
	P50  float64 `json:"p50"`
	P99  float64 `json:"p99"`
}

const recentSecondCount = 5

func (s *server) getCluster() *Cluster {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.mu.builtAt) > cacheDuration {
		own := &Node{Name: s.Node.String(), Report: s.BuildReport(), receivedAt: time.Now()}
		s.mu.cluster = buildCluster(s.Genesis, fetchReports(context.Background(), s.Endpoints, map[wire.NodeID]*Node{s.Node: own}), time.Now())
		s.mu.cluster.ServedBy, s.mu.builtAt = own.Name, time.Now()
	}
	return s.mu.cluster
}

// FetchCluster returns what the page would show on a machine that is not a node.
// endpoints maps node names to the host:port of their metrics ports.
func FetchCluster(ctx context.Context, genesis *chain.Genesis, endpoints map[string]string) *Cluster {
	return buildCluster(genesis, fetchReports(ctx, endpoints, map[wire.NodeID]*Node{}), time.Now())
}

// ListNodes returns the producers, then the brokers, then the gateways, then the verifiers.
func (c *Cluster) ListNodes() []*Node {
	return slices.Concat(c.Producers, c.Brokers, c.Gateways, c.Verifiers)
}

// fetchReports adds the nodes of endpoints that are not yet in nodes, and returns nodes.
func fetchReports(ctx context.Context, endpoints map[string]string, nodes map[wire.NodeID]*Node) map[wire.NodeID]*Node {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var group sync.WaitGroup
	for name, endpoint := range endpoints {
		id, err := wire.ParseNodeID(name)
		if err != nil {
			continue
		}
		if known := nodes[id]; known != nil {
			known.URL = "http://" + endpoint
			continue
		}
		node := &Node{Name: name, URL: "http://" + endpoint}
		nodes[id] = node
		group.Go(func() {
			report := new(monitoring.Report)
			switch err := fetchJSON(ctx, node.URL+nodePath, report); {
			case errors.Is(err, context.DeadlineExceeded):
				node.fetchError = fmt.Errorf("no answer in %s", reportTimeout)
			case err != nil:
				node.fetchError = getRootCause(err)
			case report.Name != name:
				node.fetchError = fmt.Errorf("%s answers as %q", endpoint, report.Name)
			default:
				node.Report, node.receivedAt = report, time.Now()
			}
		})
	}
	group.Wait()
	return nodes
}

func getRootCause(err error) error {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err
}

func buildCluster(genesis *chain.Genesis, nodes map[wire.NodeID]*Node, now time.Time) *Cluster {
	interval := genesis.Interval().Seconds()
	c := &Cluster{
		ChainID: genesis.ChainID, Interval: interval, GapLimit: monitoring.MaxGapIntervals * interval,
		TurnLength: genesis.TurnLength, BrokerQuorum: genesis.BrokerQuorum(), members: genesis.Members(),
		ProducerCount: genesis.Members().Size(),
		ProgressBound: chain.Schedule{Genesis: genesis}.GetFreshnessBound(0).Seconds(),
	}
	lists := map[wire.Role]*[]*Node{wire.RoleProducer: &c.Producers, wire.RoleBroker: &c.Brokers, wire.RoleGateway: &c.Gateways, wire.RoleVerifier: &c.Verifiers}
	for _, id := range slices.SortedFunc(maps.Keys(nodes), func(first, second wire.NodeID) int { return cmp.Compare(first.Index, second.Index) }) {
		*lists[id.Role] = append(*lists[id.Role], nodes[id])
	}
	viewers := slices.DeleteFunc(slices.Concat(c.Producers, c.Gateways), func(node *Node) bool { return node.getView() == nil })
	c.HasChain = len(viewers) > 0
	for _, node := range viewers {
		c.ProgressBound = max(c.ProgressBound, node.getView().FreshnessBound)
	}
	c.mergeBlocks(viewers, now)
	c.mergeLatencies(viewers)
	c.diagnose()
	for _, node := range viewers {
		view := node.Report.Gateway
		view.Sightings, view.Latencies, view.LatencyMaxima, view.Voids = nil, nil, nil, nil
	}
	return c
}

// mergeBlocks compares ages and no wall clocks, so its error is the time that a report took to arrive.
func (c *Cluster) mergeBlocks(viewers []*Node, now time.Time) {
	ages, paymentCounts := map[uint64]float64{}, map[uint64]uint32{}
	var voids []monitoring.Void
	var newest *monitoring.GatewayReport
	for _, node := range viewers {
		view, reportAge := node.Report.Gateway, now.Sub(node.receivedAt).Seconds()
		for _, seen := range view.Sightings {
			ages[seen.Height] = max(ages[seen.Height], seen.Age+reportAge)
			paymentCounts[seen.Height] = max(paymentCounts[seen.Height], seen.PaymentCount)
		}
		voids = append(voids, view.Voids...)
		if newest == nil || cmp.Or(cmp.Compare(view.SealedHeight, c.SealedHeight), cmp.Compare(view.SealedAge, c.SealedAge)) > 0 {
			newest, c.SealedHeight, c.SealedAge = view, view.SealedHeight, view.SealedAge
		}
		c.FinalHeight = max(c.FinalHeight, view.FinalHeight)
	}
	// A block is no younger than a later one. This dates the blocks that only a lagging node still lists.
	heights, laterAge := slices.Sorted(maps.Keys(ages)), 0.0
	for _, height := range slices.Backward(heights) {
		laterAge = max(laterAge, ages[height])
		ages[height] = laterAge
	}
	// Nodes that catch up after a stop skip heights.
	for index, height := range heights {
		if index > 0 && ages[height] <= monitoring.HistorySeconds {
			c.Gaps = append(c.Gaps, Gap{Height: height, Age: ages[height], Seconds: ages[heights[index-1]] - ages[height]})
		}
	}
	c.ObservedSeconds = min(max(laterAge, c.SealedAge), monitoring.HistorySeconds)
	c.PaymentRate, c.Voids = c.computePaymentRate(paymentCounts), monitoring.MergeVoids(voids, c.FinalHeight)
}

// computePaymentRate divides the payments of the recent blocks by their gaps. c.Gaps must be set.
func (c *Cluster) computePaymentRate(paymentCounts map[uint64]uint32) float64 {
	var paymentCount, seconds float64
	for _, gap := range c.Gaps {
		if gap.Age <= max(recentSecondCount, c.GapLimit) {
			paymentCount, seconds = paymentCount+float64(paymentCounts[gap.Height]), seconds+gap.Seconds
		}
	}
	if paymentCount == 0 {
		return 0
	}
	return paymentCount / max(seconds, c.Interval)
}

func (c *Cluster) mergeLatencies(viewers []*Node) {
	// An estimate within a wide bucket can exceed every latency that occurred.
	summarize := func(counts monitoring.LatencyCounts, maximum, secondCount float64) Latency {
		return Latency{Rate: float64(counts.Sum()) / secondCount, P50: min(counts.EstimateQuantile(0.5), maximum), P99: min(counts.EstimateQuantile(0.99), maximum)}
	}
	var recent monitoring.LatencyCounts
	var recentMaximum float64
	for age := range monitoring.HistorySeconds {
		var second monitoring.LatencyCounts
		var maximum float64
		for _, node := range viewers {
			if view := node.Report.Gateway; age < min(len(view.Latencies), len(view.LatencyMaxima)) {
				second.Add(view.Latencies[age])
				maximum = max(maximum, view.LatencyMaxima[age])
			}
		}
		c.Latencies = append(c.Latencies, summarize(second, maximum, 1))
		if age < recentSecondCount {
			recent.Add(second)
			recentMaximum = max(recentMaximum, maximum)
		}
	}
	c.RecentLatency = summarize(recent, recentMaximum, recentSecondCount)
}
