package scenario

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/tools/bench"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/report"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
)

const (
	// effectTimeout bounds the wait for an effect, a leader or a seal.
	effectTimeout      = 20 * time.Second
	effectPollInterval = 50 * time.Millisecond
	// finalWait is the load after the last step.
	finalWait = 2 * time.Second
	// Payments are signed for the sum of the waits, stepAllowance per step and runAllowance.
	stepAllowance = 3 * time.Second
	runAllowance  = 20 * time.Second
)

// Run applies the scenario to the devnet in directory, and generates workload for as long as the
// steps take. If a step cannot be applied, it undoes the faults, and returns the error together
// with the history so far.
func (s *Scenario) Run(ctx context.Context, directory string, workload bench.Workload, options bench.Options) (*checker.History, *report.Report, error) {
	manifest, err := devnet.ReadManifest(directory)
	if err != nil {
		return nil, nil, err
	}
	if s.NeedsLinkFaults() && !manifest.HasLinkFaults {
		return nil, nil, fmt.Errorf("scenario %s changes links: start the devnet with --faults", s.Name)
	}
	if count := len(manifest.ListNodes(checker.RoleProducer)); s.ProducerCount != 0 && s.ProducerCount != count {
		return nil, nil, fmt.Errorf("scenario %s needs %d producers, but the devnet has %d: use --producers %[2]d",
			s.Name, s.ProducerCount, count)
	}
	if s.LightGatewayCount != 0 && s.LightGatewayCount != manifest.LightGatewayCount {
		return nil, nil, fmt.Errorf("scenario %s needs a devnet with --light-gateways %d, not %d",
			s.Name, s.LightGatewayCount, manifest.LightGatewayCount)
	}
	cluster, err := bench.LoadDevnet(directory)
	if err != nil {
		return nil, nil, err
	}
	runner := &runner{scenario: s, cluster: cluster, directory: directory, undoVerbs: map[string]string{}, leaderIndex: -1}
	workload.Duration, options.Script = s.estimateDuration(), runner.runSteps
	history, err := bench.Run(ctx, cluster, workload, options)
	if history == nil {
		return nil, nil, err
	}
	history.Description = append([]string{fmt.Sprintf("scenario %s: %s", s.Name, s.Description)}, history.Description...)
	summary := report.Build(history)
	history.Findings = append(history.Findings, s.Targets.evaluate(history, summary, runner.measured)...)
	summary.Findings = history.Findings
	return history, summary, err
}

// NeedsLinkFaults reports whether the devnet must run with --faults.
func (s *Scenario) NeedsLinkFaults() bool {
	return slices.ContainsFunc(s.Steps, func(step Step) bool {
		words := strings.Fields(step.Action)
		return len(words) > 0 && impliedEffects[words[0]] == "" && words[0] != devnet.RenewAction
	})
}

func (s *Scenario) getWait(step *Step) time.Duration {
	if step.WaitsForOutage {
		return step.Wait.Duration + s.Outage.Duration
	}
	return step.Wait.Duration
}

func (s *Scenario) estimateDuration() time.Duration {
	duration := runAllowance
	if s.Repeats {
		duration += s.Outage.Duration
	}
	for index := range s.Steps {
		duration += s.getWait(&s.Steps[index]) + stepAllowance
	}
	return duration
}

type runner struct {
	scenario  *Scenario
	cluster   *bench.Cluster
	directory string
	session   *bench.Session

	// leaderIndex is the producer that the selector "leader" last named, or -1.
	leaderIndex    int
	lastActionAt   time.Duration
	measured       []checker.Fault
	observedEffect map[string]bool
	// undoVerbs holds the action that brings back each node that is down.
	undoVerbs     map[string]string
	hasLinkFaults bool
}

func (r *runner) runSteps(ctx context.Context, session *bench.Session) error {
	r.session, r.observedEffect = session, map[string]bool{}
	for isFirstPass := true; isFirstPass || r.scenario.Repeats && session.GetTime() < r.scenario.Outage.Duration; isFirstPass = false {
		for index := range r.scenario.Steps {
			if err := r.runStep(ctx, index); err != nil {
				return errors.Join(fmt.Errorf("step %d of %s: %w", index+1, r.scenario.Name, err), r.undoFaults(context.WithoutCancel(ctx)))
			}
		}
	}
	err := r.undoFaults(ctx)
	session.Sleep(ctx, finalWait)
	return err
}

