package devnet

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseFault(t *testing.T) {
	all := []string{"producers", "brokers", "gateways", "verifiers"}
	for line, expected := range map[string]Fault{
		"kill leader,broker-4":             {Action: "kill", Selectors: [][]string{{"leader", "broker-4"}}},
		"cut --one-way producers gateways": {Action: "cut", Selectors: [][]string{{"producers"}, {"gateways"}}, IsOneWay: true},
		"loss leader leader 0.5":           {Action: "loss", Selectors: [][]string{{"leader"}, {"leader"}}, Amount: 0.5},
		"heal":                             {Action: "heal", Selectors: [][]string{all, all}},
	} {
		fault, err := ParseFault(strings.Fields(line))
		require.NoError(t, err, line)
		require.Equal(t, expected, *fault, line)
	}
	for line, expected := range map[string]string{
		"":                             "expected one of cut, delay",
		"kill":                         "usage: kill NODES",
		"kill --one-way leader":        "usage: kill NODES",
		"heal gateways":                "usage: heal [FROM TO]",
		"kill gateway-01":              `"gateway-01" is neither`,
		"kill --program /a gateways":   "usage: kill",
		"start gateways --program":     "needs an absolute path",
		"kill gateways,":               `"" is neither`,
		"delay brokers gateways 50ms":  `"50ms", expected a number`,
		"loss brokers gateways 100.01": "from 0 to 100",
		"loss brokers gateways NaN":    "from 0 to 100",
	} {
		_, err := ParseFault(strings.Fields(line))
		require.ErrorContains(t, err, expected, line)
	}
}

func FuzzParseFault(f *testing.F) {
	f.Add("delay producers gateway-1,brokers 50")
	f.Add("cut --one-way leader gateways")
	f.Fuzz(func(t *testing.T, line string) {
		if fault, err := ParseFault(strings.Split(line, " ")); err == nil {
			syntax := faultSyntaxes[fault.Action]
			require.Len(t, fault.Selectors, syntax.selectorCount)
			require.True(t, fault.Amount >= 0 && fault.Amount <= syntax.maxAmount)
		}
	})
}

func TestLayoutOf48GatewaysWithLinkFaultsFitsThePortRange(t *testing.T) {
	const basePort = 5000
	layout, err := newLayout(settings{ProducerCount: 5, BrokerCount: 7, GatewayCount: 48, BasePort: basePort}, true)
	require.NoError(t, err)
	require.NoError(t, layout.topology.Validate())
	ports := slices.Concat(layout.nodePorts, []int{layout.controlPort}, slices.Sorted(maps.Values(layout.proxyPorts)))
	for index, port := range ports {
		require.Equal(t, basePort+index, port)
	}
	require.Less(t, len(ports), PortCount)
}
