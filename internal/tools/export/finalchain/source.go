// Package finalchain reads the final blocks of a chain from nodes that it does not trust.
//
// A producer's signature of a seal authenticates all entries of its block, with their senders and effects. That block
// may still have been abandoned. So a run of blocks counts only if it continues the reader's last block hash, and a
// quorum has signed its last block as final. A node whose answer fails either check is left for the next one.
package finalchain

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/base/bytecache"
	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// The durations are for a block interval of 1 s.
	headPollInterval = 100 * time.Millisecond
	// stallTimeout is the time without a new final block after which the next node is asked.
	stallTimeout = 3 * time.Second
	retryDelay   = 200 * time.Millisecond

	// callTimeout bounds one call with its failovers. It allows for a block of chain.MaxBlockByteLimit at 5 MB/s.
	callTimeout     = 2 * time.Minute
	warningInterval = 10 * time.Second

	// A result of ReadBlocks ends with the fetches that reach one of these bounds.
	maxRunBlockCount = 512
	maxRunBytes      = 8 << 20
	// concurrentFetchCount is the number of blocks that are fetched at a time.
	concurrentFetchCount = 4
)

// ErrPruned reports that no node serves a block that the reader needs.
var ErrPruned = errors.New("the export needs pruned history")

// errStalled reports a node that shows no new final block.
var errStalled = errors.New("no new final block")

// ReplacedError reports a proof that the chain no longer holds the reader's last block.
type ReplacedError struct {
	Lost Position
	// MaxCommonBlock bounds the newest block that both chains share. The new chain has a block with that number.
	MaxCommonBlock uint64
}

func (e *ReplacedError) Error() string {
	return fmt.Sprintf("chain replaced: a recovery has removed the final block %d with hash %s",
		e.Lost.Number, e.Lost.Hash)
}

// Position names a final block.
type Position struct {
	Number uint64      `json:"number"`
	Hash   common.Hash `json:"hash"`
	// Generation tells which of two conflicting final blocks has replaced the other.
	Generation uint64 `json:"generation"`
}

// GetPosition returns the position of the block that seal ends.
func GetPosition(seal *chain.Entry) Position {
	return Position{Number: seal.Block, Hash: seal.Seal().BlockHash, Generation: chain.GetGeneration(seal.Epoch)}
}

// Options configure a Source.
type Options struct {
	// Genesis is the root of trust, so it must not come from a node.
	Genesis *chain.Genesis
	URLs    []string
	Token   client.TokenSource
	// CacheBytes bounds the newest blocks that are kept for other readers. It is 0 for a single reader.
	CacheBytes int
	Logger     *slog.Logger
}

// Source serves any number of readers, all of which must use one context. Its methods retry until they have a verified
// result, or fail with ErrPruned, client.ErrUnauthorized, chain.ErrUnsupportedProtocolVersion, a *ReplacedError or the
// cause of the context.
type Source struct {
	options  Options
	verifier *chain.Verifier
	// cache holds final blocks by the hash of their parent.
	cache *bytecache.Cache[common.Hash, *chain.Block]
	reads singleflight.Group
	// sampledChanges holds what the nodes have reported, and when.
	sampledChanges *client.Verifier

	mu struct {
		sync.Mutex
		// nodes begins with the URL at firstIndex.
		nodes      *client.Client
		firstIndex int
	}
}

// NewSource makes no connection.
func NewSource(options Options) (*Source, error) {
	verifier, err := chain.NewVerifier(options.Genesis)
	if err != nil {
		return nil, err
	}
	genesisJSON, err := json.Marshal(options.Genesis)
	if err != nil {
		return nil, err
	}
	sampledChanges, err := client.NewVerifier(genesisJSON)
	if err != nil {
		return nil, err
	}
	source := &Source{
		options: options, verifier: verifier, sampledChanges: sampledChanges,
		cache: bytecache.New[common.Hash, *chain.Block](options.CacheBytes),
	}
	source.mu.nodes, err = source.newClient(0)
	return source, err
}

