package ledger

import (
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// growthMode says what matters when a table grows.
type growthMode bool

const (
	// forThroughput uses huge pages from the first touch. It suits loading a ledger.
	forThroughput growthMode = false
	// forLatency starts with small pages, because one huge page fault can take many milliseconds in a
	// virtual machine. After adviseHugePages the kernel merges them in the background.
	forLatency growthMode = true
)

// array is a zeroed slice of a pointer-free type. From hugePageBytes on it lies outside the Go heap,
// where it does not count towards the collector's heap target and can use huge pages.
type array[T any] struct {
	elements []T
	// mapping is nil if elements is on the Go heap.
	mapping *mapping
}

// mapping owns anonymous memory, which is unmapped when the mapping becomes unreachable.
type mapping struct {
	// aligned is the part of memory that is in use. memory is nil once it is unmapped.
	memory, aligned []byte
	cleanup         runtime.Cleanup
}

// allocateArray panics if the system is out of memory, as make does.
func allocateArray[T any](length int, mode growthMode) array[T] {
	byteCount := length * int(unsafe.Sizeof(*new(T)))
	if byteCount < hugePageBytes {
		return array[T]{elements: make([]T, length)}
	}
	// The extra huge page allows alignment. Its memory is never touched.
	memory, err := unix.Mmap(-1, 0, byteCount+hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		panic(fmt.Errorf("map %d bytes for the ledger: %w", byteCount, err))
	}
	aligned := memory[-uintptr(unsafe.Pointer(&memory[0]))%hugePageBytes:][:byteCount]
	if mode == forThroughput {
		adviseHugePages(aligned)
	}
	owner := &mapping{memory: memory, aligned: aligned}
	owner.cleanup = runtime.AddCleanup(owner, unmapMemory, memory)
	return array[T]{elements: unsafe.Slice((*T)(unsafe.Pointer(&aligned[0])), length), mapping: owner}
}

// allocateArrays returns arrayCount arrays that share one mapping, so that freeing one frees all. Use it for arrays that
// several goroutines fill: a call of mmap waits for the page faults in progress, and stalls those that follow.
func allocateArrays[T any](arrayCount, length int) []array[T] {
	whole, arrays := allocateArray[T](arrayCount*length, forThroughput), make([]array[T], arrayCount)
	for index := range arrays {
		arrays[index] = array[T]{elements: whole.elements[index*length:][:length:length], mapping: whole.mapping}
	}
	return arrays
}

func unmapMemory(memory []byte) {
	if err := unix.Munmap(memory); err != nil {
		panic(fmt.Errorf("unmap %d bytes of the ledger: %w", len(memory), err))
	}
}

// copyWithLength returns a new array that starts with the elements of a.
func (a *array[T]) copyWithLength(length int, mode growthMode) array[T] {
	result := allocateArray[T](length, mode)
	copy(result.elements, a.elements)
	return result
}

func (a *array[T]) clone() array[T] {
	result := allocateArray[T](len(a.elements), forThroughput)
	runInParallel(len(a.elements), a.getHugePageLength(), func(first, end int) { copy(result.elements[first:end], a.elements[first:end]) })
	return result
}

func (a *array[T]) getHugePageLength() int { return hugePageBytes / int(unsafe.Sizeof(*new(T))) }

func (a *array[T]) adviseHugePages() {
	if a.mapping != nil {
		adviseHugePages(a.mapping.aligned)
	}
}

func (a *array[T]) free() {
	if a.mapping != nil && a.mapping.memory != nil {
		a.mapping.cleanup.Stop()
		unmapMemory(a.mapping.memory)
		a.mapping.memory = nil
	}
	*a = array[T]{}
}
