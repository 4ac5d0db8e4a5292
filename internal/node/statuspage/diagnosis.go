package statuspage

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
)

// Severity selects the color of a state.
type Severity string

// The severities.
const (
	SeverityOK       Severity = "ok"
	SeverityWarning  Severity = "warning"
	SeverityCritical Severity = "critical"
)

// The states in which a node's report does not describe a running state machine.
const (
	stateStarting = "starting"
	stateStalled  = "stalled"
)

// stateBackfilling is that of a producer that votes, and lacks older blocks.
const stateBackfilling = "backfilling"

// stateRefusing is that of a producer that votes, and refuses every payment in its turns.
const stateRefusing = "refusing"

// stateNotReady is that of a node that fails /readyz and is otherwise healthy.
const stateNotReady = "not ready"

// Diagnosis is a node's state in a word or two, and the evidence for it.
type Diagnosis struct {
	Severity Severity `json:"severity"`
	State    string   `json:"state"`
	Evidence string   `json:"evidence,omitempty"`
}

func (c *Cluster) diagnose() {
	servingBrokerCount := 0
	for _, node := range c.Brokers {
		node.diagnose(c.diagnoseBroker)
		if node.Severity != SeverityCritical && node.Report.Broker != nil && !node.Report.Broker.IsRecovering && node.Report.Broker.Impairment == "" {
			servingBrokerCount++
		}
	}
	for _, node := range c.Gateways {
		node.diagnose(func(report *monitoring.Report) Diagnosis {
			return c.diagnoseGateway(report.Gateway, servingBrokerCount >= c.BrokerQuorum)
		})
	}
	isQuorumLost := findBestService(c.ListNodes()) == serviceProvisional
	for _, node := range c.Producers {
		node.diagnose(diagnoseProducer)
		// Without a quorum every node fails /readyz, and the fault is with the producers that cannot vote.
		if isQuorumLost && node.State == stateNotReady {
			node.Diagnosis = Diagnosis{SeverityOK, node.Report.Producer.Role, "Can vote, and waits for a quorum."}
		}
	}
	for _, node := range c.Verifiers {
		node.diagnose(func(*monitoring.Report) Diagnosis { return Diagnosis{SeverityOK, "ready", ""} })
	}
	c.diagnoseLinks()
	leader := c.findLeader()
	if leader != nil {
		c.Leader = leader.Name
	} else {
		c.Leader = c.findProvenLeader()
	}
	c.Findings = c.listFindings()
	c.Severity, c.Summary = c.summarize(leader != nil && leader.Report.Producer.Role == rotation.RoleSolo.String())
}

// IsWorking reports whether the node does its part in a preconfirmation: it votes, acks or relays.
func (n *Node) IsWorking() bool { return n.Severity == SeverityOK || n.State == stateBackfilling }

// findLeader returns the producer that seals, or nil. One with a quorum outranks a solo producer of any epoch.
func (c *Cluster) findLeader() *Node {
	sealers := slices.DeleteFunc(slices.Clone(c.Producers), func(node *Node) bool {
		return node.Report == nil || node.Report.Producer == nil || node.Report.Producer.Role == rotation.RoleFollower.String()
	})
	if len(sealers) == 0 {
		return nil
	}
	return slices.MaxFunc(sealers, func(first, second *Node) int {
		return cmp.Or(cmp.Compare(min(first.getService(), serviceFinal), min(second.getService(), serviceFinal)),
			cmp.Compare(first.Report.Producer.Generation, second.Report.Producer.Generation), cmp.Compare(first.Report.Producer.Epoch, second.Report.Producer.Epoch))
	})
}

// findProvenLeader returns the leader in the freshest view that a quorum vouches for, or "". During a handover,
// each producer may report before or after its turn.
func (c *Cluster) findProvenLeader() string {
	viewers := slices.DeleteFunc(c.ListNodes(), func(node *Node) bool {
		return node.getService() < serviceFinal || node.getView().Leader == ""
	})
	if len(viewers) == 0 {
		return ""
	}
	return slices.MinFunc(viewers, func(first, second *Node) int {
		return cmp.Compare(first.getView().LeaderProgressAge, second.getView().LeaderProgressAge)
	}).getView().Leader
}