func (s *Source) newClient(firstIndex int) (*client.Client, error) {
	urls := s.options.URLs
	warnings := rate.Sometimes{First: len(urls), Interval: warningInterval}
	return client.New(slices.Concat(urls[firstIndex:], urls[:firstIndex]), client.Options{
		Token: s.options.Token, HTTPClient: newHTTPClient(),
		OnFailover: func(url string, reason error) {
			warnings.Do(func() { s.options.Logger.Warn("a node has failed", "url", url, "reason", reason) })
		},
	})
}

func (s *Source) getClient() *client.Client {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mu.nodes
}

// leaveNode replaces failed, unless another reader has done so. It also closes the connections, so that a balancer
// selects again.
func (s *Source) leaveNode(failed *client.Client) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	failed.Close()
	if s.mu.nodes == failed {
		s.mu.firstIndex = (s.mu.firstIndex + 1) % len(s.options.URLs)
		s.mu.nodes, err = s.newClient(s.mu.firstIndex)
	}
	return err
}

// Close releases the connections.
func (s *Source) Close() { s.getClient().Close() }

// GetGenesis returns Options.Genesis.
func (s *Source) GetGenesis() *chain.Genesis { return s.options.Genesis }

// GetConfigChanges returns the verified changes. A reader stores them with its position, so that a node cannot
// withhold the retirement of a key after a restart.
func (s *Source) GetConfigChanges() []chain.ConfigChange { return s.verifier.GetSchedule().Changes }

// LearnConfigChanges verifies and keeps a stored result of GetConfigChanges, or a published list.
func (s *Source) LearnConfigChanges(changes []chain.ConfigChange) error {
	_, err := s.verifier.LearnChanges(changes)
	return err
}

// retry runs attempt on one node after another.
func (s *Source) retry(ctx context.Context, attempt func(*client.Client) error) error {
	prunedCount := 0
	for {
		nodes := s.getClient()
		err := attempt(nodes)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if errors.Is(err, ErrPruned) {
			prunedCount++
		}
		_, isReplaced := errors.AsType[*ReplacedError](err)
		switch {
		case err == nil, isReplaced, errors.Is(err, chain.ErrUnsupportedProtocolVersion):
			return err
		case errors.Is(err, client.ErrUnauthorized):
			return fmt.Errorf("%w (an export of a private chain needs an operator token)", err)
		case prunedCount > len(s.options.URLs):
			return err
		}
		s.options.Logger.Warn("asking the next node", "reason", err)
		if err := s.leaveNode(nodes); err != nil {
			return err
		}
		if err := ctxtime.Sleep(ctx, s.options.Genesis.Scale(retryDelay)); err != nil {
			return err
		}
	}
}

// refreshConfigChanges precedes each check of a signature, because blocks that are forged with retired keys omit the
// change that retired them. It fails unless a node sends the list, or has done so recently.
func (s *Source) refreshConfigChanges(ctx context.Context, nodes *client.Client, lastBlock uint64) error {
	if err := nodes.RefreshConfigChangesForBlock(ctx, s.sampledChanges, lastBlock); err != nil {
		return err
	}
	return s.LearnConfigChanges(s.sampledChanges.GetConfigChanges())
}

// ReadBlocks waits for at least one final block after the given one, and returns consecutive blocks with decoded
// bodies. Readers share them.
func (s *Source) ReadBlocks(ctx context.Context, after Position) ([]*chain.Block, error) {
	result, err, _ := s.reads.Do(after.Hash.Hex(), func() (any, error) {
		if cached, isCached := s.cache.Get(after.Hash); isCached {
			return []*chain.Block{cached}, nil
		}
		var blocks []*chain.Block
		err := s.retry(ctx, func(nodes *client.Client) (err error) {
			blocks, err = s.fetchNextRun(ctx, nodes, after)
			return err
		})
		if err != nil {
			// The cached blocks may be of a replaced chain.
			s.cache.Clear()
			return blocks, err
		}
		for _, block := range blocks {
			s.cache.Add(block.SealEntry().Seal().Header.ParentHash, block, block.EstimateMemory())
		}
		return blocks, nil
	})
	return result.([]*chain.Block), err
}

