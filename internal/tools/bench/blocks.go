package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/valyala/fasthttp"
	"github.com/valyala/fastjson"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/fasthex"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/tools/bench/pipeline"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

const (
	blockPollInterval   = 200 * time.Millisecond
	receiptPollInterval = 10 * time.Millisecond
	// provisionalAge is how long a sealed block may stay unfinalized before it is fetched as provisional.
	provisionalAge = time.Second
)

// inclusion says in which grade of block a payment has been seen.
type inclusion uint8

const (
	notIncluded inclusion = iota
	includedProvisionally
	includedFinally
)

// blockFetcher copies the payment hashes of every block during the run.
type blockFetcher struct {
	*run
	// indexesByHash maps the first 8 bytes of a hash to its first payment. A collision costs a status lookup.
	indexesByHash map[uint64]uint32
	parsers       fastjson.ParserPool

	mu struct {
		sync.Mutex
		final, provisional []checker.Block
		// inclusions is indexed by payment.
		inclusions []inclusion
		// lastUsedHeight is the newest final block that holds a payment of this run.
		lastUsedHeight uint64
	}
}

func toHashPrefix(hash common.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

func newBlockFetcher(r *run) *blockFetcher {
	f := &blockFetcher{run: r, indexesByHash: make(map[uint64]uint32, len(r.plan.payments))}
	f.mu.inclusions = make([]inclusion, len(r.plan.payments))
	for index := range r.plan.payments {
		if !r.plan.transfers[index].isDuplicate {
			f.indexesByHash[toHashPrefix(r.plan.payments[index].Hash)] = uint32(index)
		}
	}
	return f
}

// fetchBlock calls method at url. It parses the response in place, because go-ethereum's client takes
// several microseconds for each payment hash.
func (f *blockFetcher) fetchBlock(ctx context.Context, url, method string, identifier any) (checker.Block, error) {
	response := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(response)
	if err := f.clients.postCall(ctx, url, response.BodyWriter(), method, identifier, false); err != nil {
		return checker.Block{}, err
	}
	parser := f.parsers.Get()
	defer f.parsers.Put(parser)
	result := pipeline.ParseJSON(parser, response.Body()).Get("result")
	number, hasNumber := pipeline.GetQuantity(result.Get("number"))
	if !hasNumber {
		return checker.Block{}, fmt.Errorf("%s(%v) returned no block: %.300s", method, identifier, response.Body())
	}
	transactions := result.GetArray("transactions")
	block := checker.Block{Number: number, Payments: make([]common.Hash, len(transactions)), FetchedAt: f.getTime()}
	err := errors.Join(decodeHash(&block.Hash, result.Get("hash")), decodeHash(&block.ParentHash, result.Get("parentHash")))
	for index := 0; err == nil && index < len(transactions); index++ {
		err = decodeHash(&block.Payments[index], transactions[index])
	}
	return block, err
}

// decodeHash is hash.UnmarshalText, which reads each digit twice and branches on it.
func decodeHash(hash *common.Hash, value *fastjson.Value) error {
	text := value.GetStringBytes()
	digits, hasPrefix := bytes.CutPrefix(text, []byte("0x"))
	if !hasPrefix || !fasthex.Decode(hash[:], digits) {
		return fmt.Errorf("%q is not a hash", text)
	}
	return nil
}

// fetchFirstBlock records the newest final block, which the run's chain extends.
func (f *blockFetcher) fetchFirstBlock(ctx context.Context) error {
	return f.clients.callWithFailover(ctx, f.sendNodes, 0, func(client *rpc.Client) error {
		block, err := f.fetchBlock(ctx, f.cluster.Nodes[slices.Index(f.clients.final, client)].RPCURL, "eth_getBlockByNumber", "latest")
		if err == nil {
			f.addBlock(block, includedFinally)
			f.heads.recordFetchedBlock(f.sendNodes[0], block)
		}
		return err
	})
}

func (f *blockFetcher) addBlock(block checker.Block, grade inclusion) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if grade == includedFinally {
		f.mu.final = append(f.mu.final, block)
	} else {
		f.mu.provisional = append(f.mu.provisional, block)
	}
	for _, hash := range block.Payments {
		if index, isOurs := f.indexesByHash[toHashPrefix(hash)]; isOurs {
			f.mu.inclusions[index] = max(f.mu.inclusions[index], grade)
			if grade == includedFinally {
				f.mu.lastUsedHeight = block.Number
			}
		}
	}
}

