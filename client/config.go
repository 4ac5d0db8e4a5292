package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// gasPriceLifetime is how long a Client reuses a gas price. It scales with the block interval, and is
// well below the notice of a change, so a payment is signed for a raise before that takes effect.
const gasPriceLifetime = 2 * time.Second

// gasPriceTimeout bounds the wait for a new gas price while the last one is recent enough to sign for.
const gasPriceTimeout = 500 * time.Millisecond

// ConfigChange replaces a signing key, the base fee or the fee account from a block on. Store it with encoding/json.
type ConfigChange = chain.ConfigChange

// ErrInvalidConfigChange is wrapped by every error of Verifier.LearnConfigChanges.
var ErrInvalidConfigChange = chain.ErrInvalidConfigChange

// GetConfigChanges returns the unverified list of the chain's final configuration changes.
func (c *Client) GetConfigChanges(ctx context.Context) ([]ConfigChange, error) {
	var changes []ConfigChange
	err := c.Call(ctx, &changes, "zanzibar_getConfigChanges")
	return changes, err
}

// LearnConfigChanges verifies a list of changes against the genesis. From then on the Verifier refuses a replaced
// key for the blocks from its change on. It also learns from each proof, but a forged proof would omit the change.
func (v *Verifier) LearnConfigChanges(changes []ConfigChange) error {
	return v.proofs.LearnConfigChanges(changes)
}

// GetConfigChanges returns the changes that the Verifier has learned, for LearnConfigChanges after a restart.
func (v *Verifier) GetConfigChanges() []ConfigChange {
	return slices.Clone(v.proofs.GetConfigChanges())
}

// gasPriceCache holds the greatest gas price that a gateway has quoted. Only the base fee is charged, so an
// outdated high price costs nothing, while a gateway that is behind may quote too low a one.
type gasPriceCache struct {
	mutex sync.Mutex
	price uint64
	// refreshTime is when the last request for a price ended, with or without an answer.
	refreshTime time.Time
	// refreshWait is set during a request. It ends with the request, or earlier when signatures stop waiting for it.
	refreshWait context.Context
}

// getGasPrice returns the price to sign for. It asks for a new one when the last has expired. While the last one is
// younger than the notice of a change, it waits only gasPriceTimeout, and the answer serves later signatures.
func (c *Client) getGasPrice(ctx context.Context, genesis *chain.Genesis) uint64 {
	cache := &c.gasPrice
	cache.mutex.Lock()
	if age := time.Since(cache.refreshTime); cache.refreshWait == nil && age > genesis.Scale(gasPriceLifetime) {
		// The time suffices to leave one gateway that does not answer.
		requestTimeout := 2 * c.options.AttemptTimeout
		waitTimeout := requestTimeout
		if age < chain.MinNoticeBlockCount*genesis.Interval() {
			waitTimeout = gasPriceTimeout
		}
		var endWait context.CancelFunc
		cache.refreshWait, endWait = context.WithTimeout(context.Background(), waitTimeout)
		go func() {
			defer endWait()
			c.refreshGasPrice(requestTimeout)
		}()
	}
	refreshWait := cache.refreshWait
	cache.mutex.Unlock()
	if refreshWait != nil {
		select {
		case <-refreshWait.Done():
		case <-ctx.Done():
		}
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return cmp.Or(cache.price, genesis.BaseFee)
}

func (c *Client) refreshGasPrice(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var price hexutil.Uint64
	_ = c.Call(ctx, &price, "eth_gasPrice") // After a failure, the last price stays.
	c.gasPrice.mutex.Lock()
	defer c.gasPrice.mutex.Unlock()
	c.gasPrice.price, c.gasPrice.refreshTime, c.gasPrice.refreshWait = max(c.gasPrice.price, uint64(price)), time.Now(), nil
}

// learnBaseFee reports whether refusal is about the fee cap, and then takes the base fee that it names.
// The next quote could come from a gateway that is behind.
func (c *Client) learnBaseFee(refusal error) bool {
	var feeCap, baseFee uint64
	if _, err := fmt.Sscanf(refusal.Error(), chain.ErrFeeCapTooLow.Error()+": maxFeePerGas: %d, baseFee: %d", &feeCap, &baseFee); err != nil {
		return false
	}
	c.gasPrice.mutex.Lock()
	defer c.gasPrice.mutex.Unlock()
	c.gasPrice.price = max(c.gasPrice.price, baseFee)
	return true
}
