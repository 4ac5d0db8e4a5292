//go:build !linux

package ledger

// adviseHugePages does nothing, because only Linux has transparent huge pages.
func adviseHugePages([]byte) {}
