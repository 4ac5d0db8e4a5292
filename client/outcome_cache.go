package client

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
)

const (
	maxCachedOutcomes = 1 << 14
	// witnessCheckPeriod is less than any restore takes.
	witnessCheckPeriod = time.Second
	// With filterBitCount bits, a filter of a million hashes wrongly matches 1 in 500 others.
	filterBitCount   = 1 << 24
	filterProbeCount = 4
)

// outcomeCache keeps a Client's statuses from going back, in bounded memory. It holds the newest
// permanent statuses. Every final payment that it has evicted lies in a block up to evictedHeight,
// so a node that has reached that height reports it as final too, unless the chain was restored. A restore
// that removes any of them also removes the witness, and the filter then tells which hashes may be affected.
type outcomeCache struct {
	mutex         sync.Mutex
	statuses      lru.BasicLRU[common.Hash, PaymentStatus]
	evictedHeight uint64
	// evicted has the evicted final payments, and possiblyLost all that were final before the last restore.
	evicted, possiblyLost hashFilter
	// witness is the final payment in the highest block, or zero.
	witness          witness
	witnessCheckTime time.Time
}

type witness struct {
	hash     common.Hash
	position Position
}

func newOutcomeCache(capacity int) *outcomeCache {
	return &outcomeCache{statuses: lru.NewBasicLRU[common.Hash, PaymentStatus](capacity)}
}

func (c *outcomeCache) get(hash common.Hash) (status PaymentStatus, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.statuses.Get(hash)
}

// mayContradict reports whether answer denies a payment that was final, or may have been before an eviction.
func (c *outcomeCache) mayContradict(hash common.Hash, answer *PaymentStatus) bool {
	known, _ := c.get(hash)
	return known.Status == StatusFinal && answer.Status != StatusFinal || c.checkHeight(answer) != nil
}

// limitEvictedHeight takes the current final height. It is below evictedHeight only after a restore.
func (c *outcomeCache) limitEvictedHeight(finalHeight uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.evictedHeight = min(c.evictedHeight, finalHeight)
}

// checkHeight refuses an answer that could contradict an evicted status.
func (c *outcomeCache) checkHeight(answer *PaymentStatus) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A FinalHeight of 0 comes from a node that does not send the field.
	if !answer.isPermanent() && answer.FinalHeight != 0 && answer.FinalHeight < c.evictedHeight {
		return fmt.Errorf("the node's final height is %d, but block %d is final", answer.FinalHeight, c.evictedHeight)
	}
	return nil
}

// merge returns the status to report. isCurrent means that answer covers a block that became final after all that is cached.
func (c *outcomeCache) merge(hash common.Hash, answer *PaymentStatus, isCurrent bool) (*PaymentStatus, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if known, isCached := c.statuses.Get(hash); isCached {
		if known.Status == StatusFinal && answer.Status != StatusFinal && (isCurrent || answer.FinalHeight >= known.BlockNumber) {
			return nil, fmt.Errorf("%w: payment %s was final in block %d, and is %s at final height %d",
				ErrChainReplaced, hash, known.BlockNumber, answer.Status, answer.FinalHeight)
		}
		// A payment that was sent again after a restore has a new position.
		if answer.Status != StatusFinal {
			answer = MergeStatus(&known, answer)
		}
	} else if answer.Status != StatusFinal && c.possiblyLost.mayContain(hash) {
		return nil, fmt.Errorf("%w: payment %s is %s, and may have been final before the restore", ErrChainReplaced, hash, answer.Status)
	}
	if !answer.isPermanent() {
		return answer, nil
	}
	if evictedHash, evicted, _ := c.statuses.Add3(hash, *answer); evicted.Status == StatusFinal {
		c.evicted.add(evictedHash)
		c.evictedHeight = max(c.evictedHeight, evicted.BlockNumber)
	}
	if c.witness == (witness{}) {
		c.witnessCheckTime = time.Now()
	}
	// Without a recent check, the answer could be from a restored chain, and would hide the loss of the witness.
	if answer.Status == StatusFinal && answer.BlockNumber > c.witness.position.BlockNumber && time.Since(c.witnessCheckTime) <= 2*witnessCheckPeriod {
		c.witness = witness{hash, answer.Position}
	}
	return answer, nil
}

// getDueWitness returns the witness, if it is time to check that the chain still holds it.
func (c *outcomeCache) getDueWitness() (due witness, isDue bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.witness, c.witness != (witness{}) && time.Since(c.witnessCheckTime) > witnessCheckPeriod
}

// recordWitnessCheck takes the verdict on checked. If it is lost, so may be every payment that was final.
func (c *outcomeCache) recordWitnessCheck(checked witness, isHeld bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.witnessCheckTime = time.Now(); isHeld || checked != c.witness {
		return
	}
	for _, hash := range c.statuses.Keys() {
		c.evicted.add(hash)
	}
	c.witness, c.evictedHeight, c.possiblyLost = witness{}, 0, slices.Clone(c.evicted)
}

// mayHaveEvicted reports whether the payment may have been final, and is no longer cached.
func (c *outcomeCache) mayHaveEvicted(hash common.Hash) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.statuses.Contains(hash) && c.evicted.mayContain(hash)
}

// hashFilter is a Bloom filter. The zero value is empty.
type hashFilter []uint64

func getFilterBit(hash common.Hash, probe int) (word int, mask uint64) {
	bit := binary.LittleEndian.Uint32(hash[4*probe:]) % filterBitCount
	return int(bit / 64), 1 << (bit % 64)
}

func (f *hashFilter) add(hash common.Hash) {
	if *f == nil {
		*f = make(hashFilter, filterBitCount/64)
	}
	for probe := range filterProbeCount {
		word, mask := getFilterBit(hash, probe)
		(*f)[word] |= mask
	}
}

func (f hashFilter) mayContain(hash common.Hash) bool {
	for probe := range filterProbeCount {
		if word, mask := getFilterBit(hash, probe); f == nil || f[word]&mask == 0 {
			return false
		}
	}
	return true
}
