package operations

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
)

// Each side alone gets the revocation, because a compromised node ignores it.
func TestRevocationClosesTheLinksBetweenALightGatewayAndItsReplicas(t *testing.T) {
	const light = "gateway-3"
	c := createCluster(t)
	port := c.allocatePorts()
	c.runCommand("init", "add-gateway", "--light", "--host", "127.0.0.1", "--listen-host", "127.0.0.1",
		"--rpc-port", fmt.Sprint(port+1), "--metrics-port", fmt.Sprint(port+2), "--admin-port", fmt.Sprint(port+3))
	c.reloadTopology()
	// The nodes run from the workstation's bundles, so the revocations are made in copies.
	pristine := t.TempDir()
	require.NoError(t, exec.Command("cp", "-a", filepath.Join(c.directory, "cluster")+"/.", pristine).Run())
	c.startAllNodes()
	revoke := func(revokedNames, informedNames []string) {
		directory := t.TempDir()
		require.NoError(t, exec.Command("cp", "-a", pristine+"/.", directory).Run())
		c.runCommand(append([]string{"init", "revoke", "--dir", directory}, revokedNames...)...)
		path, err := filepath.Rel(c.directory, filepath.Join(directory, "nodes/producer-0/ca.crt"))
		require.NoError(t, err)
		for _, name := range informedNames {
			c.writeFile(filepath.Join("cluster/nodes", name, "ca.crt"), c.readFile(path))
		}
		c.waitForReport(light, "without a replica", func(report *monitoring.Report) bool {
			return strings.Contains(report.NotReadyReason, "reaches no replica")
		})
	}
	original := c.readFile("cluster/nodes/producer-0/ca.crt")
	revoke([]string{light}, gateways)
	for _, name := range gateways {
		c.writeFile(filepath.Join("cluster/nodes", name, "ca.crt"), original)
	}
	c.waitUntilReady(light)
	revoke(gateways, []string{light})
}
