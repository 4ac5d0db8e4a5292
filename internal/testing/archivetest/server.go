package archivetest

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveserver"
)

// PostUpload sends the RLP of a list of chain.BlockCertificates up to block 1.
func PostUpload(handler http.Handler, encoded []byte) *httptest.ResponseRecorder {
	recorder, body := httptest.NewRecorder(), io.MultiReader(bytes.NewReader(chain.MustEncodeRLP(uint64(1))), bytes.NewReader(encoded))
	handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, archiveapi.PathPrefix+archiveapi.UploadMethod, body))
	return recorder
}

// StartServer serves on loopback until the test ends.
func StartServer(t *testing.T, serve http.HandlerFunc) archiveapi.Endpoint {
	server := httptest.NewServer(serve)
	t.Cleanup(server.Close)
	return archiveapi.Endpoint{Client: server.Client(), BaseURL: server.URL}
}

// MemoryStore is a producer's archive without a disk, and its SnapshotSource. It has the methods that a catch-up
// needs, and finds no payment.
type MemoryStore struct {
	archiveserver.Store
	Chain       *Chain
	FinalHeight atomic.Uint64
	Generation  atomic.Uint64
	// Handler and endpoint are set by Chain.Serve.
	Handler  http.Handler
	Endpoint archiveapi.Endpoint
	t        *testing.T
	floor    uint64
}

// GetGenesis implements archiveserver.Store.
func (s *MemoryStore) GetGenesis() *chain.Genesis { return s.Chain.Network.Genesis }

// GetStatus implements archiveserver.Store.
func (s *MemoryStore) GetStatus() archiveapi.Status {
	return archiveapi.Status{Floor: s.floor, Height: s.FinalHeight.Load(), BlockCost: 1}
}

// GetColdLookups implements archiveserver.Store.
func (*MemoryStore) GetColdLookups() archiveapi.Lookups { return nil }

// GetGeneration implements archiveserver.Store.
func (s *MemoryStore) GetGeneration() uint64 { return s.Generation.Load() }

// WaitForStoredHeight implements archiveserver.Store.
func (s *MemoryStore) WaitForStoredHeight(context.Context, uint64) {}

// WaitForPacedHeight implements archiveserver.Store.
func (s *MemoryStore) WaitForPacedHeight(context.Context, uint64) {}

// ReadSeal implements archiveserver.Store.
func (s *MemoryStore) ReadSeal(number uint64) (*chain.Entry, error) {
	if number < s.floor {
		return nil, chainview.ErrPruned
	} else if number > s.FinalHeight.Load() {
		return nil, chainview.ErrUnavailable
	}
	return s.Chain.Blocks[number].SealEntry(), nil
}

// ReadEncodedBlock implements archiveserver.Store.
func (s *MemoryStore) ReadEncodedBlock(number uint64) ([]byte, error) {
	if _, err := s.ReadSeal(number); err != nil {
		return nil, err
	}
	return chain.MustEncodeRLP(s.Chain.Blocks[number]), nil
}

// CopyBlocks implements archiveserver.Store.
func (s *MemoryStore) CopyBlocks(body io.Writer, first, last uint64, afterBlock func(number uint64) error) error {
	for number := first; number <= max(first, min(last, s.FinalHeight.Load())); number++ {
		encoded, err := s.ReadEncodedBlock(number)
		if err == nil {
			_, err = body.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...))
		}
		if err == nil {
			err = afterBlock(number)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// FindLocalPayment implements archiveserver.Store.
func (s *MemoryStore) FindLocalPayment(common.Hash, uint64) (*archiveapi.PaymentLocation, error) {
	return nil, nil
}

// FindLocalCertificates implements archiveserver.Store.
func (s *MemoryStore) FindLocalCertificates(slot chain.Slot, _ common.Hash) (*chain.BlockCertificates, error) {
	return &chain.BlockCertificates{Block: slot.Block, Attached: s.Chain.Certificates[slot.Block]}, nil
}

// WriteSnapshot implements archiveapi.SnapshotSource.
func (s *MemoryStore) WriteSnapshot(writer io.Writer) (*chain.Entry, error) {
	return s.Chain.WriteSnapshot(s.t, writer, s.FinalHeight.Load())
}

// NumberEndpoints names endpoints as the producers from 0 on.
func NumberEndpoints(endpoints ...archiveapi.Endpoint) []archiveapi.Endpoint {
	for index := range endpoints {
		endpoints[index].Node = wire.Producer(uint8(index))
	}
	return endpoints
}

// countingServer serves the archive of a producer, counts the requests by method, and cuts each range after maxRangeBytes.
type countingServer struct {
	Endpoint                  archiveapi.Endpoint
	SnapshotCount, RangeCount atomic.Int64
}

type cutResponse struct {
	http.ResponseWriter
	remainingBytes int
}

func (c *cutResponse) Write(data []byte) (int, error) {
	count, _ := c.ResponseWriter.Write(data[:min(len(data), c.remainingBytes)])
	if c.remainingBytes -= count; count < len(data) {
		_ = http.NewResponseController(c.ResponseWriter).Flush()
		return count, io.ErrClosedPipe
	}
	return count, nil
}

// StartCountingServer serves handler until the test ends.
func StartCountingServer(t *testing.T, handler http.Handler, maxRangeBytes int) *countingServer {
	server := new(countingServer)
	server.Endpoint = StartServer(t, func(writer http.ResponseWriter, request *http.Request) {
		switch path.Base(request.URL.Path) {
		case archiveapi.SnapshotMethod:
			server.SnapshotCount.Add(1)
		case archiveapi.RangeMethod:
			server.RangeCount.Add(1)
			writer = &cutResponse{writer, maxRangeBytes}
		}
		handler.ServeHTTP(writer, request)
	})
	return server
}
