package faults

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

const (
	// subnetPrefix is the documentation range. It exists only inside the test's namespaces.
	subnetPrefix  = "192.0.2."
	clientAddress = subnetPrefix + "1"
)

// rerunInNamespaces runs the test t again in new user, network, mount and PID namespaces, which needs no root.
// The kernel ends every process of the PID namespace when the test ends.
func rerunInNamespaces(t *testing.T) {
	t.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin:/sbin")
	for _, tool := range []string{"ip", "nft", "nsenter", "mount"} {
		devnettest.FindTool(t, tool)
	}
	devnettest.RerunInNamespaces(t, syscall.CLONE_NEWNET|syscall.CLONE_NEWNS|syscall.CLONE_NEWPID)
}

func runTool(t *testing.T, input string, arguments ...string) []byte {
	t.Helper()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%v: %s", arguments, output)
	return output
}

// createBridge connects the test's own network stack to the bridge that the hosts join.
func createBridge(t *testing.T) {
	runTool(t, "", "mount", "-t", "tmpfs", "tmpfs", "/run")
	runTool(t, "link set lo up\nlink add hub up type bridge\naddress add "+clientAddress+"/24 dev hub\n", "ip", "-batch", "-")
}

// host is a network namespace with one link to the bridge.
type host struct {
	name, address string
}

// createHost turns off segmentation offload, so that a drop hits one packet of at most 1,500 bytes.
func createHost(t *testing.T, name string, addressSuffix int) host {
	h := host{name, fmt.Sprint(subnetPrefix, addressSuffix)}
	runTool(t, fmt.Sprintf("netns add %[1]s\nlink add %[1]s up master hub type veth peer name eth0 gso_max_segs 1 netns %[1]s\n", name), "ip", "-batch", "-")
	runTool(t, "link set lo up\nlink set eth0 up\naddress add "+h.address+"/24 dev eth0\n", h.wrapCommand("ip", "-batch", "-")...)
	return h
}

func (h host) wrapCommand(arguments ...string) []string {
	return append([]string{"nsenter", "--net=/run/netns/" + h.name}, arguments...)
}

// setLoss makes the kernel drop percent of the packets that arrive from any address but exempt, and resets the counts.
func (h host) setLoss(t *testing.T, percent int, exempt []string) {
	runTool(t, fmt.Sprintf(`flush ruleset
table ip loss {
	counter received {}
	counter dropped {}
	chain input {
		type filter hook input priority 0
		ip saddr != { %s } counter name received numgen random mod 100 < %d counter name dropped drop
	}
}`, strings.Join(exempt, ", "), percent), h.wrapCommand("nft", "-f", "-")...)
}

// addPacketCounts adds the counters of setLoss to counts, under the keys "received" and "dropped".
func (h host) addPacketCounts(t *testing.T, counts map[string]int) {
	var listing struct {
		Items []struct {
			Counter struct {
				Name    string `json:"name"`
				Packets int    `json:"packets"`
			} `json:"counter"`
		} `json:"nftables"`
	}
	require.NoError(t, json.Unmarshal(runTool(t, "", h.wrapCommand("nft", "--json", "list", "counters")...), &listing))
	for _, item := range listing.Items {
		counts[item.Counter.Name] += item.Counter.Packets
	}
}
