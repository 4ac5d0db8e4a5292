package transport_test

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/network/clusterca"
	"github.com/zamora-pay/zanzibar/internal/network/transport"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// testTimeout ends a test that would otherwise hang.
const testTimeout = time.Minute

type cluster struct {
	t           testing.TB
	authority   *clusterca.Authority
	genesisHash common.Hash
}

func newCluster(t testing.TB) *cluster {
	authority, err := clusterca.Create(filepath.Join(t.TempDir(), "ca"))
	require.NoError(t, err)
	return &cluster{t: t, authority: authority, genesisHash: common.Hash{1}}
}

func (c *cluster) issue(directory string, node wire.NodeID, validity time.Duration) *transport.Credentials {
	files, err := c.authority.Issue(directory, node, validity)
	require.NoError(c.t, err)
	credentials, err := transport.LoadCredentials(node, c.genesisHash, files)
	require.NoError(c.t, err)
	return credentials
}

func (c *cluster) newCredentials(node wire.NodeID) *transport.Credentials {
	return c.issue(c.t.TempDir(), node, time.Hour)
}

type delivery struct {
	from    wire.Address
	message wire.Message
}

type testNode struct {
	*transport.Mesh
	t        testing.TB
	id       wire.NodeID
	endpoint string
	inbox    chan delivery
	registry *prometheus.Registry
	log      logBuffer
}

type logBuffer struct {
	mu   sync.Mutex
	text []byte
}

func (l *logBuffer) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.text = append(l.text, line...)
	return len(line), nil
}

func (l *logBuffer) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return string(l.text)
}

// start runs a node that listens on a free port. Its Handler blocks while the inbox is full.
func (c *cluster) start(node wire.NodeID) *testNode {
	return c.startWith(transport.Options{Credentials: c.newCredentials(node)}, nil)
}

func (c *cluster) startWith(options transport.Options, archive http.Handler) *testNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	node := &testNode{
		t: c.t, id: options.Credentials.Node(), endpoint: listener.Addr().String(),
		inbox: make(chan delivery, 16), registry: prometheus.NewRegistry(),
	}
	options.Registerer, options.Logger = node.registry, slog.New(slog.NewTextHandler(&node.log, nil))
	if options.Handler == nil {
		done := c.t.Context().Done()
		options.Handler = func(from wire.Address, message wire.Message) {
			select {
			case node.inbox <- delivery{from, message}:
			case <-done:
			}
		}
	}
	node.Mesh = transport.NewMesh(options)
	served := make(chan error, 1)
	go func() { served <- node.Serve(listener, archive) }()
	c.t.Cleanup(func() {
		node.Close()
		require.NoError(c.t, <-served)
	})
	return node
}

func (n *testNode) on(lane wire.Lane) wire.Address { return wire.Address{Node: n.id, Lane: lane} }

func (n *testNode) connect(target *testNode, lane wire.Lane, endpoint string) {
	n.Dial(target.on(lane), endpoint)
	waitUntil(n.t, func() bool { return n.IsConnected(target.on(lane)) && target.IsConnected(n.on(lane)) })
}

func (n *testNode) receive() delivery {
	n.t.Helper()
	select {
	case received := <-n.inbox:
		return received
	case <-time.After(testTimeout):
		require.FailNow(n.t, "no message arrived")
		return delivery{}
	}
}

// sumMetric adds up all series of a counter or gauge.
func (n *testNode) sumMetric(name string) (sum float64) {
	families, err := n.registry.Gather()
	require.NoError(n.t, err)
	for _, family := range families {
		if family.GetName() == "zanzibar_transport_"+name {
			for _, metric := range family.GetMetric() {
				sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
	}
	return sum
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, 2*time.Millisecond)
}

// blackhole is a TCP relay whose partition loses connections for good, as TCP's backoff nearly does.
type blackhole struct {
	listener net.Listener
	endpoint string
	mu       sync.Mutex
	target   string
	// generation counts cuts and heals. A connection works only in the generation that accepted it.
	generation      int
	isCut           bool
	connectionCount int
}

func newBlackhole(t testing.TB, target string) *blackhole {
	b := &blackhole{target: target}
	b.listen(t, "127.0.0.1:0")
	return b
}

func (b *blackhole) listen(t testing.TB, address string) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	b.listener, b.endpoint = listener, listener.Addr().String()
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go b.relay(connection, t.Context().Done())
		}
	}()
}

func (b *blackhole) update(isCut bool, target string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.generation++
	b.isCut, b.target = isCut, target
}

func (b *blackhole) getConnectionCount() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.connectionCount
}

func (b *blackhole) relay(downstream net.Conn, done <-chan struct{}) {
	defer downstream.Close()
	b.mu.Lock()
	b.connectionCount++
	generation, isCut, target := b.generation, b.isCut, b.target
	b.mu.Unlock()
	if isCut {
		<-done
		return
	}
	upstream, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer upstream.Close()
	forward := func(to io.WriteCloser, from io.Reader) {
		buffer := make([]byte, 32<<10)
		for {
			byteCount, err := from.Read(buffer)
			b.mu.Lock()
			isLost := b.generation != generation
			b.mu.Unlock()
			if isLost {
				return
			}
			if _, writeError := to.Write(buffer[:byteCount]); err != nil || writeError != nil {
				to.Close()
				return
			}
		}
	}
	go forward(upstream, downstream)
	go forward(downstream, upstream)
	<-done
}
