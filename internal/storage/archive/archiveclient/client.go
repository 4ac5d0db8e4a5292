package archiveclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/admission"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

// The requests of one Client. Blocks have their own slots, so that lookups do not delay a catch-up.
var (
	ClientLookupLimits = admission.Limits{MaxConcurrent: 32, MaxQueued: 2048, QueueTimeout: 500 * time.Millisecond}
	clientBlockLimits  = admission.Limits{MaxConcurrent: 8, MaxQueued: 1024, QueueTimeout: 5 * time.Second}
)

// maxReadAheadBlocks leaves half of clientBlockLimits to other callers.
const maxReadAheadBlocks = 3

// Options configures a Client.
type Options struct {
	Genesis   *chain.Genesis
	Producers []archiveapi.Endpoint
	// Verifier is described at Options.
	Verifier *chain.Verifier
	// GetLeader returns the producer to spare, if one is known. It may be nil.
	GetLeader func() (wire.NodeID, bool)
}

// Client reads the archives of the producers. It is safe for concurrent use.
type Client struct {
	genesis     *chain.Genesis
	genesisSeal *chain.Entry
	producers   []*producer
	getLeader   func() (wire.NodeID, bool)
	rotation    atomic.Uint64
	lookups     *admission.Budget
	blocks      *admission.Budget
	paths       *admission.Budget
	// certificates is apart from lookups, because its requests also wait for a silent producer.
	certificates *admission.Budget
	finality     *finalityLookups
	cache        *cache
	// storedHeight is the height that came with the last block. A request beyond it would wait and then fail.
	storedHeight atomic.Uint64
	fence        generationFence
	// finalityHandler is the argument of SetFinalityHandler, or nil.
	finalityHandler atomic.Pointer[func(chain.FinalityCertificate)]
}

var _ archiveapi.Reader = (*Client)(nil)

// New returns a client. It starts no goroutine.
func New(options Options) *Client {
	client := &Client{
		genesis: options.Genesis, genesisSeal: options.Genesis.BuildSeal(), getLeader: options.GetLeader,
		lookups: admission.NewBudget(ClientLookupLimits), blocks: admission.NewBudget(clientBlockLimits), certificates: admission.NewBudget(ClientLookupLimits), cache: newCache(cacheBytes),
		paths: admission.NewBudget(clientPathLimits),
	}
	if client.getLeader == nil {
		client.getLeader = func() (wire.NodeID, bool) { return wire.NodeID{}, false }
	}
	for _, endpoint := range options.Producers {
		client.producers = append(client.producers, &producer{Endpoint: endpoint, fence: &client.fence})
	}
	client.finality = newFinalityLookups(options.Verifier, options.Genesis, client.producers)
	client.rotation.Store(uint64(rand.Uint32()))
	return client
}

func readAnswer(answer *response) ([]byte, error) {
	if answer.ContentLength < 0 || answer.ContentLength > archiveapi.MaxAnswerBytes {
		return nil, fmt.Errorf("answer has length %d, expected 0 to %d", answer.ContentLength, archiveapi.MaxAnswerBytes)
	}
	encoded := make([]byte, answer.ContentLength)
	_, err := io.ReadFull(answer, encoded)
	return encoded, err
}

// decodeAnswer returns nil for status 204.
func decodeAnswer[Answer any](answer *response) (*Answer, error) {
	if answer.StatusCode == http.StatusNoContent {
		return nil, nil
	}
	encoded, err := readAnswer(answer)
	if err != nil {
		return nil, err
	}
	decoded := new(Answer)
	if err := rlp.DecodeBytes(encoded, decoded); err != nil {
		return nil, err
	}
	return decoded, nil
}

// lookUp returns the first answer that isValid accepts.
func lookUp[Answer any](ctx context.Context, c *Client, method string, arguments *archiveapi.Query, isValid func(*Answer) bool) (*Answer, error) {
	release, err := c.lookups.Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer release(0)
	var result *Answer
	err = c.call(ctx, method, arguments, func(answer *response) error {
		decoded, err := decodeAnswer[Answer](answer)
		if err != nil {
			return err
		} else if !isValid(decoded) {
			return errors.New("answer does not match the query")
		}
		result = decoded
		return nil
	})
	return result, err
}

