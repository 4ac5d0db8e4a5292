// Package walletapi serves the Ethereum JSON-RPC methods and the zanzibar_ methods for wallets, on
// top of a chainview.Backend.
//
// Three rules decide what a read waits for. Final data that the node holds is served at once. A read
// at the head needs a fresh view. A pending read and every answer of null need a barrier view.
package walletapi

import (
	"encoding/json"
	"runtime"
	"strconv"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/api/lookupguard"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
)

const (
	defaultBlockCacheBytes = 128 << 20
	coresPerHeavyRead      = 4
)

// Options configures the API. The zero value of each field selects its default.
type Options struct {
	// Version is the program's version, for web3_clientVersion.
	Version string
	// BlockCacheBytes bounds the cache of encoded blocks and block receipts. The default is 128 MiB.
	BlockCacheBytes uint64
	// MaxHeavyReads bounds the large blocks that are encoded at once. The default is a quarter of the cores.
	MaxHeavyReads int
	// FilterCursors serves eth_newFilter and its relatives, which do not exist without it.
	FilterCursors chainview.FilterCursors
}

type api struct {
	backend                chainview.Backend
	genesis                *chain.Genesis
	blocks                 *blockCache
	blockLoads, listings   *lookupguard.Queue
	longVoidReads          *lookupguard.Queue
	logQueries             *lookupguard.Queue
	filterCalls            *lookupguard.Queue
	streamBlockLoads       *lookupguard.Queue
	logIndexes             *logIndexCache
	gasUsed                *gasUsedReader
	largestBlock           atomic.Pointer[largestBlock]
	heads                  *headFeed
	proofs                 proof.Cache
	repeats                repeatFilter
	preconfirmationLatency prometheus.Histogram
}

// Register adds the wallet API to server.
func Register(server *jsonrpc.Server, backend chainview.Backend, options Options) {
	if options.BlockCacheBytes == 0 {
		options.BlockCacheBytes = defaultBlockCacheBytes
	}
	if options.MaxHeavyReads == 0 {
		options.MaxHeavyReads = max(1, runtime.GOMAXPROCS(0)/coresPerHeavyRead)
	}
	a := &api{
		backend: backend, genesis: backend.Genesis(), blocks: newBlockCache(options), heads: newHeadFeed(backend), gasUsed: newGasUsedReader(backend),
		blockLoads:       lookupguard.NewQueue("reads of old blocks", maxLoadedBlockCount, maxLoadedBlockCount),
		listings:         lookupguard.NewQueue("listings", maxListingCount, maxListingCount),
		logQueries:       lookupguard.NewQueue("reads of logs", maxLogQueryCount, maxLogQueryCount/2),
		filterCalls:      lookupguard.NewQueue("reads of filters", maxFilterCallCount, maxFilterCallCount/4),
		streamBlockLoads: lookupguard.NewQueue("reads of old blocks for subscriptions", maxStreamLoadCount, 1),
		logIndexes:       newLogIndexCache(),
		longVoidReads:    lookupguard.NewQueue("reads of long ranges of voids", maxLongVoidReadCount, maxLongVoidReadCount/2),
		preconfirmationLatency: promauto.With(server.Registerer()).NewHistogram(prometheus.HistogramOpts{
			Name: "zanzibar_preconfirmation_latency_seconds",
			Help: "Time from the arrival of eth_sendRawTransactionSync to its preconfirmed or final receipt.",
			Buckets: []float64{
				0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.02, 0.05, 0.1, 0.25, 0.5, 1, 1.5, 2.5, 5, 30,
			},
		}),
	}
	a.registerMethods(server, options.Version)
	if options.FilterCursors != nil {
		a.registerFilterMethods(server, options.FilterCursors)
	}
}

func (a *api) buildConstantResults(version string) map[string][]byte {
	if version == "" {
		version = "devel"
	}
	genesis, _ := json.Marshal(a.genesis) // Every field of a genesis encodes.
	return map[string][]byte{
		"eth_chainId":         appendQuantity(nil, "", a.genesis.ChainID),
		"eth_accounts":        []byte("[]"),
		"net_version":         strconv.AppendQuote(nil, strconv.FormatUint(a.genesis.ChainID, 10)),
		"net_listening":       []byte("true"),
		"web3_clientVersion":  strconv.AppendQuote(nil, "zanzibar/"+version+"/"+runtime.GOOS+"-"+runtime.GOARCH+"/"+runtime.Version()),
		"zanzibar_getGenesis": genesis,
	}
}
