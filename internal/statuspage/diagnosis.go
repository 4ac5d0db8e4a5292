package statuspage

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zamora-pay/zanzibar/internal/monitoring"
	"github.com/zamora-pay/zanzibar/internal/rotation"
)

// progressBound is the bound of the gateways' and producers' breakers. It scales with the interval.
const progressBound = 250 * time.Millisecond

// Severity selects the color of a state.
type Severity string

// The severities.
const (
	SeverityOK       Severity = "ok"
	SeverityWarning  Severity = "warning"
	SeverityCritical Severity = "critical"
)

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
		if node.Severity != SeverityCritical && node.Report.Broker != nil && !node.Report.Broker.IsRecovering {
			servingBrokerCount++
		}
	}
	for _, node := range c.Gateways {
		node.diagnose(func(report *monitoring.Report) Diagnosis {
			return c.diagnoseGateway(report.Gateway, servingBrokerCount >= c.BrokerQuorum)
		})
	}
	var leader *monitoring.ProducerReport
	for _, node := range c.Producers {
		node.diagnose(diagnoseProducer)
		if node.Report == nil || node.Report.Producer == nil {
			continue
		}
		if report := node.Report.Producer; report.Role != rotation.RoleFollower.String() && (leader == nil || report.Epoch > leader.Epoch) {
			leader, c.Leader = report, node.Name
		}
	}
	c.summarize(leader)
}

// diagnose handles the states that all roles share, and leaves the rest to diagnoseRole.
func (n *Node) diagnose(diagnoseRole func(*monitoring.Report) Diagnosis) {
	if n.Report == nil {
		n.Diagnosis = Diagnosis{SeverityCritical, "unreachable", n.fetchError.Error()}
		return
	}
	for loop, age := range n.Report.LoopAges {
		if age > monitoring.StallThreshold.Seconds() {
			n.Diagnosis = Diagnosis{SeverityCritical, "stalled", fmt.Sprintf("The %s event loop has not run for %.1f s.", loop, age)}
			return
		}
	}
	n.Diagnosis = diagnoseRole(n.Report)
}

var starting = Diagnosis{SeverityWarning, "starting", "Loading its state."}

func (c *Cluster) diagnoseBroker(report *monitoring.Report) Diagnosis {
	switch broker := report.Broker; {
	case broker == nil:
		return starting
	case broker.IsRecovering:
		return Diagnosis{SeverityWarning, "recovering", "Sends no acks until it has caught up."}
	case broker.ProgressAge > c.Interval:
		return Diagnosis{SeverityWarning, "stale", fmt.Sprintf("No new heartbeat for %.1f s.", broker.ProgressAge)}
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
	case quorumAge > c.ProgressBound && areBrokersServing:
		return Diagnosis{SeverityCritical, "frozen", fmt.Sprintf("No progress from a broker majority for %.1f s.", quorumAge)}
	case !view.IsProvisionalFresh:
		return Diagnosis{SeverityCritical, "stale", fmt.Sprintf("No proof from a leader for %.1f s.", view.LeaderProgressAge)}
	case !view.IsFinalFresh:
		return Diagnosis{SeverityWarning, "provisional", "Serves /provisional only."}
	default:
		return Diagnosis{SeverityWarning, "final only", "Confirms at each seal."}
	}
}

func diagnoseProducer(report *monitoring.Report) Diagnosis {
	switch producer := report.Producer; {
	case producer == nil:
		return starting
	case producer.Role == rotation.RoleSolo.String():
		return Diagnosis{SeverityCritical, "solo", "Seals provisional blocks without a quorum."}
	case producer.NeedsRecovery:
		return Diagnosis{SeverityWarning, "needs recovery", "Does not vote until two unmarked producers have answered."}
	case !producer.IsVoter:
		return Diagnosis{SeverityWarning, "recovering", "Does not vote until it has caught up."}
	case producer.MissingBlockCount > 0:
		return Diagnosis{SeverityWarning, "backfilling", fmt.Sprintf("Lacks %d older blocks, so keep its peers' disks.", producer.MissingBlockCount)}
	default:
		return Diagnosis{SeverityOK, producer.Role, ""}
	}
}

func (c *Cluster) summarize(leader *monitoring.ProducerReport) {
	var states []string
	namesByState := map[string][]string{}
	var hasView, isFinalFresh, isPreconfirming bool
	for _, severity := range []Severity{SeverityCritical, SeverityWarning, SeverityOK} {
		for _, node := range c.ListNodes() {
			if node.Severity != severity {
				continue
			}
			if severity != SeverityOK {
				if namesByState[node.State] == nil {
					states = append(states, node.State)
				}
				namesByState[node.State] = append(namesByState[node.State], node.Name)
			}
			if node.Report != nil && node.Report.Gateway != nil {
				view := node.Report.Gateway
				hasView, isFinalFresh, isPreconfirming = true, isFinalFresh || view.IsFinalFresh, isPreconfirming || view.IsPreconfirming
			}
		}
	}
	for _, state := range states {
		c.Findings = append(c.Findings, fmt.Sprintf("%s%s: %s", strings.ToUpper(state[:1]), state[1:], strings.Join(namesByState[state], ", ")))
	}
	switch {
	case !hasView:
		c.Severity, c.Summary = SeverityCritical, "No producer or gateway reports a chain"
	case c.SealedAge > c.GapLimit:
		c.Severity, c.Summary = SeverityCritical, fmt.Sprintf("No block for %.1f s", c.SealedAge)
	case !isFinalFresh && leader != nil && leader.Role == rotation.RoleSolo.String():
		c.Severity, c.Summary = SeverityCritical, "Blocks are provisional: "+c.Leader+" has no quorum"
	case !isPreconfirming:
		c.Severity, c.Summary = SeverityWarning, "Preconfirmations are paused; blocks are on schedule"
	case len(states) > 0:
		c.Severity, c.Summary = SeverityWarning, "Blocks are on schedule and preconfirmations continue, but some nodes need attention"
	default:
		c.Severity, c.Summary = SeverityOK, "Blocks are on schedule and all nodes are healthy"
	}
}
