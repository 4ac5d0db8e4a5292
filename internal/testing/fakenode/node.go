// Package fakenode serves a chain of package chainfixture with the JSON-RPC methods that an export calls.
package fakenode

import (
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/tools/export/finalchain"
)

// Chain is what a Node claims to be final.
type Chain struct {
	// Blocks has the blocks by number.
	Blocks []*chain.Block
	// OldestBlock is the first that is not pruned.
	OldestBlock uint64
	// Signers sign each block as final. Nil selects a quorum.
	Signers []uint8
	Changes []chain.ConfigChange
	// RefusesChanges makes zanzibar_getConfigChanges fail.
	RefusesChanges bool
}

// Node is a server on loopback.
type Node struct {
	URL string
	// BlockReadCount counts the calls of zanzibar_getRawBlock.
	BlockReadCount atomic.Int64
	network        *chainfixture.Network
	shown          atomic.Pointer[Chain]
	interceptor    atomic.Pointer[func(http.ResponseWriter)]
}

// Start returns a Node that serves shown until the test ends.
func Start(t testing.TB, network *chainfixture.Network, shown Chain) *Node {
	node := &Node{network: network}
	node.Publish(shown)
	methods := rpc.NewServer()
	require.NoError(t, methods.RegisterName("eth", service{node}))
	require.NoError(t, methods.RegisterName("zanzibar", service{node}))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if respond := node.interceptor.Load(); respond != nil {
			(*respond)(writer)
			return
		}
		methods.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	node.URL = server.URL
	return node
}

// Publish replaces the chain of the node.
func (n *Node) Publish(shown Chain) {
	shown.Blocks = slices.Clone(shown.Blocks)
	n.shown.Store(&shown)
}

// Intercept makes respond answer all later requests.
func (n *Node) Intercept(respond func(http.ResponseWriter)) { n.interceptor.Store(&respond) }

// OpenSource returns a Source that asks nodes in that order.
func OpenSource(t testing.TB, cacheBytes int, nodes ...*Node) *finalchain.Source {
	options := finalchain.Options{Genesis: nodes[0].network.Genesis, CacheBytes: cacheBytes, Logger: NewLogger(t)}
	for _, node := range nodes {
		options.URLs = append(options.URLs, node.URL)
	}
	source, err := finalchain.NewSource(options)
	require.NoError(t, err)
	t.Cleanup(source.Close)
	return source
}

// NewLogger returns a logger that writes to the output of the test.
func NewLogger(t testing.TB) *slog.Logger { return slog.New(slog.NewTextHandler(t.Output(), nil)) }

// ForkGeneration returns the chain that a recovery continues from the block with that number.
func ForkGeneration(branch *chainfixture.Branch, number uint64) *chainfixture.Branch {
	fork := branch.Fork(branch.Blocks[number].SealEntry())
	fork.OpenEpoch(chain.GetNextGenerationEpoch(branch.Head().Epoch, 0))
	return fork
}

type prunedError struct{}

func (prunedError) Error() string  { return "pruned" }
func (prunedError) ErrorCode() int { return client.CodeExpired }

// service has one exported method for each JSON-RPC method.
type service struct{ node *Node }

func (s service) BlockNumber() hexutil.Uint64 {
	return hexutil.Uint64(len(s.node.shown.Load().Blocks) - 1)
}

func (s service) GetConfigChanges() ([]chain.ConfigChange, error) {
	shown := s.node.shown.Load()
	if shown.RefusesChanges {
		return nil, errors.New("refused")
	}
	return shown.Changes, nil
}

func (s service) findBlock(number hexutil.Uint64) (*chain.Block, error) {
	shown := s.node.shown.Load()
	switch {
	case uint64(number) < shown.OldestBlock:
		return nil, prunedError{}
	case int(number) >= len(shown.Blocks):
		return nil, nil
	}
	return shown.Blocks[number], nil
}

func (s service) GetRawBlock(number hexutil.Uint64) (*hexutil.Bytes, error) {
	s.node.BlockReadCount.Add(1)
	block, err := s.findBlock(number)
	if block == nil {
		return nil, err
	}
	return new(hexutil.Bytes(chain.MustEncodeRLP(block))), nil
}

func (s service) GetFinalityCertificate(number hexutil.Uint64) (*proof.BlockCertificate, error) {
	block, err := s.findBlock(number)
	if block == nil {
		return nil, err
	}
	signers := s.node.shown.Load().Signers
	if signers == nil {
		signers = s.node.network.Approvers
	}
	summary := chain.SummarizeBlock(block.SealEntry())
	return proof.NewBlockCertificate(s.node.network.SignFinality(summary, signers...)), nil
}
