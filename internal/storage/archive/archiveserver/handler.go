package archiveserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/rlp"
	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/admission"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

// Lookups, blocks and snapshots have separate budgets, so that none starves the others.
var (
	// lookupLimits allows one and a half cores, which is 10,000 lookups a second from the page cache.
	lookupLimits = admission.Limits{
		MaxConcurrent: 4, MaxQueued: 512, QueueTimeout: 200 * time.Millisecond, DutyCycle: 0.375,
	}
	// coldLookupLimits has no duty cycle, because its requests mostly wait.
	coldLookupLimits = admission.Limits{MaxConcurrent: 32, MaxQueued: 256, QueueTimeout: 200 * time.Millisecond}
	blockLimits      = admission.Limits{MaxConcurrent: 8, MaxQueued: 256, QueueTimeout: time.Second, DutyCycle: 0.125}
	// pathLimits allows one core. The first answer for a block reads all of it.
	pathLimits     = admission.Limits{MaxConcurrent: 8, MaxQueued: 512, QueueTimeout: time.Second, DutyCycle: 0.125}
	snapshotLimits = admission.Limits{MaxConcurrent: 4, MaxQueued: 64, QueueTimeout: 3 * time.Second}
)

const (
	lookupBytesPerSecond         = 32 << 20
	blockBytesPerSecond          = 256 << 20
	servedSnapshotBytesPerSecond = 512 << 20
	// requestOverhead is charged for the HTTP and TLS work of each request.
	requestOverhead = 50 * time.Microsecond
	// chunkWriteTimeout frees the slot of a client that has stopped reading.
	chunkWriteTimeout = 2 * time.Second
	// maxWaitingRequests bounds the requests that wait for the writer.
	maxWaitingRequests = 1024
)

// requestClass is the budget of one kind of request.
type requestClass struct {
	budget  *admission.Budget
	limiter *rate.Limiter
	// holdsSlotWhileSending bounds the memory of large answers.
	holdsSlotWhileSending bool
}

type handler struct {
	store       Store
	source      archiveapi.SnapshotSource
	snapshots   requestClass
	uploads     *admission.Budget
	coldLookups *admission.Budget
	waiting     chan struct{}
}

