package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
)

const (
	provisionalPath = "/provisional"
	callTimeout     = 3 * time.Second
	// maxRunNodes is the range of a node index in a history.
	maxRunNodes = math.MaxUint8 + 1
)

// Node is one process of the system under test. Any URL may be empty.
type Node struct {
	checker.Node
	RPCURL, WebSocketURL, MetricsURL string
}

// Cluster is the system under test.
type Cluster struct {
	Nodes []Node
	// GetProcessIDs returns the current pid of each node by name. It is nil for remote nodes.
	GetProcessIDs func() map[string]int
	// Token, if set, gives an operator token for each run. Otherwise issuer does, unless it is nil.
	Token  func(context.Context) (string, error)
	issuer *access.Issuer
}

// LoadDevnet returns the devnet that runs in directory.
func LoadDevnet(directory string) (*Cluster, error) {
	manifest, err := devnet.ReadManifest(directory)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{GetProcessIDs: func() map[string]int {
		processIDs := map[string]int{}
		if current, err := devnet.ReadManifest(directory); err == nil {
			for _, node := range current.Nodes {
				processIDs[node.Name] = node.PID
			}
		}
		return processIDs
	}}
	for _, node := range manifest.Nodes {
		cluster.Nodes = append(cluster.Nodes, Node{checker.Node{Name: node.Name, Role: node.Role}, node.RPCURL, node.WebSocketURL, node.MetricsURL})
	}
	if manifest.IsPrivate {
		return cluster, cluster.UseTokenKey(directory)
	}
	return cluster, nil
}

// AddNode adds a node of role whose JSON-RPC API is at rawURL, over HTTP and WebSocket.
func (c *Cluster) AddNode(role, rawURL string) error {
	parsed, err := url.Parse(rawURL)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return fmt.Errorf("%s URL %q must start with http:// or https://", role, rawURL)
	}
	if parsed.Query().Has(access.TokenParameter) {
		return fmt.Errorf("the %s URL holds a token, which the report would show: give it with --token-file", role)
	}
	rawURL = strings.TrimSuffix(rawURL, "/")
	name := fmt.Sprintf("%s-%d", role, len(c.findRole(role)))
	c.Nodes = append(c.Nodes, Node{
		Node: checker.Node{Name: name, Role: role}, RPCURL: rawURL, WebSocketURL: "ws" + strings.TrimPrefix(rawURL, "http"),
	})
	return nil
}

// SetMetricsURL sets where the node called name serves its metrics, and adds the node if it is new.
func (c *Cluster) SetMetricsURL(name, metricsURL string) {
	index := c.findName(name)
	if index < 0 {
		role, _, _ := strings.Cut(name, "-")
		index, c.Nodes = len(c.Nodes), append(c.Nodes, Node{Node: checker.Node{Name: name, Role: role}})
	}
	c.Nodes[index].MetricsURL = metricsURL
}

func (c *Cluster) findName(name string) int {
	return slices.IndexFunc(c.Nodes, func(node Node) bool { return node.Name == name })
}

func (c *Cluster) findRole(role string) []uint8 {
	var indexes []uint8
	for index, node := range c.Nodes {
		if node.Role == role {
			indexes = append(indexes, uint8(index))
		}
	}
	return indexes
}

// Select returns the indexes of the nodes that a comma-separated selector names. An element is a
// name, a role in the plural, or a range such as gateway-3..7.
func (c *Cluster) Select(selector string) ([]uint8, error) {
	var indexes []uint8
	for element := range strings.SplitSeq(selector, ",") {
		if members := c.findRole(strings.TrimSuffix(element, "s")); len(members) > 0 {
			indexes = append(indexes, members...)
			continue
		}
		role, numbers, _ := strings.Cut(element, "-")
		firstText, lastText, isRange := strings.Cut(numbers, "..")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(firstText)
		last, lastErr := strconv.Atoi(lastText)
		if firstErr != nil || lastErr != nil || first > last {
			return nil, fmt.Errorf("%q names no node: expected a name, a role such as gateways, or a range such as gateway-0..5", element)
		}
		for number := first; number <= last; number++ {
			index := c.findName(fmt.Sprintf("%s-%d", role, number))
			if index < 0 {
				return nil, fmt.Errorf("the cluster has no node %s-%d", role, number)
			}
			indexes = append(indexes, uint8(index))
		}
	}
	return indexes, nil
}

func (c *Cluster) selectEndpoints(selector string) ([]uint8, error) {
	indexes, err := c.Select(selector)
	for _, index := range indexes {
		if c.Nodes[index].RPCURL == "" {
			return nil, fmt.Errorf("%s serves no wallet API", c.Nodes[index].Name)
		}
	}
	return indexes, err
}

// rpcClients makes the calls that are off the timed path, over HTTP.
type rpcClients struct {
	httpClient *http.Client
	// final is indexed like Cluster.Nodes, with nil for a node without the API.
	final []*rpc.Client
	// servingNodes lists the nodes that have the API.
	servingNodes []uint8
}

func newRPCClients(cluster *Cluster, token string) (*rpcClients, error) {
	if len(cluster.Nodes) > maxRunNodes {
		return nil, fmt.Errorf("%d nodes are given, expected at most %d", len(cluster.Nodes), maxRunNodes)
	}
	transport := bearerTransport{Transport: &http.Transport{MaxIdleConnsPerHost: 8}, token: token}
	clients := &rpcClients{
		httpClient: &http.Client{Transport: transport, Timeout: callTimeout},
		final:      make([]*rpc.Client, len(cluster.Nodes)),
	}
	for index, node := range cluster.Nodes {
		if node.RPCURL == "" {
			continue
		}
		var err error
		if clients.final[index], err = rpc.DialOptions(context.Background(), node.RPCURL, rpc.WithHTTPClient(clients.httpClient)); err != nil {
			return nil, fmt.Errorf("%s: %w", node.Name, err)
		}
		clients.servingNodes = append(clients.servingNodes, uint8(index))
	}
	return clients, nil
}

// postCall makes one call at url, and copies the unparsed response to output.
func (c *rpcClients) postCall(ctx context.Context, url string, output io.Writer, method string, params ...any) error {
	body, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": params})
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := c.httpClient.Do(request)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, response.Body)
	return errors.Join(err, response.Body.Close())
}

// callWithFailover runs call on nodes in turn, starting at firstIndex, until it succeeds or 10 s have passed.
func (c *rpcClients) callWithFailover(ctx context.Context, nodes []uint8, firstIndex int, call func(*rpc.Client) error) error {
	const timeout, retryDelay = 10 * time.Second, 50 * time.Millisecond
	deadline := time.Now().Add(timeout)
	for attempt := firstIndex; ; attempt++ {
		err := call(c.final[nodes[attempt%len(nodes)]])
		if err == nil || isUnauthorized(err) || time.Now().After(deadline) || ctxtime.Sleep(ctx, retryDelay) != nil {
			return err
		}
	}
}

// callBatch makes the calls of batch, and fails if any of them does.
func callBatch(ctx context.Context, client *rpc.Client, batch []rpc.BatchElem) error {
	if err := client.BatchCallContext(ctx, batch); err != nil {
		return err
	}
	for _, call := range batch {
		if call.Error != nil {
			return fmt.Errorf("%s: %w", call.Method, call.Error)
		}
	}
	return nil
}
