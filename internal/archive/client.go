package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/ledger"
	"github.com/zamora-pay/zanzibar/internal/wire"
)

// The requests of one Client. Blocks have their own slots, so that lookups do not delay a catch-up.
var (
	clientLookupLimits = limits{maxConcurrent: 32, maxQueued: 2048, queueTimeout: 500 * time.Millisecond}
	clientBlockLimits  = limits{maxConcurrent: 8, maxQueued: 1024, queueTimeout: 5 * time.Second}
)

// maxReadAheadBlocks leaves half of clientBlockLimits to other callers.
const maxReadAheadBlocks = 3

// Endpoint is the archive handler of one producer.
type Endpoint struct {
	Node   wire.NodeID
	Client *http.Client
	// BaseURL is followed by PathPrefix, as in "https://producer-0".
	BaseURL string
}

// ClientOptions configures a Client.
type ClientOptions struct {
	Genesis   *chain.Genesis
	Producers []Endpoint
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
	lookups     *budget
	blocks      *budget
	// certificates is apart from lookups, because its requests also wait for a silent producer.
	certificates *budget
	finality     *finalityLookups
	cache        *cache
	// storedHeight is the height that came with the last block. A request beyond it would wait and then fail.
	storedHeight atomic.Uint64
}

// NewClient returns a client. It starts no goroutine.
func NewClient(options ClientOptions) *Client {
	client := &Client{
		genesis: options.Genesis, genesisSeal: options.Genesis.BuildSeal(), getLeader: options.GetLeader,
		lookups: newBudget(clientLookupLimits), blocks: newBudget(clientBlockLimits), certificates: newBudget(clientLookupLimits), cache: newCache(cacheBytes),
	}
	if client.getLeader == nil {
		client.getLeader = func() (wire.NodeID, bool) { return wire.NodeID{}, false }
	}
	for _, endpoint := range options.Producers {
		client.producers = append(client.producers, &producer{Endpoint: endpoint})
	}
	client.finality = newFinalityLookups(options.Verifier, options.Genesis, client.producers)
	client.rotation.Store(uint64(rand.Uint32()))
	return client
}

func readAnswer(answer *response) ([]byte, error) {
	if answer.ContentLength < 0 || answer.ContentLength > maxAnswerBytes {
		return nil, fmt.Errorf("answer has length %d, expected 0 to %d", answer.ContentLength, maxAnswerBytes)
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
func lookUp[Answer any](ctx context.Context, c *Client, method string, arguments *query, isValid func(*Answer) bool) (*Answer, error) {
	release, err := c.lookups.acquire(ctx)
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
	return c.cache.load(ctx, cacheKey{number: number}, func(ctx context.Context) (*chain.Block, error) { return c.fetchBlock(ctx, number) })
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

// fetchBlock bypasses the cache.
func (c *Client) fetchBlock(ctx context.Context, number uint64) (*chain.Block, error) {
	release, err := c.blocks.acquire(ctx)
	if err != nil {
		return nil, err
	}
	defer release(0)
	var result *chain.Block
	err = c.call(ctx, blockMethod, &query{Height: number}, func(answer *response) error {
		encoded, err := readAnswer(answer)
		if err != nil {
			return err
		}
		block, err := decodeNumberedBlock(encoded, number, chain.DecodeBlock)
		if err != nil {
			return err
		}
		if height, err := strconv.ParseUint(answer.Header.Get(heightHeader), 10, 64); err == nil {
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
		seal, err := lookUp(ctx, c, sealMethod, &query{Height: number}, func(seal *chain.Entry) bool {
			return seal != nil && seal.Block == number && seal.Seal() != nil
		})
		return &chain.Block{Entries: []*chain.Entry{seal}}, err
	})
	if err != nil {
		return nil, err
	}
	return block.SealEntry(), nil
}

// FindBlock implements Reader.
func (c *Client) FindBlock(ctx context.Context, hash common.Hash, through uint64) (uint64, bool, error) {
	found, err := c.findBlock(ctx, hash, through)
	if found == nil {
		return 0, false, err
	}
	return found.Number, true, nil
}

func (c *Client) findBlock(ctx context.Context, hash common.Hash, through uint64) (*blockNumber, error) {
	if hash == c.genesisSeal.Seal().BlockHash {
		return &blockNumber{}, nil
	}
	return lookUp(ctx, c, blockNumberMethod, &query{Hash: hash, Height: through}, func(*blockNumber) bool { return true })
}

// FindPayment implements Reader.
func (c *Client) FindPayment(ctx context.Context, hash common.Hash, through uint64) (*PaymentLocation, error) {
	return lookUp(ctx, c, paymentMethod, &query{Hash: hash, Height: through}, func(location *PaymentLocation) bool {
		return location == nil || location.Payment.Hash == hash
	})
}

// GetVoids implements Reader.
func (c *Client) GetVoids(ctx context.Context, from, to uint64) ([]chain.VoidMark, error) {
	marks, err := lookUp(ctx, c, voidsMethod, &query{From: chain.Slot{Block: from}, Height: to}, func(marks *[]chain.VoidMark) bool { return marks != nil })
	if err != nil || len(*marks) == 0 {
		return nil, err
	}
	return *marks, nil
}

// ListPayments implements Reader.
func (c *Client) ListPayments(ctx context.Context, address common.Address, from chain.Slot, through uint64, limit int) ([]PaymentLocation, error) {
	return collectPages(from, limit, func(from chain.Slot, limit int) (*paymentPage, error) {
		return c.fetchPaymentPage(ctx, address, from, through, limit)
	})
}

func (c *Client) fetchPaymentPage(ctx context.Context, address common.Address, from chain.Slot, through uint64, limit int) (*paymentPage, error) {
	arguments := &query{Address: address, From: from, Height: through, Limit: uint32(min(limit, maxPagePayments))}
	return lookUp(ctx, c, paymentsMethod, arguments, func(page *paymentPage) bool {
		return page != nil && len(page.Locations) <= limit && (page.IsLast || page.Next != from)
	})
}

// getBestStatus returns the status with the greatest height.
func (c *Client) getBestStatus(ctx context.Context) (status, error) {
	answers, err := askAll(ctx, c, statusMethod, &query{}, func(*status) bool { return true })
	if answers = slices.DeleteFunc(answers, func(answer *status) bool { return answer == nil }); len(answers) == 0 {
		return status{}, err
	}
	best := *slices.MaxFunc(answers, func(a, b *status) int { return cmp.Compare(a.Height, b.Height) })
	return best, nil
}

// DownloadSnapshot returns a producer's newest final state, and the seal of its block. It logs its progress.
func (c *Client) DownloadSnapshot(ctx context.Context, logger *slog.Logger) (*ledger.Ledger, *chain.Entry, error) {
	var downloaded state
	err := c.readSnapshot(ctx, 0, func(body io.Reader) (err error) {
		downloaded, err = readState(body, "a producer", c.genesis, logger)
		return err
	})
	return downloaded.ledger, downloaded.seal, err
}

// readSnapshot passes to consume a snapshot at minHeight or above, and another one if consume fails.
func (c *Client) readSnapshot(ctx context.Context, minHeight uint64, consume func(io.Reader) error) error {
	return c.call(ctx, snapshotMethod, &query{Height: minHeight}, func(answer *response) error { return consume(answer) })
}