// NewHandler returns the server of Client, for the paths under PathPrefix. It asks no other
// producer. The caller authenticates the clients.
func NewHandler(store Store, source archiveapi.SnapshotSource) http.Handler {
	server := &handler{
		store: store, source: source, uploads: admission.NewBudget(uploadLimits), waiting: make(chan struct{}, maxWaitingRequests),
		coldLookups: admission.NewBudget(coldLookupLimits),
		snapshots: requestClass{
			budget:  admission.NewBudget(snapshotLimits),
			limiter: diskio.NewByteLimiter(servedSnapshotBytesPerSecond),
		},
	}
	lookups := requestClass{budget: admission.NewBudget(lookupLimits), limiter: diskio.NewByteLimiter(lookupBytesPerSecond)}
	blocks := requestClass{budget: admission.NewBudget(blockLimits), limiter: diskio.NewByteLimiter(blockBytesPerSecond), holdsSlotWhileSending: true}

	mux := http.NewServeMux()
	route := func(method string, serve func(context.Context, http.ResponseWriter, *archiveapi.Query) error) {
		mux.HandleFunc(http.MethodPost+" "+archiveapi.PathPrefix+method, func(writer http.ResponseWriter, request *http.Request) {
			serveRequest(writer, request, serve)
		})
	}
	mux.HandleFunc(http.MethodPost+" "+archiveapi.PathPrefix+archiveapi.UploadMethod, server.serveUpload)
	route(archiveapi.FinalityMethod, server.serveFinality(requestClass{budget: admission.NewBudget(finalityLimits), limiter: diskio.NewByteLimiter(lookupBytesPerSecond)}))
	mux.Handle(http.MethodPost+" "+archiveapi.PathPrefix+archiveapi.CompareMethod, NewComparisonHandler(store))
	route(archiveapi.StatusMethod, server.serveStatus)
	route(archiveapi.SnapshotMethod, server.serveSnapshot)
	ranges := requestClass{
		budget:  admission.NewBudget(rangeLimits),
		limiter: diskio.NewByteLimiter(rangeBytesPerSecond),
	}
	route(archiveapi.RangeMethod, server.serveRange(ranges, server.writeBlocks))
	route(archiveapi.SegmentMethod, server.serveRange(ranges, server.writeSegment))
	route(archiveapi.IndexMethod, server.serveIndex)
	route(archiveapi.BlockMethod, server.serveAnswer(blocks, server.readBlock))
	paths := requestClass{budget: admission.NewBudget(pathLimits), limiter: lookups.limiter}
	route(archiveapi.PaymentPathsMethod, server.serveAnswer(paths,
		func(source archiveapi.Lookups, q *archiveapi.Query) ([]byte, error) {
			return encodeAnswer(source.ReadPaymentPaths(q.From, q.LeafCounts))
		}))
	// A peer takes a refused inventory for the loss of every block, so clients' lookups must not use up its budget.
	inventories := requestClass{budget: admission.NewBudget(lookupLimits), limiter: diskio.NewByteLimiter(lookupBytesPerSecond)}
	route(archiveapi.InventoryMethod, server.serveAnswer(inventories,
		func(archiveapi.Lookups, *archiveapi.Query) ([]byte, error) {
			return encodeAnswer(store.GetInventory(), nil)
		}))
	for method, answer := range map[string]answerFunc{
		archiveapi.SealMethod: func(source archiveapi.Lookups, q *archiveapi.Query) ([]byte, error) {
			return encodeAnswer(source.ReadSeal(q.Height))
		},
		archiveapi.PaymentAtMethod: func(source archiveapi.Lookups, q *archiveapi.Query) ([]byte, error) {
			return encodeAnswer(source.ReadPaymentAt(q.From))
		},
		archiveapi.BlockNumberMethod: func(source archiveapi.Lookups, q *archiveapi.Query) ([]byte, error) {
			return encodeAnswer(source.FindLocalBlock(q.Hash, q.Height))
		},
		archiveapi.PaymentMethod: func(source archiveapi.Lookups, q *archiveapi.Query) ([]byte, error) {
			return encodeAnswer(archiveapi.FindPaymentInScope(source, q.Hash, q.Height, q.IntentScope))
		},
		archiveapi.CertificatesMethod: func(source archiveapi.Lookups, q *archiveapi.Query) ([]byte, error) {
			return encodeAnswer(source.FindLocalCertificates(q.From, q.Hash))
		},
		archiveapi.VoidsMethod: func(source archiveapi.Lookups, q *archiveapi.Query) ([]byte, error) {
			marks, err := source.ReadVoids(q.From.Block, q.Height)
			return encodeAnswer(&marks, err)
		},
		archiveapi.CertificateCountsMethod: func(_ archiveapi.Lookups, q *archiveapi.Query) ([]byte, error) {
			return encodeAnswer(store.CountCertificates(q.From.Block, q.Height))
		},
		archiveapi.VoidSetMethod: func(_ archiveapi.Lookups, q *archiveapi.Query) ([]byte, error) {
			return encodeAnswer(store.ReadVoidSet(q.From.Block, q.Height))
		},
		archiveapi.PaymentsMethod: func(source archiveapi.Lookups, q *archiveapi.Query) ([]byte, error) {
			return encodeAnswer(source.ReadPaymentPage(q.Address, q.From, q.Height, int(q.Limit)))
		},
		archiveapi.PageStartMethod: func(source archiveapi.Lookups, q *archiveapi.Query) ([]byte, error) {
			return encodeAnswer(source.FindLocalPageStart(q.Address, q.From, int(q.Limit)))
		},
	} {
		route(method, server.serveAnswer(lookups, answer))
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(archiveapi.GenerationHeader, strconv.FormatUint(store.GetGeneration(), 10))
		mux.ServeHTTP(writer, request)
	})
}

// encodeAnswer returns no bytes for a nil answer.
func encodeAnswer[Answer any](answer *Answer, err error) ([]byte, error) {
	if answer == nil || err != nil {
		return nil, err
	}
	return rlp.EncodeToBytes(answer)
}

// serveRequest decodes the query. serve returns an error only if it has not started the response.
func serveRequest(writer http.ResponseWriter, request *http.Request, serve func(context.Context, http.ResponseWriter, *archiveapi.Query) error) {
	var arguments archiveapi.Query
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, archiveapi.MaxQueryBytes))
	if err == nil {
		err = rlp.DecodeBytes(body, &arguments)
		arguments.IntentScope = archiveapi.ParseIntentScope(request.Header)
	}
	if err != nil {
		http.Error(writer, "malformed query: "+err.Error(), http.StatusBadRequest)
	} else if err := serve(request.Context(), writer, &arguments); errors.Is(err, chainview.ErrPruned) {
		http.Error(writer, err.Error(), http.StatusGone)
	} else if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	}
}

