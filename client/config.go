package client

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// gasPriceLifetime is how long a Client reuses a gas price. It scales with the block interval, and is
// well below the notice of a change, so a payment is signed for a raise before that takes effect.
const gasPriceLifetime = 2 * time.Second

// gasPriceTimeout bounds the wait for a new gas price.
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
	mutex     sync.Mutex
	price     uint64
	expiresAt time.Time
}

// getGasPrice returns the price to sign for. It asks for a new one when the last has expired, and keeps
// that one if no gateway answers promptly, so an outage delays no signature.
func (c *Client) getGasPrice(ctx context.Context, genesis *chain.Genesis) uint64 {
	cache := &c.gasPrice
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Now().After(cache.expiresAt) {
		ctx, cancel := context.WithTimeout(ctx, gasPriceTimeout)
		defer cancel()
		var price hexutil.Uint64
		if err := c.Call(ctx, &price, "eth_gasPrice"); err == nil {
			cache.price = max(cache.price, uint64(price))
		}
		cache.expiresAt = time.Now().Add(genesis.Scale(gasPriceLifetime))
	}
	return cmp.Or(cache.price, genesis.BaseFee)
}

// expireGasPrice makes the next getGasPrice ask a gateway if refusal is about the fee cap, and reports whether it is.
func (c *Client) expireGasPrice(refusal error) bool {
	if !strings.HasPrefix(refusal.Error(), chain.ErrFeeCapTooLow.Error()) {
		return false
	}
	c.gasPrice.mutex.Lock()
	defer c.gasPrice.mutex.Unlock()
	c.gasPrice.expiresAt = time.Time{}
	return true
}
