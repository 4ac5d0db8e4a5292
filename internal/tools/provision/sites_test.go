package provision

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExampleOfFiveProducersSurvivesTheLossOfEachSite(t *testing.T) {
	contents, err := os.ReadFile("../../../deploy/topology-five.toml")
	require.NoError(t, err)
	topology, err := ParseTopology(contents)
	require.NoError(t, err)
	require.Equal(t, []string{
		"Preconfirmations survive the loss of 2 of 5 working producers and 2 of 5 working brokers.",
		"If site east is lost, preconfirmations continue.",
		"If site north is lost, preconfirmations continue.",
		"If site west is lost, preconfirmations continue.",
	}, topology.DescribePlacement())

	for replacement, expected := range map[string]string{``: `""`, `, site = "north 1"`: `"north 1"`} {
		_, err = ParseTopology([]byte(strings.Replace(string(contents), `, site = "north"`, replacement, 1)))
		require.ErrorContains(t, err, "producer-4: field site is "+expected)
	}
}

func TestSiteOfEveryGatewayWithALedgerIsAFailureDomain(t *testing.T) {
	contents, err := os.ReadFile("../../../deploy/topology-five.toml")
	require.NoError(t, err)
	topology, err := ParseTopology(contents)
	require.NoError(t, err)
	for index, gateway := range topology.Gateways {
		topology.Gateways[index].IsLight = gateway.Site != "east"
	}
	lines := topology.DescribePlacement()
	require.Contains(t, lines[1], "If site east is lost, gateways fail /readyz")
	require.Equal(t, "If site north is lost, preconfirmations continue.", lines[2])
}