// GetBlock implements Reader.
func (c *Client) GetBlock(ctx context.Context, number uint64) (*chain.Block, error) {
	if number == 0 {
		return &chain.Block{Entries: []*chain.Entry{c.genesisSeal}}, nil
	}
	c.readAhead(ctx, number)
	return c.loadBlock(ctx, number)
}

func (c *Client) loadBlock(ctx context.Context, number uint64) (*chain.Block, error) {
	return c.cache.load(ctx, cacheKey{number: number}, func(ctx context.Context) (*chain.Block, error) { return c.FetchBlock(ctx, number) })
}

// readAhead starts to fetch the blocks after number if the one before it is cached, so that a caller who
// reads in order applies one block while the next ones download. See journal/catch-up-herd.md.
func (c *Client) readAhead(ctx context.Context, number uint64) {
	previous, isCached := c.cache.get(cacheKey{number: number - 1})
	if !isCached {
		return
	}
	blockCount := min(maxReadAheadBlocks, c.cache.maxBytes/2/previous.EstimateMemory())
	for next := number + 1; next <= min(number+uint64(blockCount), c.storedHeight.Load()); next++ {
		if _, isCached := c.cache.get(cacheKey{number: next}); !isCached {
			go c.loadBlock(ctx, next) //nolint:errcheck // The caller that needs the block fetches it again.
		}
	}
}

// FetchBlock bypasses the cache.
func (c *Client) FetchBlock(ctx context.Context, number uint64) (*chain.Block, error) {
	release, err := c.blocks.Acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer release(0)
	var result *chain.Block
	arguments := &archiveapi.Query{Height: number, IncludesFinality: c.finalityHandler.Load() != nil}
	err = c.call(ctx, archiveapi.BlockMethod, arguments, func(answer *response) error {
		encoded, err := readAnswer(answer)
		if err == nil && arguments.IncludesFinality {
			encoded, err = c.splitFinality(encoded)
		}
		if err != nil {
			return err
		}
		block, err := decodeNumberedBlock(encoded, number, chain.DecodeBlock)
		if err != nil {
			return err
		}
		if height, err := strconv.ParseUint(answer.Header.Get(archiveapi.HeightHeader), 10, 64); err == nil {
			c.storedHeight.Store(height)
		}
		result = block
		return nil
	})
	return result, err
}

// GetSeal implements Reader.
func (c *Client) GetSeal(ctx context.Context, number uint64) (*chain.Entry, error) {
	if number == 0 {
		return c.genesisSeal, nil
	}
	if block, isCached := c.cache.get(cacheKey{number: number}); isCached {
		return block.SealEntry(), nil
	}
	block, err := c.cache.load(ctx, cacheKey{number: number, isSealOnly: true}, func(ctx context.Context) (*chain.Block, error) {
		seal, err := lookUp(ctx, c, archiveapi.SealMethod, &archiveapi.Query{Height: number}, func(seal *chain.Entry) bool {
			return seal != nil && seal.Block == number && seal.Seal() != nil
		})
		return &chain.Block{Entries: []*chain.Entry{seal}}, err
	})
	if err != nil {
		return nil, err
	}
	return block.SealEntry(), nil
}

// GetPaymentAt implements Reader.
func (c *Client) GetPaymentAt(ctx context.Context, slot chain.Slot) (*archiveapi.PaymentLocation, error) {
	return lookUp(ctx, c, archiveapi.PaymentAtMethod, &archiveapi.Query{From: slot, Height: slot.Block}, func(location *archiveapi.PaymentLocation) bool {
		return location != nil && location.Slot == slot
	})
}

// FindBlock implements Reader.
func (c *Client) FindBlock(ctx context.Context, hash common.Hash, through uint64) (uint64, bool, error) {
	found, err := c.FindBlockNumber(ctx, hash, through)
	if found == nil {
		return 0, false, err
	}
	return found.Number, true, nil
}

