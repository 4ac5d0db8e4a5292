package devnettest

import (
	"bytes"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
)

const (
	// BalancedGatewayCount is the number of gateways in the balancers' files of deploy/.
	BalancedGatewayCount = 3
	balancerStartTimeout = 10 * time.Second
)

// StartNginx runs program with deploy/nginx.conf in front of the first gateways, and returns its URL.
func (d *Devnet) StartNginx(program string, port int) string {
	included, balancerURL := writeBalancerConfig(d.t, "nginx.conf", port, d.listBalancedGateways())
	directory := filepath.Dir(included)
	main := "daemon off; master_process off; pid nginx.pid; events {} http {\n"
	for _, module := range []string{"client_body", "proxy", "fastcgi", "scgi", "uwsgi"} {
		main += module + "_temp_path " + module + ";\n"
	}
	main += "access_log off; include " + included + "; }"
	require.NoError(d.t, os.WriteFile(filepath.Join(directory, "main.conf"), []byte(main), 0o600))
	runBalancer(d.t, balancerURL, program, "-p", directory, "-c", "main.conf")
	return balancerURL
}

// StartHAProxy runs program with deploy/haproxy.cfg in front of the first gateways, and returns its URL.
func (d *Devnet) StartHAProxy(program string, port int) string {
	return startHAProxy(d.t, program, port, d.listBalancedGateways())
}

// StartHAProxyBefore is StartHAProxy with one server, such as a mock, for both ports of all gateways.
func StartHAProxyBefore(t testing.TB, program, serverURL string) string {
	gateways := slices.Repeat([]devnet.Node{{RPCURL: serverURL, MetricsURL: serverURL}}, BalancedGatewayCount)
	return startHAProxy(t, program, ReservePortRange(t), gateways)
}

func startHAProxy(t testing.TB, program string, port int, gateways []devnet.Node) string {
	path, balancerURL := writeBalancerConfig(t, "haproxy.cfg", port, gateways)
	runBalancer(t, balancerURL, program, "-db", "-f", path)
	return balancerURL
}

func (d *Devnet) listBalancedGateways() (gateways []devnet.Node) {
	for index := range BalancedGatewayCount {
		gateways = append(gateways, d.GetNode(fmt.Sprintf("gateway-%d", index)))
	}
	return gateways
}

// writeBalancerConfig copies a file of deploy/, and replaces only its addresses. It returns the copy and the URL.
func writeBalancerConfig(t testing.TB, name string, port int, gateways []devnet.Node) (path, balancerURL string) {
	root, err := findModuleRoot()
	require.NoError(t, err)
	contents, err := os.ReadFile(filepath.Join(root, "deploy", name))
	require.NoError(t, err)
	address := fmt.Sprintf("127.0.0.1:%d", port)
	replacements := []string{"listen 8545", "listen " + address, "bind :8545", "bind " + address}
	for index, gateway := range gateways {
		metrics, err := url.Parse(gateway.MetricsURL)
		require.NoError(t, err)
		example, actual := fmt.Sprintf("10.0.2.%d:8545", index+1), strings.TrimPrefix(gateway.RPCURL, "http://")
		replacements = append(replacements, example+" check port 7601", actual+" check port "+metrics.Port())
		replacements = append(replacements, example, actual)
	}
	replaced := strings.NewReplacer(replacements...).Replace(string(contents))
	require.NotRegexp(t, `10\.0\.|\b8545\b`, replaced)
	path = filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(replaced), 0o600))
	return path, "http://" + address
}

func runBalancer(t testing.TB, balancerURL, program string, arguments ...string) {
	command := exec.Command(program, arguments...)
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		_ = command.Wait()
		if t.Failed() {
			t.Logf("%s: %.6000s", program, output.String())
		}
	})
	require.Eventually(t, func() bool {
		connection, err := net.Dial("tcp", strings.TrimPrefix(balancerURL, "http://"))
		return err == nil && connection.Close() == nil
	}, balancerStartTimeout, pollInterval)
}
