package client

import (
	"fmt"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
)

const (
	maxCachedOutcomes = 1 << 14
	// maxGenerationFingerprints bounds each of the two generations.
	maxGenerationFingerprints = 3 << 20
	// witnessCheckPeriod is less than any restore takes.
	witnessCheckPeriod = time.Second
	filterBitCount     = 1 << 26
	filterProbeCount   = 4
)

// outcomeCache keeps a Client's statuses from going back, in bounded memory. A final payment passes three tiers:
//
//   - statuses holds the newest permanent statuses.
//   - Two generations hold a 64-bit fingerprint of each that it has evicted. All lie in blocks up to evictedHeight, so
//     a node that has reached that height reports them as final too, unless the chain was restored.
//   - A Bloom filter holds the older ones. It also matches other hashes, so it counts only after a restore has removed
//     the witness, which is the highest of them, and then only as a doubt.
type outcomeCache struct {
	mutex          sync.Mutex
	statuses       lru.BasicLRU[common.Hash, PaymentStatus]
	evictedHeight  uint64
	seed           maphash.Seed
	newer, older   fingerprintGeneration
	generationSize int
	// filtered has the oldest final payments, and possiblyLost those that it had at the last restore that reached them.
	filtered, possiblyLost hashFilter
	// witness is zero while filtered is empty, and after its loss.
	witness          witness
	witnessCheckTime time.Time
}

type fingerprintGeneration struct {
	fingerprints map[uint64]struct{}
	highest      witness
}

type witness struct {
	hash     common.Hash
	position Position
}

func (w *witness) raiseTo(other witness) {
	if other.position.BlockNumber >= w.position.BlockNumber {
		*w = other
	}
}

func newOutcomeCache(capacity int) *outcomeCache {
	return &outcomeCache{
		statuses: lru.NewBasicLRU[common.Hash, PaymentStatus](capacity), seed: maphash.MakeSeed(),
		generationSize: maxGenerationFingerprints,
	}
}

// computeFingerprint is seeded, so that nobody can construct a collision.
func (c *outcomeCache) computeFingerprint(hash common.Hash) uint64 {
	return maphash.Bytes(c.seed, hash[:])
}

// wasEvictedLocked reports whether a generation has hash.
func (c *outcomeCache) wasEvictedLocked(hash common.Hash) bool {
	fingerprint := c.computeFingerprint(hash)
	_, isNewer := c.newer.fingerprints[fingerprint]
	_, isOlder := c.older.fingerprints[fingerprint]
	return isNewer || isOlder
}

func (c *outcomeCache) addEvictedLocked(evicted witness) {
	if c.newer.fingerprints == nil || len(c.newer.fingerprints) >= c.generationSize {
		for fingerprint := range c.older.fingerprints {
			c.filtered.add(fingerprint)
		}
		c.witness.raiseTo(c.older.highest)
		c.older = c.newer
		c.newer = fingerprintGeneration{fingerprints: map[uint64]struct{}{}}
	}
	c.newer.fingerprints[c.computeFingerprint(evicted.hash)] = struct{}{}
	c.newer.highest.raiseTo(evicted)
	c.evictedHeight = max(c.evictedHeight, evicted.position.BlockNumber)
}

func (c *outcomeCache) get(hash common.Hash) (status PaymentStatus, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.statuses.Get(hash)
}

// mayContradict reports whether answer denies a payment that was final, or may have been before an eviction.
func (c *outcomeCache) mayContradict(hash common.Hash, answer *PaymentStatus) bool {
	c.mutex.Lock()
	known, _ := c.statuses.Get(hash)
	wasFinal := known.Status == StatusFinal || c.wasEvictedLocked(hash)
	c.mutex.Unlock()
	return wasFinal && answer.Status != StatusFinal || c.checkHeight(answer) != nil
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
	} else if answer.Status != StatusFinal && c.wasEvictedLocked(hash) {
		return nil, fmt.Errorf("%w: payment %s was final, and is %s", ErrChainReplaced, hash, answer.Status)
	} else if answer.Status != StatusFinal && c.possiblyLost.mayContain(c.computeFingerprint(hash)) {
		return nil, fmt.Errorf("%w: payment %s is %s, and this Client cannot tell whether it was final before a restore",
			ErrOutcomeUnknown, hash, answer.Status)
	}
	if !answer.isPermanent() {
		return answer, nil
	}
	if evictedHash, evicted, _ := c.statuses.Add3(hash, *answer); evicted.Status == StatusFinal {
		c.addEvictedLocked(witness{evictedHash, evicted.Position})
	}
	return answer, nil
}

// getDueWitness returns the witness, if it is time to check that the chain still holds it.
func (c *outcomeCache) getDueWitness() (due witness, isDue bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.witness, c.witness != (witness{}) && time.Since(c.witnessCheckTime) > witnessCheckPeriod
}

// recordWitnessCheck takes the verdict on checked. If it is lost, so may be every payment in the filter.
func (c *outcomeCache) recordWitnessCheck(checked witness, isHeld bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.witnessCheckTime = time.Now(); isHeld || checked != c.witness {
		return
	}
	c.witness, c.evictedHeight, c.possiblyLost = witness{}, 0, slices.Clone(c.filtered)
}

// mayHaveEvicted reports whether the payment may have been final, and only the filter can have it.
func (c *outcomeCache) mayHaveEvicted(hash common.Hash) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.statuses.Contains(hash) && c.filtered.mayContain(c.computeFingerprint(hash))
}

// hashFilter is a Bloom filter of fingerprints. The zero value is empty.
type hashFilter []uint64

func getFilterBit(fingerprint uint64, probe int) (word int, mask uint64) {
	bit := (fingerprint + uint64(probe)*(fingerprint>>32)) % filterBitCount
	return int(bit / 64), 1 << (bit % 64)
}

func (f *hashFilter) add(fingerprint uint64) {
	if *f == nil {
		*f = make(hashFilter, filterBitCount/64)
	}
	for probe := range filterProbeCount {
		word, mask := getFilterBit(fingerprint, probe)
		(*f)[word] |= mask
	}
}

func (f hashFilter) mayContain(fingerprint uint64) bool {
	for probe := range filterProbeCount {
		if word, mask := getFilterBit(fingerprint, probe); f == nil || f[word]&mask == 0 {
			return false
		}
	}
	return true
}