// diagnose handles the states that all roles share, and leaves the rest to diagnoseRole.
func (n *Node) diagnose(diagnoseRole func(*monitoring.Report) Diagnosis) {
	if n.Report == nil {
		n.Diagnosis = Diagnosis{SeverityCritical, "unreachable", n.fetchError.Error()}
		return
	}
	for loop, age := range n.Report.LoopAges {
		if age > monitoring.StallThreshold.Seconds() {
			n.Diagnosis = Diagnosis{SeverityCritical, stateStalled, fmt.Sprintf("The %s event loop has not run for %.1f s.", loop, age)}
			return
		}
	}
	if n.Diagnosis = diagnoseRole(n.Report); n.Severity == SeverityOK && n.Report.NotReadyReason != "" {
		n.Diagnosis = Diagnosis{SeverityWarning, stateNotReady, "Fails /readyz: " + n.Report.NotReadyReason + "."}
	}
}

var starting = Diagnosis{SeverityWarning, stateStarting, "Loading its state."}

func (c *Cluster) diagnoseBroker(report *monitoring.Report) Diagnosis {
	switch broker := report.Broker; {
	case broker == nil:
		return starting
	case broker.IsRecovering:
		return Diagnosis{SeverityWarning, "recovering", "Sends no acks until it has caught up."}
	case broker.ProgressAge > c.Interval:
		return Diagnosis{SeverityWarning, "stale", fmt.Sprintf("No new heartbeat for %.1f s.", broker.ProgressAge)}
	case broker.Impairment != "":
		return Diagnosis{SeverityWarning, "impaired", "Sends no acks: " + broker.Impairment + "."}
	default:
		return Diagnosis{SeverityOK, "current", ""}
	}
}

func (c *Cluster) diagnoseGateway(view *monitoring.GatewayReport, areBrokersServing bool) Diagnosis {
	if view == nil {
		return starting
	}
	// quorumAge is the age of the newest progress that a majority of the brokers have proven.
	quorumAge := 0.0
	if ages := slices.Sorted(slices.Values(view.BrokerProgressAges)); len(ages) >= c.BrokerQuorum {
		quorumAge = ages[c.BrokerQuorum-1]
	}
	switch {
	case view.IsPreconfirming:
		return Diagnosis{SeverityOK, "fresh", ""}
	case !view.IsProvisionalFresh:
		return diagnoseStaleView(view)
	case quorumAge > c.ProgressBound && areBrokersServing:
		return Diagnosis{SeverityCritical, "frozen", fmt.Sprintf("No progress from a broker majority for %.1f s.", quorumAge)}
	case !view.IsFinalFresh:
		return Diagnosis{SeverityWarning, "provisional", "Serves /provisional only."}
	default:
		return Diagnosis{SeverityWarning, "final only", "Confirms at each seal."}
	}
}

func diagnoseStaleView(view *monitoring.GatewayReport) Diagnosis {
	if view.OutageReason != "" {
		return Diagnosis{SeverityCritical, "stale", "A leader answers, but " + view.OutageReason + "."}
	}
	return Diagnosis{SeverityCritical, "stale", fmt.Sprintf("No proof from a leader for %.1f s.", view.LeaderProgressAge)}
}

func diagnoseProducer(report *monitoring.Report) Diagnosis {
	switch producer := report.Producer; {
	case producer == nil:
		return starting
	case producer.NeedsDiskConfirmation:
		return Diagnosis{SeverityCritical, "unconfirmed disk",
			"Does not vote until more producers have answered, or an operator runs zanzibar confirm-disk."}
	case producer.Role == rotation.RoleSolo.String() && (producer.NeedsRecovery || !producer.IsVoter):
		return Diagnosis{SeverityCritical, "solo, cannot vote",
			"Seals provisional blocks. Its disk may lack votes, so it counts toward no quorum until it has recovered."}
	case producer.Role == rotation.RoleSolo.String():
		return Diagnosis{SeverityCritical, "solo", "Seals provisional blocks without a quorum."}
	case producer.NeedsRecovery:
		return Diagnosis{SeverityWarning, "needs recovery",
			"Does not vote until a majority of the producers, not counting itself, have answered with intact disks."}
	case !producer.IsVoter:
		return Diagnosis{SeverityWarning, "recovering", "Does not vote until it has caught up."}
	case report.Gateway != nil && !report.Gateway.IsProvisionalFresh:
		return diagnoseStaleView(report.Gateway)
	case producer.Impairment != "":
		return Diagnosis{SeverityWarning, "impaired", "Cannot vote: " + producer.Impairment + "."}
	case producer.RefusalReason != "":
		return Diagnosis{SeverityCritical, stateRefusing, "Refuses payments in its turns: " + producer.RefusalReason + "."}
	case producer.MissingBlockCount > 0:
		return Diagnosis{SeverityWarning, stateBackfilling,
			fmt.Sprintf("Lacks %d older blocks, so keep its peers' disks.", producer.MissingBlockCount)}
	default:
		return Diagnosis{SeverityOK, producer.Role, ""}
	}
}
