package scenario

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/tools/bench"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
)

// slowLatency is far above the latency of a healthy cluster on loopback.
const slowLatency = 45 * time.Millisecond

// observation looks at the cluster after one action, as a client does.
type observation struct {
	ctx       context.Context
	session   *bench.Session
	cluster   *bench.Cluster
	directory string
	// nodes holds the first node list of the action, and since is when the action was in force.
	nodes []uint8
	since time.Duration
	// sealedHeight is the newest seal that had been seen at the end of the action.
	sealedHeight uint64
}

type effect struct {
	description string
	isObserved  func(*observation) bool
}

var effects = map[string]effect{
	"down": {"the nodes do not answer", func(o *observation) bool {
		return !slices.Contains(mapConcurrently(o.nodes, o.session.IsAnswering), true)
	}},
	"up": {"the nodes answer", func(o *observation) bool {
		return !slices.Contains(mapConcurrently(o.nodes, o.session.IsAnswering), false)
	}},
	"ready": {"the nodes are ready, and the producers among them vote", func(o *observation) bool {
		return !slices.Contains(mapConcurrently(o.nodes, o.session.IsReady), false)
	}},
	"starved": {"the nodes fail their readiness check for lack of CPU time", func(o *observation) bool {
		return !slices.Contains(mapConcurrently(o.nodes, o.session.IsStarved), false)
	}},
	"finality": {"the blocks that were sealed before the action are final", func(o *observation) bool {
		_, finalHeight := o.session.GetHeights()
		return finalHeight >= o.sealedHeight
	}},
	"stale": {"the nodes answer and are not preconfirming", func(o *observation) bool {
		return !slices.ContainsFunc(o.fetchStatuses(o.nodes), func(status *bench.NodeStatus) bool { return status == nil || status.Preconfirming })
	}},
	"frozen-answers": {"the nodes have answered producers from a frozen window", func(o *observation) bool {
		answerCounts, _ := devnet.CountFrozenAnswers(o.ctx, o.directory)
		return slices.ContainsFunc(o.nodes, func(node uint8) bool { return answerCounts[o.cluster.Nodes[node].Name] > 0 })
	}},
	"log-down": {"no node is preconfirming", func(o *observation) bool {
		return !slices.ContainsFunc(o.fetchAllStatuses(), func(status *bench.NodeStatus) bool { return status != nil && status.Preconfirming })
	}},
	"all-current": {"every producer and gateway has the newest final block", func(o *observation) bool {
		sealedHeight, _ := o.session.GetHeights()
		return !slices.ContainsFunc(o.fetchAllStatuses(), func(status *bench.NodeStatus) bool {
			return status == nil || uint64(status.FinalHeight) < sealedHeight
		})
	}},
	"solo": {"a node is two or more provisional blocks ahead of its final block", func(o *observation) bool {
		return slices.ContainsFunc(o.fetchAllStatuses(), func(status *bench.NodeStatus) bool {
			return status != nil && status.SealedHeight >= status.FinalHeight+2
		})
	}},
	"off-schedule": {"another producer leads in the turn of the nodes", func(o *observation) bool {
		return slices.ContainsFunc(o.fetchAllStatuses(), func(status *bench.NodeStatus) bool {
			if status == nil || status.Leader == "" {
				return false
			}
			// Both neighbours of the seal are in the turn, so this is no ordinary handover.
			owner := getTurnOwnerName(o.session.GetGenesis(), uint64(status.SealedHeight))
			return o.includesNode(owner) && status.Leader != owner && getTurnOwnerName(o.session.GetGenesis(), uint64(status.SealedHeight)+1) == owner
		})
	}},
	"preconfirmations": {"a new payment is preconfirmed", func(o *observation) bool {
		return o.countPayments(o.since, func(payment *checker.Payment) bool { return payment.Outcome == checker.OutcomePreconfirmed }) > 0
	}},
	"final-only": {"new payments become final, and none is preconfirmed", func(o *observation) bool {
		start := o.since + o.session.GetStalenessGrace(o.sealedHeight+1)
		return o.countPayments(start, func(payment *checker.Payment) bool { return payment.Outcome == checker.OutcomeFinal }) > 0 &&
			o.countPayments(start, func(payment *checker.Payment) bool { return payment.Outcome == checker.OutcomePreconfirmed }) == 0
	}},
	"slow": {"1% or more of the new payments take over " + slowLatency.String(), func(o *observation) bool {
		slowCount := o.countPayments(o.since, func(payment *checker.Payment) bool { return payment.Latency.Duration() > slowLatency })
		return slowCount > 0 && slowCount*100 >= len(o.session.GetPaymentsSince(o.since))
	}},
	"large-payments": {"large payments are confirmed, and one over the size limit is refused", func(o *observation) bool {
		return o.countPayments(0, func(payment *checker.Payment) bool {
			return payment.Flags&checker.FlagLarge != 0 && payment.Outcome.IsConfirmed()
		}) > 0 &&
			o.countPayments(0, func(payment *checker.Payment) bool {
				return payment.Flags&checker.FlagOversized != 0 && payment.Outcome == checker.OutcomeInvalid
			}) > 0
	}},
	"conflicts": {"one of two payments with the same nonce is refused", func(o *observation) bool {
		return o.countPayments(0, func(payment *checker.Payment) bool {
			return payment.Flags&checker.FlagConflict != 0 && payment.Outcome == checker.OutcomeInvalid
		}) > 0
	}},
	"readers-connected":    {"readers receive events", func(o *observation) bool { return o.session.CountConnectedReaders() > 0 }},
	"readers-disconnected": {"no reader receives events", func(o *observation) bool { return o.session.CountConnectedReaders() == 0 }},
}

// impliedEffects are checked after the actions that act on processes.
var impliedEffects = map[string]string{
	"stop": "down", "kill": "down", "pause": "down", "wipe": "down", "start": "up", "resume": "up", devnet.ThrottleAction: "up",
}

func listEffectNames() []string { return slices.Sorted(maps.Keys(effects)) }

func getTurnOwnerName(genesis *chain.Genesis, block uint64) string {
	return formatProducerName(genesis.Members().GetTurnOwner(block, genesis.TurnLength))
}

func mapConcurrently[Result any](nodes []uint8, probe func(node uint8) Result) []Result {
	results := make([]Result, len(nodes))
	var probes sync.WaitGroup
	for index, node := range nodes {
		probes.Go(func() { results[index] = probe(node) })
	}
	probes.Wait()
	return results
}

func (o *observation) includesNode(name string) bool {
	return slices.ContainsFunc(o.nodes, func(node uint8) bool { return o.cluster.Nodes[node].Name == name })
}

// fetchStatuses returns nil for a node that does not answer.
func (o *observation) fetchStatuses(nodes []uint8) []*bench.NodeStatus {
	return mapConcurrently(nodes, func(node uint8) *bench.NodeStatus {
		if status, err := o.session.FetchStatus(o.ctx, node); err == nil {
			return &status
		}
		return nil
	})
}

func (o *observation) fetchAllStatuses() []*bench.NodeStatus {
	nodes, _ := o.cluster.Select("producers,gateways")
	return o.fetchStatuses(nodes)
}

func (o *observation) countPayments(start time.Duration, isCounted func(*checker.Payment) bool) int {
	count := 0
	for _, payment := range o.session.GetPaymentsSince(start) {
		if isCounted(&payment) {
			count++
		}
	}
	return count
}
