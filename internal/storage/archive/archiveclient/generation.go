package archiveclient

import (
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"

	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

// generationFence is the newest generation that is known to have a final block. A producer whose own final block is of an
// earlier one may run from a disk of a replaced chain, so none of its answers is used.
type generationFence struct{ generation atomic.Uint64 }

// RaiseGeneration records that generation has a final block.
func (c *Client) RaiseGeneration(generation uint64) { c.fence.raise(generation) }

func (f *generationFence) raise(generation uint64) {
	for known := f.generation.Load(); known < generation && !f.generation.CompareAndSwap(known, generation); {
		known = f.generation.Load()
	}
}

// checkAnswer raises the fence to the generation in header, and fails if that is below it. A comparison is exempt, because it finds the replaced chains.
func (f *generationFence) checkAnswer(method string, header http.Header) error {
	generation, err := strconv.ParseUint(header.Get(archiveapi.GenerationHeader), 10, 64)
	if err != nil {
		// The answer is not from the archive of a running producer.
		return nil //nolint:nilerr // Its status decides.
	}
	if f.raise(generation); generation < f.generation.Load() && method != archiveapi.CompareMethod {
		return fmt.Errorf("its final block is of generation %d, expected %d", generation, f.generation.Load())
	}
	return nil
}
