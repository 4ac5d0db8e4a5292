package archive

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

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainview"
	"github.com/zamora-pay/zanzibar/internal/diskio"
)

// Lookups, blocks and snapshots have separate budgets, so that none starves the others.
var (
	// lookupLimits allows half a core.
	lookupLimits   = limits{maxConcurrent: 2, maxQueued: 512, queueTimeout: 200 * time.Millisecond, dutyCycle: 0.25}
	blockLimits    = limits{maxConcurrent: 8, maxQueued: 256, queueTimeout: time.Second, dutyCycle: 0.125}
	snapshotLimits = limits{maxConcurrent: 4, maxQueued: 64, queueTimeout: 3 * time.Second}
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
	budget  *budget
	limiter *rate.Limiter
	// holdsSlotWhileSending bounds the memory of large answers.
	holdsSlotWhileSending bool
}

type handler struct {
	store     *Store
	source    SnapshotSource
	snapshots requestClass
	uploads   *budget
	waiting   chan struct{}
}

// NewHandler returns the server of Client, for the paths under PathPrefix. It answers from the local disk
// alone. The caller authenticates the clients.
func NewHandler(store *Store, source SnapshotSource) http.Handler {
	server := &handler{
		store: store, source: source, uploads: newBudget(uploadLimits), waiting: make(chan struct{}, maxWaitingRequests),
		snapshots: requestClass{budget: newBudget(snapshotLimits), limiter: diskio.NewByteLimiter(servedSnapshotBytesPerSecond)},
	}
	lookups := requestClass{budget: newBudget(lookupLimits), limiter: diskio.NewByteLimiter(lookupBytesPerSecond)}
	blocks := requestClass{budget: newBudget(blockLimits), limiter: diskio.NewByteLimiter(blockBytesPerSecond), holdsSlotWhileSending: true}

	mux := http.NewServeMux()
	route := func(method string, serve func(context.Context, http.ResponseWriter, *query) error) {
		mux.HandleFunc(http.MethodPost+" "+PathPrefix+method, func(writer http.ResponseWriter, request *http.Request) {
			serveRequest(writer, request, serve)
		})
	}
	mux.HandleFunc(http.MethodPost+" "+PathPrefix+uploadMethod, server.serveUpload)
	route(finalityMethod, server.serveFinality(requestClass{budget: newBudget(finalityLimits), limiter: diskio.NewByteLimiter(lookupBytesPerSecond)}))
	route(statusMethod, server.serveStatus)
	route(snapshotMethod, server.serveSnapshot)
	route(rangeMethod, server.serveRange(requestClass{budget: newBudget(rangeLimits), limiter: diskio.NewByteLimiter(rangeBytesPerSecond)}))
	route(indexMethod, server.serveIndex)
	route(blockMethod, server.serveAnswer(blocks, func(q *query) ([]byte, error) { return store.readEncodedBlock(q.Height) }))
	for method, answer := range map[string]func(*query) ([]byte, error){
		sealMethod:         func(q *query) ([]byte, error) { return encodeAnswer(store.readSeal(q.Height)) },
		blockNumberMethod:  func(q *query) ([]byte, error) { return encodeAnswer(store.findLocalBlock(q.Hash, q.Height)) },
		paymentMethod:      func(q *query) ([]byte, error) { return encodeAnswer(store.findLocalPayment(q.Hash, q.Height)) },
		certificatesMethod: func(q *query) ([]byte, error) { return encodeAnswer(store.findLocalCertificates(q.From, q.Hash)) },
		voidsMethod: func(q *query) ([]byte, error) {
			marks, err := store.readVoids(q.From.Block, q.Height)
			return encodeAnswer(&marks, err)
		},
		inventoryMethod:         func(*query) ([]byte, error) { return encodeAnswer(store.getInventory(), nil) },
		certificateCountsMethod: func(q *query) ([]byte, error) { return encodeAnswer(store.countCertificates(q.From.Block, q.Height)) },
		voidSetMethod:           func(q *query) ([]byte, error) { return encodeAnswer(store.readVoidSet(q.From.Block, q.Height)) },
		paymentsMethod: func(q *query) ([]byte, error) {
			return encodeAnswer(store.readPaymentPage(q.Address, q.From, q.Height, int(q.Limit)))
		},
		pageStartMethod: func(q *query) ([]byte, error) {
			return encodeAnswer(store.findLocalPageStart(q.Address, q.From, int(q.Limit)))
		},
	} {
		route(method, server.serveAnswer(lookups, answer))
	}
	return mux
}

// encodeAnswer returns no bytes for a nil answer.
func encodeAnswer[Answer any](answer *Answer, err error) ([]byte, error) {
	if answer == nil || err != nil {
		return nil, err
	}
	return rlp.EncodeToBytes(answer)
}

// serveRequest decodes the query. serve returns an error only if it has not started the response.
func serveRequest(writer http.ResponseWriter, request *http.Request, serve func(context.Context, http.ResponseWriter, *query) error) {
	var arguments query
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxQueryBytes))
	if err == nil {
		err = rlp.DecodeBytes(body, &arguments)
	}
	if err != nil {
		http.Error(writer, "malformed query: "+err.Error(), http.StatusBadRequest)
	} else if err := serve(request.Context(), writer, &arguments); errors.Is(err, chainview.ErrPruned) {
		http.Error(writer, err.Error(), http.StatusGone)
	} else if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	}
}

func (h *handler) serveStatus(_ context.Context, writer http.ResponseWriter, _ *query) error {
	_, _ = writer.Write(chain.MustEncodeRLP(&status{
		Floor: h.store.GetCompleteFloor(), Height: h.store.height.Load(), BlockCost: uint64(h.store.recentBlockCost.Load()),
	}))
	return nil
}

// waitForHeight waits for the writer without holding a slot.
func (h *handler) waitForHeight(ctx context.Context, height uint64) {
	h.runBoundedWait(func() { h.store.waitForHeight(ctx, height) })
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

func (h *handler) serveAnswer(class requestClass, answer func(*query) ([]byte, error)) func(context.Context, http.ResponseWriter, *query) error {
	return func(ctx context.Context, writer http.ResponseWriter, arguments *query) error {
		h.waitForHeight(ctx, arguments.Height)
		release, err := class.budget.acquire(ctx)
		if err != nil {
			return err
		}
		start := time.Now()
		encoded, err := answer(arguments)
		if workDuration := time.Since(start) + requestOverhead; class.holdsSlotWhileSending {
			defer release(workDuration)
		} else {
			release(workDuration)
		}
		if err != nil {
			return err
		}
		if len(encoded) == 0 {
			writer.WriteHeader(http.StatusNoContent)
			return nil
		}
		writer.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
		writer.Header().Set(heightHeader, strconv.FormatUint(h.store.height.Load(), 10))
		return sendBody(ctx, writer, class.limiter, func(body io.Writer) error {
			_, err := body.Write(encoded)
			return err
		})
	}
}

// serveSnapshot sends the live state, once it is at arguments.Height or above.
func (h *handler) serveSnapshot(ctx context.Context, writer http.ResponseWriter, arguments *query) error {
	if height := h.store.height.Load(); height < arguments.Height {
		return fmt.Errorf("%w: height is %d, expected at least %d", chainview.ErrUnavailable, height, arguments.Height)
	}
	release, err := h.snapshots.budget.acquire(ctx)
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
