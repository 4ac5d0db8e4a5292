package devnet

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// OneWayFlag is the argument that limits a cut to the direction from FROM to TO.
const OneWayFlag = "--one-way"

// ProgramFlag precedes the absolute path of the program with which a start runs the nodes.
const ProgramFlag = "--program"

// RenewAction replaces certificates. It changes neither a process nor a link.
const RenewAction = "renew"

// ThrottleAction starves a process of CPU time.
const ThrottleAction = "throttle"

const (
	leaderSelector       = "leader"
	maxDelayMilliseconds = 600_000
	maxValiditySeconds   = 365 * 24 * 3600
)

// faultSyntax describes the arguments of one action.
type faultSyntax struct {
	usage         string
	selectorCount int
	// maxAmount is the bound of the numeric last argument, or 0 if there is none.
	maxAmount float64
}

var faultSyntaxes = map[string]faultSyntax{
	"stop": {"NODES", 1, 0}, "kill": {"NODES", 1, 0}, "pause": {"NODES", 1, 0}, "resume": {"NODES", 1, 0},
	"start": {"[--program PATH] NODES", 1, 0}, "wipe": {"NODES", 1, 0}, "freeze": {"GATEWAYS", 1, 0},
	"cut": {"[--one-way] FROM TO", 2, 0}, "heal": {"[FROM TO]", 2, 0},
	"delay": {"FROM TO MILLISECONDS", 2, maxDelayMilliseconds}, "loss": {"FROM TO PERCENT", 2, 100},
	RenewAction: {"NODES SECONDS", 1, maxValiditySeconds}, ThrottleAction: {"NODES PERCENT", 1, 100},
}

// ListActions returns the names of the fault actions.
func ListActions() []string { return slices.Sorted(maps.Keys(faultSyntaxes)) }

// ListGroupSelectors returns the words that select nodes other than by name.
func ListGroupSelectors() []string {
	return []string{"producers", "brokers", "gateways", "verifiers", leaderSelector}
}

// Fault is a parsed command line of "devnet fault".
type Fault struct {
	Action string
	// Selectors holds NODES, or FROM and TO. Each is a list of node names, plural roles and "leader".
	Selectors [][]string
	IsOneWay  bool
	// Program, unless it is empty, replaces the program of the started nodes until the devnet stops.
	Program string
	// Amount is the milliseconds of a delay, the percent of a loss or a throttle, or the seconds for which a certificate is valid.
	Amount float64
}

// ParseFault parses the arguments of "devnet fault", such as {"cut", "--one-way", "leader", "gateways"}.
func ParseFault(arguments []string) (*Fault, error) {
	fault := &Fault{IsOneWay: slices.Contains(arguments, OneWayFlag)}
	arguments = slices.DeleteFunc(slices.Clone(arguments), func(argument string) bool { return argument == OneWayFlag })
	if index := slices.Index(arguments, ProgramFlag); index >= 0 {
		if index+1 == len(arguments) || !filepath.IsAbs(arguments[index+1]) {
			return nil, fmt.Errorf("%s needs an absolute path", ProgramFlag)
		}
		fault.Program = arguments[index+1]
		arguments = slices.Delete(arguments, index, index+2)
	}
	if len(arguments) > 0 {
		fault.Action, arguments = arguments[0], arguments[1:]
	}
	syntax, isKnown := faultSyntaxes[fault.Action]
	if !isKnown {
		return nil, fmt.Errorf("fault action is %q, expected one of %s", fault.Action, strings.Join(ListActions(), ", "))
	}
	if fault.Action == "heal" && len(arguments) == 0 {
		arguments = []string{"producers,brokers,gateways,verifiers", "producers,brokers,gateways,verifiers"}
	}
	expectedCount := syntax.selectorCount
	if syntax.maxAmount > 0 {
		expectedCount++
	}
	hasOtherFlag := fault.IsOneWay && fault.Action != "cut" || fault.Program != "" && fault.Action != "start"
	if len(arguments) != expectedCount || hasOtherFlag {
		return nil, fmt.Errorf("usage: %s %s", fault.Action, syntax.usage)
	}
	for _, argument := range arguments[:syntax.selectorCount] {
		selector := strings.Split(argument, ",")
		for index, name := range selector {
			selector[index] = strings.TrimSpace(name)
			if _, err := wire.ParseNodeID(selector[index]); err != nil && !slices.Contains(ListGroupSelectors(), selector[index]) {
				return nil, fmt.Errorf("%q is neither a node name such as broker-4, nor one of %s", name, strings.Join(ListGroupSelectors(), ", "))
			}
		}
		fault.Selectors = append(fault.Selectors, selector)
	}
	if syntax.maxAmount > 0 {
		var err error
		text := arguments[syntax.selectorCount]
		fault.Amount, err = strconv.ParseFloat(text, 64)
		if isInRange := fault.Amount >= 0 && fault.Amount <= syntax.maxAmount; err != nil || !isInRange {
			return nil, fmt.Errorf("%s %s: the last argument is %q, expected a number from 0 to %.0f", fault.Action, syntax.usage, text, syntax.maxAmount)
		}
	}
	return fault, nil
}
