package readerapi

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// byteCache is an LRU cache that is bounded by the sum of its values' sizes. It always keeps the
// newest value. It is safe for concurrent use.
type byteCache[Key comparable, Value any] struct {
	maxBytes int

	mutex     sync.Mutex
	items     *simplelru.LRU[Key, sizedValue[Value]]
	byteCount int
}

type sizedValue[Value any] struct {
	value     Value
	byteCount int
}

func newByteCache[Key comparable, Value any](maxBytes int) *byteCache[Key, Value] {
	// NewLRU fails only for a size below 1.
	items, _ := simplelru.NewLRU[Key, sizedValue[Value]](math.MaxInt, nil)
	return &byteCache[Key, Value]{maxBytes: maxBytes, items: items}
}

func (c *byteCache[Key, Value]) get(key Key) (Value, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	item, isCached := c.items.Get(key)
	return item.value, isCached
}

func (c *byteCache[Key, Value]) add(key Key, value Value, byteCount int) {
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

func (c *byteCache[Key, Value]) clear() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.items.Purge()
	c.byteCount = 0
}