// FindBlockNumber is FindBlock with nil for an absent block.
func (c *Client) FindBlockNumber(ctx context.Context, hash common.Hash, through uint64) (*archiveapi.BlockNumber, error) {
	if hash == c.genesisSeal.Seal().BlockHash {
		return &archiveapi.BlockNumber{}, nil
	}
	return lookUp(ctx, c, archiveapi.BlockNumberMethod, &archiveapi.Query{Hash: hash, Height: through}, func(*archiveapi.BlockNumber) bool { return true })
}

// FindPayment implements Reader.
func (c *Client) FindPayment(ctx context.Context, hash common.Hash, through uint64) (*archiveapi.PaymentLocation, error) {
	return lookUp(ctx, c, archiveapi.PaymentMethod, &archiveapi.Query{Hash: hash, Height: through}, func(location *archiveapi.PaymentLocation) bool {
		return location == nil || location.Payment.IsNamedBy(hash)
	})
}

// GetVoids implements Reader.
func (c *Client) GetVoids(ctx context.Context, from, to uint64) ([]chain.VoidMark, error) {
	marks, err := lookUp(ctx, c, archiveapi.VoidsMethod, &archiveapi.Query{From: chain.Slot{Block: from}, Height: to}, func(marks *[]chain.VoidMark) bool { return marks != nil })
	if err != nil || len(*marks) == 0 {
		return nil, err
	}
	return *marks, nil
}

// ListPayments implements Reader.
func (c *Client) ListPayments(ctx context.Context, address common.Address, from chain.Slot, through uint64, limit int) ([]archiveapi.PaymentLocation, error) {
	return archiveapi.CollectPages(from, limit, func(from chain.Slot, limit int) (*archiveapi.PaymentPage, error) {
		return c.FetchPaymentPage(ctx, address, from, through, limit)
	})
}

func (c *Client) FetchPaymentPage(ctx context.Context, address common.Address, from chain.Slot, through uint64, limit int) (*archiveapi.PaymentPage, error) {
	arguments := &archiveapi.Query{Address: address, From: from, Height: through, Limit: uint32(min(limit, archiveapi.MaxPagePayments))}
	return lookUp(ctx, c, archiveapi.PaymentsMethod, arguments, func(page *archiveapi.PaymentPage) bool {
		return page != nil && len(page.Locations) <= limit && (page.IsLast || page.Next != from)
	})
}

// GetBestStatus returns the status with the greatest height.
func (c *Client) GetBestStatus(ctx context.Context) (archiveapi.Status, error) {
	answers, err := askAll(ctx, c, archiveapi.StatusMethod, &archiveapi.Query{}, func(*archiveapi.Status) bool { return true })
	if answers = slices.DeleteFunc(answers, func(answer *archiveapi.Status) bool { return answer == nil }); len(answers) == 0 {
		return archiveapi.Status{}, err
	}
	best := *slices.MaxFunc(answers, func(a, b *archiveapi.Status) int { return cmp.Compare(a.Height, b.Height) })
	return best, nil
}

// ReadSnapshot passes to consume a snapshot at minHeight or above, and another one if consume fails.
func (c *Client) ReadSnapshot(ctx context.Context, minHeight uint64, consume func(io.Reader) error) error {
	return c.call(ctx, archiveapi.SnapshotMethod, &archiveapi.Query{Height: minHeight}, func(answer *response) error { return consume(answer) })
}

// FindPageStart implements Reader.
func (c *Client) FindPageStart(ctx context.Context, address common.Address, end chain.Slot, limit int) (*chain.Slot, error) {
	arguments := &archiveapi.Query{Address: address, From: end, Height: archiveapi.GetLastBlock(end), Limit: uint32(min(limit, archiveapi.MaxPageStartSlots))}
	return lookUp(ctx, c, archiveapi.PageStartMethod, arguments, func(start *chain.Slot) bool { return start != nil && start.Compare(end) <= 0 })
}
