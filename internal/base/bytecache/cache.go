// Package bytecache is an LRU cache with a bound in bytes.
package bytecache

import (
	"math"
	"sync"

	"github.com/ethereum/go-ethereum/common/lru"
)

// Cache is an LRU cache that is bounded by the sum of its values' sizes. It always keeps the
// newest value. It is safe for concurrent use.
type Cache[Key comparable, Value any] struct {
	maxBytes int

	mutex     sync.Mutex
	items     lru.BasicLRU[Key, sizedValue[Value]]
	byteCount int
}

type sizedValue[Value any] struct {
	value     Value
	byteCount int
}

// New returns an empty cache.
func New[Key comparable, Value any](maxBytes int) *Cache[Key, Value] {
	return &Cache[Key, Value]{maxBytes: maxBytes, items: lru.NewBasicLRU[Key, sizedValue[Value]](math.MaxInt)}
}

// Get returns the value of key, which becomes the most recently used.
func (c *Cache[Key, Value]) Get(key Key) (Value, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	item, isCached := c.items.Get(key)
	return item.value, isCached
}

// Add stores or replaces the value of key, whose size is byteCount.
func (c *Cache[Key, Value]) Add(key Key, value Value, byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	replaced, _ := c.items.Peek(key)
	c.items.Add(key, sizedValue[Value]{value: value, byteCount: byteCount})
	c.byteCount += byteCount - replaced.byteCount
	for c.byteCount > c.maxBytes && c.items.Len() > 1 {
		_, evicted, _ := c.items.RemoveOldest()
		c.byteCount -= evicted.byteCount
	}
}

// Clear removes all values.
func (c *Cache[Key, Value]) Clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.items.Purge()
	c.byteCount = 0
}
