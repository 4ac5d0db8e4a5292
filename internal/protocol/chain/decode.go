package chain

import (
	"runtime"

	"golang.org/x/sync/errgroup"
)

// decodeTaskBytes is the size of the entries that one goroutine of DecodeBodies parses, in about 2 ms.
const decodeTaskBytes = 128 << 10

// DecodeBodies calls DecodeBody on all entries, on several cores if they are large. Parsing and hashing
// the payments costs several times as much as executing them, so it sets the speed of a catch-up.
func DecodeBodies(entries []*Entry) error { return processEntries(entries, (*Entry).DecodeBody) }

// ScanBodies is DecodeBodies with ScanBody.
func ScanBodies(entries []*Entry) error { return processEntries(entries, (*Entry).ScanBody) }

func processEntries(entries []*Entry, process func(*Entry) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for len(entries) > 0 {
		count := 0
		for byteCount := 0; count < len(entries) && byteCount < decodeTaskBytes; count++ {
			byteCount += len(entries[count].Encoded)
		}
		task := entries[:count]
		entries = entries[count:]
		group.Go(func() error {
			for _, entry := range task {
				if err := process(entry); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