// ReadBlock waits for a signed block with that number, and decodes its bodies. Unlike those of ReadBlocks, it is not
// proven to be final.
func (s *Source) ReadBlock(ctx context.Context, number uint64) (block *chain.Block, _ error) {
	err := s.retry(ctx, func(nodes *client.Client) (err error) {
		block, err = fetchBlock(ctx, nodes, number)
		if err != nil {
			return err
		}
		if err := s.refreshConfigChanges(ctx, nodes, number); err != nil {
			return err
		}
		return s.verifyBlock(block)
	})
	return block, err
}

// HasBlock reports whether the final block with that number has that hash. It waits until there is one.
func (s *Source) HasBlock(ctx context.Context, number uint64, hash common.Hash) (bool, error) {
	if number == 0 {
		return hash == s.options.Genesis.ComputeHash(), nil
	}
	seal, err := s.waitForSeal(ctx, number)
	return err == nil && seal.Seal().BlockHash == hash, err
}

// FindPositionBefore returns the position from which ReadBlocks begins with the block number, which is at least 1.
// It waits until that block is final, and does not need the one before it.
func (s *Source) FindPositionBefore(ctx context.Context, number uint64) (Position, error) {
	seal, err := s.waitForSeal(ctx, number)
	if err != nil {
		return Position{}, err
	}
	return Position{
		Number: number - 1, Hash: seal.Seal().Header.ParentHash, Generation: GetPosition(seal).Generation,
	}, nil
}

// FindHeight returns the number of a recent final block. A node may understate it.
func (s *Source) FindHeight(ctx context.Context) (height uint64, _ error) {
	err := s.retry(ctx, func(nodes *client.Client) (err error) {
		height, err = fetchHeight(ctx, nodes)
		if err != nil || height == 0 {
			return err
		}
		_, err = s.fetchFinalSeal(ctx, nodes, height)
		return err
	})
	return height, err
}

func (s *Source) waitForSeal(ctx context.Context, number uint64) (seal *chain.Entry, _ error) {
	err := s.retry(ctx, func(nodes *client.Client) (err error) {
		if _, err := s.waitForHeight(ctx, nodes, number); err != nil {
			return err
		}
		seal, err = s.fetchFinalSeal(ctx, nodes, number)
		return err
	})
	return seal, err
}

// waitForHeight returns the final height that nodes claim, also with errStalled.
func (s *Source) waitForHeight(ctx context.Context, nodes *client.Client, minHeight uint64) (uint64, error) {
	genesis := s.options.Genesis
	deadline := time.Now().Add(genesis.Scale(stallTimeout))
	for {
		height, err := fetchHeight(ctx, nodes)
		if err != nil || height >= minHeight {
			return height, err
		}
		if time.Now().After(deadline) {
			return height, fmt.Errorf("%w: the node is at block %d, expected %d", errStalled, height, minHeight)
		}
		if err := ctxtime.Sleep(ctx, genesis.Scale(headPollInterval)); err != nil {
			return 0, err
		}
	}
}

func fetchHeight(ctx context.Context, nodes *client.Client) (uint64, error) {
	var height hexutil.Uint64
	err := callNode(ctx, nodes, &height, "eth_blockNumber")
	return uint64(height), err
}

func callNode(ctx context.Context, nodes *client.Client, result any, method string, params ...any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := nodes.Call(withResponseLimit(ctx, method), result, method, params...)
	if refusal, isRefusal := errors.AsType[*client.Error](err); isRefusal && refusal.Code == client.CodeExpired {
		return fmt.Errorf("%w: %w", ErrPruned, err)
	}
	return err
}
