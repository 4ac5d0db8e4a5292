package ledger

import "golang.org/x/sys/unix"

// adviseHugePages ignores errors: a kernel without transparent huge pages is slower, but correct.
func adviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
