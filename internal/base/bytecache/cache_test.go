package bytecache

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCacheEvictsLeastRecentlyUsed(t *testing.T) {
	cache := New[int, string](10)
	cache.Add(1, "first", 4)
	cache.Add(2, "second", 4)
	cache.Add(1, "replaced", 5)
	cache.Add(3, "third", 4)
	require.Equal(t, []int{1, 3}, cache.items.Keys())
	require.Equal(t, 9, cache.byteCount)
}
