// Package senderkey finds the senders of signatures, several times faster than recovery for a frequent sender that
// the caller has guessed. The result never depends on the guess. See journal/signature-checks.md.
package senderkey

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// maxTableCount bounds the tables to 148 MiB.
	maxTableCount = 1024
	// admissionCount is the number of right guesses within one period for which a sender gets, or keeps, a table.
	// Building one costs about as much as that many recoveries.
	admissionCount = 24
	// periodCheckCount is the length of a period. At its end the least used tables are dropped, down to
	// keptTableCount at most. Nothing else drops a table, so builds cost at most 5% of the work, whatever the input.
	periodCheckCount = 1 << 19
	keptTableCount   = maxTableCount * 7 / 8
	// candidateCount is the number of senders without a table whose right guesses are counted.
	candidateCount = 1 << 14
)

// Check is one signature whose sender is needed.
type Check struct {
	Signature chain.SenderSignature
	// LikelySender is a guess by anybody, or zero. A wrong guess adds at most a third to the cost.
	LikelySender common.Address
	// Nonce is the payment's. A check without a guess gets the sender of an earlier check of the same call with the preceding nonce.
	Nonce uint64
	// Sender and Error are the result: exactly those of Signature.RecoverKey.
	Sender common.Address
	Error  error
}

type cachedKey struct {
	// table is nil while it is being built.
	table    *multipleTable
	useCount int
}

type candidate struct {
	sender   common.Address
	useCount int32
}

// Cache holds a table of multiples for the public key of each frequent sender. Keys come only from its own recoveries.
// Its zero value is empty, and it is safe for concurrent use.
type Cache struct {
	// builds holds the goroutines that build tables, which no payment waits for.
	builds sync.WaitGroup
	// buildMutex limits the builds to one core. When a load sets in, hundreds of them would delay every other goroutine.
	buildMutex sync.Mutex
	mu         struct {
		sync.Mutex
		keys       map[common.Address]*cachedKey
		candidates [candidateCount]candidate
		checkCount int
	}
}

// FindSenders sets the result of each check, of which there should be about 16 at most. It returns the number that needed no recovery.
func (c *Cache) FindSenders(checks []Check) (confirmedCount int) {
	// A burst of one sender arrives before its gateway can guess that sender. Its first payment gives the guess for the others.
	var firstBuffer, laterBuffer, predecessorBuffer [16]*Check
	first, later, predecessors := firstBuffer[:0], laterBuffer[:0], predecessorBuffer[:0]
	for index := range checks {
		if predecessor := findPredecessor(checks[:index], &checks[index]); predecessor == nil {
			first = append(first, &checks[index])
		} else {
			if laterIndex := slices.Index(later, predecessor); laterIndex >= 0 {
				predecessor = predecessors[laterIndex]
			}
			later, predecessors = append(later, &checks[index]), append(predecessors, predecessor)
		}
	}
	if confirmedCount = c.runChecks(first); len(later) == 0 {
		return confirmedCount
	}
	for index, check := range later {
		check.LikelySender = predecessors[index].Sender
	}
	return confirmedCount + c.runChecks(later)
}

// findPredecessor returns the last of earlier with the nonce before that of check, or nil if there is none or check has a guess.
func findPredecessor(earlier []Check, check *Check) *Check {
	if check.LikelySender == (common.Address{}) {
		for index := len(earlier) - 1; index >= 0; index-- {
			if earlier[index].Nonce+1 == check.Nonce {
				return &earlier[index]
			}
		}
	}
	return nil
}

func (c *Cache) runChecks(checks []*Check) (confirmedCount int) {
	claims := c.listClaims(checks)
	if len(claims) > 0 {
		confirmClaims(claims)
	}
	for _, check := range checks {
		if len(claims) > 0 && claims[0].signature == &check.Signature {
			isConfirmed := claims[0].isConfirmed
			if claims = claims[1:]; isConfirmed {
				check.Sender, check.Error = check.LikelySender, nil
				confirmedCount++
				continue
			}
		}
		var key chain.SenderKey
		if key, check.Sender, check.Error = check.Signature.RecoverKey(); check.Error == nil && check.Sender == check.LikelySender {
			c.observeRightGuess(check.Sender, &key)
		}
	}
	return confirmedCount
}

// listClaims returns, in order, a claim for each check whose likely sender has a table.
func (c *Cache) listClaims(checks []*Check) (claims []claim) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.mu.checkCount += len(checks); c.mu.checkCount >= periodCheckCount {
		c.endPeriodLocked()
	}
	for index := range checks {
		if key := c.mu.keys[checks[index].LikelySender]; key != nil && key.table != nil {
			key.useCount++
			claims = append(slices.Grow(claims, len(checks)-index), claim{signature: &checks[index].Signature, table: key.table})
		}
	}
	return claims
}

func (c *Cache) endPeriodLocked() {
	keys := c.mu.keys
	senders := slices.SortedFunc(maps.Keys(keys), func(left, right common.Address) int { return cmp.Compare(keys[right].useCount, keys[left].useCount) })
	for rank, sender := range senders {
		if rank >= keptTableCount || keys[sender].useCount < admissionCount {
			delete(keys, sender)
		} else {
			keys[sender].useCount = 0
		}
	}
	c.mu.checkCount = 0
	clear(c.mu.candidates[:])
}

func (c *Cache) observeRightGuess(sender common.Address, publicKey *chain.SenderKey) {
	if admitted := c.admitSender(sender); admitted != nil {
		key := *publicKey
		c.builds.Go(func() {
			c.buildMutex.Lock()
			getGeneratorTable()
			table := newKeyTable(&key)
			c.buildMutex.Unlock()
			c.mu.Lock()
			defer c.mu.Unlock()
			admitted.table = table
		})
	}
}

// admitSender counts a right guess, and returns the new entry of sender if the caller must now build its table.
func (c *Cache) admitSender(sender common.Address) *cachedKey {
	c.mu.Lock()
	defer c.mu.Unlock()
	// Of two senders with one slot, the more frequent one gets it.
	slot := &c.mu.candidates[binary.LittleEndian.Uint32(sender[common.AddressLength-4:])%candidateCount]
	if slot.sender != sender && slot.useCount > 0 {
		slot.useCount--
		return nil
	}
	slot.sender, slot.useCount = sender, min(slot.useCount+1, admissionCount)
	if slot.useCount < admissionCount || len(c.mu.keys) >= maxTableCount || c.mu.keys[sender] != nil {
		return nil
	}
	if c.mu.keys == nil {
		c.mu.keys = map[common.Address]*cachedKey{}
	}
	*slot, c.mu.keys[sender] = candidate{}, &cachedKey{useCount: admissionCount}
	return c.mu.keys[sender]
}

// CountTables returns the number of senders that have a table.
func (c *Cache) CountTables() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.mu.keys)
}
