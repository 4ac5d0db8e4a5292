//go:build linux

// Command coldmemory holds the memory that a virtual machine has used, so that the next program gets memory that the
// host has yet to supply. It prints one line when it has all of it, and then sleeps. See journal/heap.md.
package main

import (
	"fmt"
	"log"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	chunkMiB    = 64
	workerCount = 8
	// A chunk of used memory takes about 10 ms to map.
	minColdDuration = 60 * time.Millisecond
	// A worker stops after that many consecutive cold chunks.
	coldChunkCount = 3
	// maxHeldPercent leaves the rest of the machine's memory to the program.
	maxHeldPercent = 65
)

func main() {
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		log.Fatal(err)
	}
	maxHeldMiB := int64(system.Totalram*uint64(system.Unit)>>20) * maxHeldPercent / 100
	var heldMiB, lastDuration atomic.Int64
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for coldCount := 0; coldCount < coldChunkCount && heldMiB.Add(chunkMiB) < maxHeldMiB; coldCount++ {
				duration := mapChunk()
				lastDuration.Store(int64(duration))
				if duration < minColdDuration {
					coldCount = -1
				}
			}
		})
	}
	workers.Wait()
	fmt.Printf("held %d MiB, the last at %s per MiB\n", heldMiB.Load(), time.Duration(lastDuration.Load())/chunkMiB)
	time.Sleep(time.Hour)
}

// mapChunk returns the duration of the first access to a new chunk.
func mapChunk() time.Duration {
	memory, err := unix.Mmap(-1, 0, chunkMiB<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		log.Fatal(err)
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	start := time.Now()
	for offset := 0; offset < len(memory); offset += unix.Getpagesize() {
		memory[offset] = 1
	}
	return time.Since(start)
}