func (h *handler) serveStatus(_ context.Context, writer http.ResponseWriter, _ *archiveapi.Query) error {
	_, _ = writer.Write(chain.MustEncodeRLP(new(h.store.GetStatus())))
	return nil
}

func (h *handler) readBlock(source archiveapi.Lookups, arguments *archiveapi.Query) ([]byte, error) {
	encoded, err := source.ReadEncodedBlock(arguments.Height)
	if err == nil && arguments.IncludesFinality {
		encoded = append(encoded, encodeFinality(source, arguments.Height)...)
	}
	return encoded, err
}

// waitForHeight waits for the writer without holding a slot.
func (h *handler) waitForHeight(ctx context.Context, height uint64) {
	h.runBoundedWait(func() { h.store.WaitForStoredHeight(ctx, height) })
}

// runBoundedWait calls wait, unless maxWaitingRequests are waiting already.
func (h *handler) runBoundedWait(wait func()) {
	select {
	case h.waiting <- struct{}{}:
		wait()
		<-h.waiting
	default:
	}
}

type answerFunc func(archiveapi.Lookups, *archiveapi.Query) ([]byte, error)

// computeAnswer runs answer in a slot of class. The caller calls release once it has sent the answer.
func (class requestClass) computeAnswer(
	ctx context.Context, source archiveapi.Lookups, answer answerFunc, arguments *archiveapi.Query,
) (encoded []byte, release func(), _ error) {
	releaseSlot, err := class.budget.Acquire(ctx)
	if err != nil {
		return nil, func() {}, err
	}
	start := time.Now()
	encoded, err = answer(source, arguments)
	workDuration := time.Since(start) + requestOverhead
	if class.holdsSlotWhileSending && err == nil {
		return encoded, func() { releaseSlot(workDuration) }, nil
	}
	releaseSlot(workDuration)
	return encoded, func() {}, err
}

func (h *handler) serveAnswer(
	class requestClass, answer answerFunc,
) func(context.Context, http.ResponseWriter, *archiveapi.Query) error {
	// A slow storage holds only the slots of this class, and so delays no answer from the local disk.
	cold := class
	cold.budget = h.coldLookups
	return func(ctx context.Context, writer http.ResponseWriter, arguments *archiveapi.Query) error {
		h.waitForHeight(ctx, arguments.Height)
		encoded, release, err := class.computeAnswer(ctx, h.store, answer, arguments)
		if archiveapi.NeedsColdLookup(h.store, err) {
			encoded, release, err = cold.computeAnswer(ctx, h.store.GetColdLookups(), answer, arguments)
		}
		defer release()
		if err != nil {
			return err
		}
		if len(encoded) == 0 {
			writer.WriteHeader(http.StatusNoContent)
			return nil
		}
		writer.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
		writer.Header().Set(archiveapi.HeightHeader, strconv.FormatUint(h.store.GetStatus().Height, 10))
		return sendBody(ctx, writer, class.limiter, func(body io.Writer) error {
			_, err := body.Write(encoded)
			return err
		})
	}
}

// serveSnapshot sends the live state, once it is at arguments.Height or above.
func (h *handler) serveSnapshot(ctx context.Context, writer http.ResponseWriter, arguments *archiveapi.Query) error {
	if height := h.store.GetStatus().Height; height < arguments.Height {
		return fmt.Errorf("%w: height is %d, expected at least %d", chainview.ErrUnavailable, height, arguments.Height)
	}
	release, err := h.snapshots.budget.Acquire(ctx)
	if err != nil {
		return err
	}
	defer release(0)
	return sendBody(ctx, writer, h.snapshots.limiter, func(body io.Writer) error {
		_, err := h.source.WriteSnapshot(body)
		return err
	})
}

// sendBody paces what write produces. If write fails after its first byte, the response is aborted, so
// that the client cannot take it as whole.
func sendBody(ctx context.Context, writer http.ResponseWriter, limiter *rate.Limiter, write func(io.Writer) error) error {
	controller, hasStarted := http.NewResponseController(writer), false
	writer.Header().Set("Content-Type", "application/octet-stream")
	err := write(diskio.LimitWriter(ctx, diskio.WriterFunc(func(chunk []byte) (int, error) {
		hasStarted = true
		_ = controller.SetWriteDeadline(time.Now().Add(chunkWriteTimeout)) // A recorder has no deadline.
		return writer.Write(chunk)
	}), limiter))
	if err != nil && hasStarted {
		panic(http.ErrAbortHandler)
	}
	return err
}