// undoFaults leaves the cluster healthy, so that every payment can reach its outcome.
func (r *runner) undoFaults(ctx context.Context) error {
	var errs []error
	apply := func(text string) {
		_, err := r.applyAction(ctx, text)
		errs = append(errs, err)
	}
	if r.hasLinkFaults {
		apply("heal")
	}
	for _, name := range slices.Sorted(maps.Keys(r.undoVerbs)) {
		apply(r.undoVerbs[name] + " " + name)
	}
	return errors.Join(errs...)
}

func (r *runner) runStep(ctx context.Context, stepIndex int) error {
	step := &r.scenario.Steps[stepIndex]
	r.session.Sleep(ctx, r.lastActionAt+r.scenario.getWait(step)-r.session.GetTime())
	if step.AfterSeal != nil {
		r.waitForSeal(ctx, step.IsBeforeHandover)
		r.session.Sleep(ctx, step.AfterSeal.Duration)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	fault := checker.Fault{BeganAt: r.session.GetTime(), InForceAt: r.session.GetTime(), Text: "no action"}
	if step.Action != "" {
		var err error
		if fault, err = r.applyAction(ctx, step.Action); err != nil {
			return err
		}
	}
	r.lastActionAt = fault.InForceAt
	if step.IsMeasured {
		r.measured = append(r.measured, fault)
	}
	names := step.Expect
	if implied, exists := impliedEffects[fault.Action]; exists {
		names = append([]string{implied}, names...)
	}
	nodes, _ := r.cluster.Select(strings.Join(fault.From, ","))
	probe := &observation{ctx: ctx, session: r.session, cluster: r.cluster, directory: r.directory, nodes: nodes, since: fault.InForceAt}
	probe.sealedHeight, _ = r.session.GetHeights()
	label := fmt.Sprintf("Step %d, %s", stepIndex+1, fault.Text)
	for _, name := range names {
		r.observeEffect(ctx, label, probe, effects[name])
	}
	if duration := r.session.GetTime() - fault.BeganAt; step.Within != nil && ctx.Err() == nil {
		r.session.RecordFinding(checker.Finding{
			Name: label + ": " + strings.Join(step.Expect, ", "), Measured: report.ToMilliseconds(duration).String(),
			Target: step.Within.String(), IsMet: duration <= step.Within.Duration,
		})
	}
	return nil
}

func (r *runner) observeEffect(ctx context.Context, label string, probe *observation, expected effect) {
	finding := checker.Finding{Name: label + ": " + expected.description, IsRequired: true}
	finding.IsMet = r.waitUntil(ctx, effectPollInterval, func() bool { return expected.isObserved(probe) })
	finding.Measured = fmt.Sprintf("not seen in %s", effectTimeout)
	if finding.IsMet {
		finding.Measured = fmt.Sprintf("seen after %s", report.ToMilliseconds(r.session.GetTime()-probe.since))
	}
	// A repeated step is listed once, and again whenever it fails.
	if ctx.Err() == nil && (!finding.IsMet || !r.observedEffect[finding.Name]) {
		r.observedEffect[finding.Name] = true
		r.session.RecordFinding(finding)
	}
}

func (r *runner) waitUntil(ctx context.Context, pollInterval time.Duration, condition func() bool) bool {
	for deadline := r.session.GetTime() + effectTimeout; !condition(); {
		if r.session.GetTime() > deadline || !r.session.Sleep(ctx, pollInterval) {
			return false
		}
	}
	return true
}

func (r *runner) waitForSeal(ctx context.Context, isBeforeHandover bool) {
	previousHeight, _ := r.session.GetHeights()
	r.waitUntil(ctx, time.Millisecond, func() bool {
		height, _ := r.session.GetHeights()
		return height > previousHeight && (!isBeforeHandover || (height+2)%r.session.GetGenesis().TurnLength == 0)
	})
}

func (r *runner) applyAction(ctx context.Context, text string) (checker.Fault, error) {
	// labels is the action with the rotation resolved, and arguments also has every node by name.
	labels := strings.Fields(text)
	arguments := slices.Clone(labels)
	for index, word := range labels {
		isSelector := index > 0 && unicode.IsLetter(rune(word[0]))
		if !isSelector {
			continue
		}
		var err error
		if labels[index], err = r.resolveProducers(ctx, word); err != nil {
			return checker.Fault{}, err
		}
		nodes, err := r.cluster.Select(labels[index])
		if err != nil {
			return checker.Fault{}, err
		}
		var names []string
		for _, node := range nodes {
			names = append(names, r.cluster.Nodes[node].Name)
		}
		arguments[index] = strings.Join(names, ",")
	}
	fault := checker.Fault{
		Action: labels[0], IsOneWay: slices.Contains(labels, devnet.OneWayFlag), Text: strings.Join(labels, " "), BeganAt: r.session.GetTime(),
	}
	result, err := devnet.ApplyFault(context.WithoutCancel(ctx), r.directory, arguments...)
	if err != nil {
		return fault, fmt.Errorf("%s: %w", fault.Text, err)
	}
	if len(arguments) > 1 {
		fault.From, fault.To = result.Nodes, result.Peers
	}
	fault.InForceAt = r.session.GetTime()
	r.session.RecordFault(fault)
	r.trackFault(&fault)
	return fault, nil
}

func (r *runner) trackFault(fault *checker.Fault) {
	if fault.Action == devnet.RenewAction {
		return
	}
	if impliedEffects[fault.Action] == "" {
		r.hasLinkFaults = len(fault.From) > 0
		return
	}
	for _, name := range fault.From {
		switch fault.Action {
		case "start", "resume":
			delete(r.undoVerbs, name)
		case "pause", devnet.ThrottleAction:
			r.undoVerbs[name] = "resume"
		default:
			r.undoVerbs[name] = "start"
		}
	}
}

// rotationOffsets places producers relative to the one that "leader" last named.
var rotationOffsets = map[string]int{
	"leader": 0, "last-leader": 0, "successor": 1, "predecessor": -1, "second-successor": 2, "second-predecessor": -2,
}

func formatProducerName(index uint8) string { return wire.Producer(index).String() }

// resolveProducers replaces the elements of selector that depend on the rotation with names.
func (r *runner) resolveProducers(ctx context.Context, selector string) (string, error) {
	elements := strings.Split(selector, ",")
	for index, element := range elements {
		offset, isRelative := rotationOffsets[element]
		if !isRelative {
			continue
		}
		if (element == "leader" || r.leaderIndex < 0) && !r.waitUntil(ctx, effectPollInterval, func() bool { return r.findLeader(ctx) }) {
			return "", fmt.Errorf("no producer named itself as leader in %s", effectTimeout)
		}
		members := r.session.GetGenesis().Members()
		rank := members.GetRank(uint8(r.leaderIndex)) + offset + members.Size()
		elements[index] = formatProducerName(members.GetMember(uint64(rank)))
	}
	return strings.Join(elements, ","), nil
}

// findLeader sets leaderIndex to the producer with the newest final block among those that claim to lead.
func (r *runner) findLeader(ctx context.Context) bool {
	producers, _ := r.cluster.Select("producers")
	producers = slices.DeleteFunc(producers, func(node uint8) bool { return r.undoVerbs[r.cluster.Nodes[node].Name] != "" })
	var best *bench.NodeStatus
	for index, status := range (&observation{ctx: ctx, session: r.session}).fetchStatuses(producers) {
		if status != nil && status.Leader == r.cluster.Nodes[producers[index]].Name && (best == nil || status.FinalHeight > best.FinalHeight) {
			best = status
		}
	}
	if best == nil {
		return false
	}
	_, err := fmt.Sscanf(best.Leader, "producer-%d", &r.leaderIndex)
	return err == nil
}
