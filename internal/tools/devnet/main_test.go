package devnet_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// refusalFileName is a file that makes a fake node exit at its start if it is in the node's data directory.
const refusalFileName = "refuse-to-start"

// TestMain lets the test binary stand in for a node when the supervisor runs it as "ROLE --config FILE".
func TestMain(m *testing.M) {
	if len(os.Args) != 4 || os.Args[2] != "--config" {
		os.Exit(m.Run())
	}
	if err := runFakeNode(os.Args[3]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// runFakeNode has real links. A gateway is ready while it has a link to every producer and broker,
// and producer-1 is always the leader.
func runFakeNode(configurationPath string) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	node, err := config.Load(configurationPath)
	if err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(node.DataDirectory, refusalFileName)); err == nil {
		return fmt.Errorf("found %s", refusalFileName)
	}
	mesh := transport.NewMesh(transport.Options{Credentials: node.Credentials, Handler: func(wire.Address, wire.Message) {}})
	defer mesh.Close()
	var targets []wire.Address
	if node.ID.Role == wire.RoleGateway {
		for role, endpoints := range map[wire.Role][]string{wire.RoleProducer: node.Producers, wire.RoleBroker: node.Brokers} {
			for index, endpoint := range endpoints {
				target := wire.Address{Node: wire.NodeID{Role: role, Index: uint16(index)}, Lane: wire.LaneLog}
				mesh.Dial(target, endpoint)
				targets = append(targets, target)
			}
		}
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	routes.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		for _, target := range targets {
			if !mesh.IsConnected(target) {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
		}
	})
	routes.HandleFunc("POST /", func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(map[string]any{"result": map[string]any{"leader": "producer-1", "preconfirming": true}})
	})
	for _, address := range []string{node.ClusterListen, node.RPCListen, node.MetricsListen} {
		if address == "" {
			continue
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		if address == node.ClusterListen {
			go func() { _ = mesh.Serve(listener, nil) }()
		} else {
			go func() { _ = http.Serve(listener, routes) }()
		}
	}
	<-ctx.Done()
	fmt.Println("stopped gracefully")
	return nil
}