func (f *blockFetcher) getFetchedHeight() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.mu.final[len(f.mu.final)-1].Number
}

// countUnusedBlocks returns the number of fetched final blocks after the last with a payment of this run.
func (f *blockFetcher) countUnusedBlocks() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.mu.final[len(f.mu.final)-1].Number - f.mu.lastUsedHeight
}

func (f *blockFetcher) getInclusion(index uint32) inclusion {
	if f.plan.transfers[index].isDuplicate {
		index--
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.mu.inclusions[index]
}

// isFinalAt reports whether a fetched final block holds hash at slot.
func (f *blockFetcher) isFinalAt(hash common.Hash, slot chain.Slot) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	offset := slot.Block - f.mu.final[0].Number
	return offset < uint64(len(f.mu.final)) && int(slot.Index) < len(f.mu.final[offset].Payments) &&
		f.mu.final[offset].Payments[slot.Index] == hash
}

// followFinalBlocks fetches each block that a node has announced as final, until ctx ends.
func (f *blockFetcher) followFinalBlocks(ctx context.Context) {
	for ctxtime.Sleep(ctx, blockPollInterval) == nil {
		_, finalHeight := f.heads.getHeights()
		for number := f.getFetchedHeight() + 1; number <= finalHeight; number++ {
			block, err := f.fetchBlock(ctx, f.cluster.Nodes[f.heads.pickCurrentNode()].RPCURL, "eth_getBlockByNumber", hexutil.Uint64(number))
			if err != nil {
				f.recordAuditError(err)
				break
			}
			f.addBlock(block, includedFinally)
		}
	}
}

// followProvisionalBlocks fetches each announced block that does not become final at once, until ctx ends.
func (f *blockFetcher) followProvisionalBlocks(ctx context.Context) {
	for index := 0; ctx.Err() == nil; {
		head, announcer, exists := f.heads.getHead(index, provisionalAge)
		if !exists {
			_ = ctxtime.Sleep(ctx, blockPollInterval)
			continue
		}
		index++
		if head.IsFinal {
			continue
		}
		if block, err := f.fetchBlock(ctx, f.cluster.Nodes[announcer].RPCURL+provisionalPath, "eth_getBlockByHash", head.Hash); err == nil {
			f.addBlock(block, includedProvisionally)
		}
	}
}

// followReceipts polls a plain Ethereum node for the receipts of the next block, until ctx ends.
func (f *blockFetcher) followReceipts(ctx context.Context) {
	node := f.sendNodes[0]
	for ctxtime.Sleep(ctx, receiptPollInterval) == nil {
		number := hexutil.Uint64(f.getFetchedHeight() + 1)
		block, err := f.fetchBlock(ctx, f.cluster.Nodes[node].RPCURL, "eth_getBlockByNumber", number)
		if err != nil {
			continue
		}
		f.heads.recordFetchedBlock(node, block)
		var receipts []struct {
			TransactionHash               common.Hash
			BlockNumber, TransactionIndex hexutil.Uint64
		}
		if err := f.clients.final[node].CallContext(ctx, &receipts, "eth_getBlockReceipts", number); err != nil {
			f.recordAuditError(err)
			continue
		}
		for _, receipt := range receipts {
			if index, isOurs := f.indexesByHash[toHashPrefix(receipt.TransactionHash)]; isOurs {
				f.generator.recordReceipt(index, chain.Slot{Block: uint64(receipt.BlockNumber), Index: uint32(receipt.TransactionIndex)})
			}
		}
		f.addBlock(block, includedFinally)
	}
}
