//go:build !linux

package ledger

// adviseHugePages does nothing, because only Linux has MADV_HUGEPAGE.
func adviseHugePages([]byte) {}
