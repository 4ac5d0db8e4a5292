// Package jsonrpc is a JSON-RPC 2.0 server over HTTP and WebSocket on one port.
//
// The goroutine that reads a message parses it in place and starts its calls in order. A call is
// answered from any goroutine with encoded JSON, which the server references until it is written.
// All queued frames of a WebSocket go out in one system call, from the goroutine that queued them or,
// if that one must not spend the time or the socket is full, from the connection's writer.
package jsonrpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"log/slog"
	"math"
	"net"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"
	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/network/fdtable"
)

const (
	drainPollInterval = 5 * time.Millisecond
	// cancelMargin is the time before Shutdown's deadline in which cancelled calls return and their responses are written.
	cancelMargin = 500 * time.Millisecond
	// httpWriteBufferBytes holds the response with a proof, which would otherwise take two writes and two packets.
	httpWriteBufferBytes = 8 << 10
)

// Handler answers a call with encoded JSON, which must not be modified afterwards. A nil result is null.
type Handler func(call *Call) (result []byte, err error)

// PaymentHandler receives the calls that arrived together, in arrival order. It must not block or keep
// the slice, and must see to it that Call.Finish is called once for each.
type PaymentHandler func(calls []*Call)

type method struct {
	class      class
	rule       access.Rule
	paramRules []paramRule
	handler    Handler
	// firstStage is where the handler first runs.
	firstStage Stage
	// isUnlimited is set if the calls count against no limit.
	isUnlimited bool
	// isBesidePayments is set by HandleBesidePayments.
	isBesidePayments bool
	// isForwarded is set by ForwardMethods. A replica then checks the condition of a call.
	isForwarded bool
	priority    Priority
	counter     prometheus.Counter
}

// Options configures a Server. The zero value of each field selects its default.
type Options struct {
	Limits     Limits
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// TLS makes the server speak HTTPS and WSS. The server replaces its GetConfigForClient.
	TLS *tls.Config
	// TrustedProxies may name the client whose rates a request counts against.
	TrustedProxies TrustedProxies
	// PortCapacity is the number of connections that the listener holds, by default without a bound. One client may occupy half of
	// them with WebSockets, and a quarter with HTTP requests.
	PortCapacity int
	// Verifier makes the server private: the rules of its methods apply. Without it, every caller may read everything.
	Verifier *access.Verifier
	// AllowedOrigins applies to CORS and to the WebSocket handshake.
	AllowedOrigins access.Origins
}

// Server serves the registered methods at the paths /, /wallet and /provisional. Register them before Serve.
type Server struct {
	options        Options
	methods        map[string]*method
	paymentHandler PaymentHandler
	// conditionKey is a JSON string.
	conditionKey     string
	conditionHandler ConditionHandler
	getNodeLevel     func() ServiceLevel
	http             *fasthttp.Server
	httpConnections  *httpTable
	metrics          metrics
	clients          *clientTable
	readTurns        chan struct{}
	parseSlots       chan struct{}
	computeSlots     chan struct{}
	tokenSlots       chan struct{}
	workers          *workerPool
	// polls and handshakes hold the work that gives way to payments.
	polls, handshakes *lowPriorityQueue
	// waste limits the wasted payment calls of all sessions.
	waste *rate.Limiter
	// floodMeter is exceeded while the wasted calls are a flood.
	floodMeter *rate.Limiter
	// forwarder is nil without ForwardMethods.
	forwarder *forwarder

	waitingCalls                    [classCount]*Budget
	requestBytes, smallRequestBytes *Budget
	// pairedCalls counts the calls of HandleBesidePayments that bypass waitingCalls. It refuses none.
	pairedCalls   *Budget
	responseBytes *Budget
	webSockets    *Budget
	subscriptions *Budget
	// filterBytes counts the parameters of the subscriptions that have more than freeMessageBytes.
	filterBytes *Budget
	budgetCount int

	// draining ends when Shutdown starts, drained when no call is left or Shutdown's context has ended.
	draining      context.Context
	startDraining context.CancelFunc
	drained       context.Context
	endDraining   context.CancelFunc
	// callContext ends the contexts of all calls. It ends with Shutdown at the latest.
	callContext context.Context
	cancelCalls context.CancelFunc
}

// NewServer returns a server with no methods.
func NewServer(options Options) *Server {
	if options.Limits == (Limits{}) {
		options.Limits = DefaultLimits()
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	limits := options.Limits
	server := &Server{
		options: options, methods: map[string]*method{}, clients: newClientTable(limits, cmp.Or(options.PortCapacity, math.MaxInt)),
		readTurns: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/coresPerTurn)),
	}
	server.getNodeLevel = func() ServiceLevel { return LevelFresh }
	server.parseSlots = make(chan struct{}, cap(server.readTurns))
	server.computeSlots = make(chan struct{}, cap(server.readTurns))
	server.tokenSlots = make(chan struct{}, cap(server.readTurns))
	server.polls = newLowPriorityQueue(cap(server.readTurns))
	server.waste = newWasteLimiter()
	server.floodMeter = newFloodMeter()
	server.handshakes = newLowPriorityQueue(cap(server.readTurns))
	server.waitingCalls = [classCount]*Budget{
		classRead:    server.newBudget("max_waiting_reads", limits.MaxWaitingReads, limits.MaxBatchCalls),
		classPayment: server.newBudget("max_waiting_payments", limits.MaxWaitingPayments, limits.MaxBatchCalls),
	}
	server.requestBytes = server.newBudget("max_buffered_request_bytes", limits.MaxBufferedRequestBytes, largeMessageBytes)
	server.pairedCalls = server.newBudget("", 0, 0)
	server.smallRequestBytes = server.newBudget("max_buffered_request_bytes", limits.MaxBufferedRequestBytes, largeMessageBytes+largeBatchCalls*batchCallBytes)
	server.responseBytes = server.newBudget("max_buffered_response_bytes", limits.MaxBufferedResponseBytes, largeMessageBytes)
	// A client's WebSockets have a limit of their own.
	server.webSockets = server.newBudget("max_connections", limits.MaxConnections, limits.MaxConnections)
	server.subscriptions = server.NewClientBudget("max_subscriptions", limits.MaxSubscriptions)
	server.filterBytes = server.NewClientBudget("max_buffered_request_bytes", limits.MaxBufferedRequestBytes)
	server.draining, server.startDraining = context.WithCancel(context.Background())
	server.drained, server.endDraining = context.WithCancel(context.Background())
	server.callContext, server.cancelCalls = context.WithCancel(context.Background())
	server.workers = newWorkerPool(server.drained.Done())
	server.httpConnections = newHTTPTable(limits, server.clients)
	server.metrics = newMetrics(server)
	server.http = &fasthttp.Server{
		Handler: server.serveHTTP,
		// The library quotes malformed requests, with their tokens, even with SecureErrorLogMessage.
		Logger:      log.New(io.Discard, "", 0),
		Concurrency: limits.MaxConnections + maxEvictedWorkerCount, ReadBufferSize: limits.MaxHeaderBytes,
		WriteBufferSize: httpWriteBufferBytes,
		// A streamed body is read by serveHTTP, which applies the limits.
		StreamRequestBody: true, MaxRequestBodySize: largeMessageBytes, DisablePreParseMultipartForm: true,
		ReadTimeout: server.getTimeout(), WriteTimeout: server.getTimeout(),
		IdleTimeout:           time.Duration(limits.IdleTimeoutSeconds) * time.Second,
		ErrorHandler:          server.refuseMalformed,
		NoDefaultServerHeader: true, CloseOnShutdown: true,
		ConnState: server.httpConnections.updateState,
	}
	return server
}

func (s *Server) getTimeout() time.Duration {
	return time.Duration(s.options.Limits.TimeoutSeconds) * time.Second
}

func (s *Server) logPanic(method string, value any) {
	s.options.Logger.Error("JSON-RPC handler panicked", "method", method, "panic", value, "stack", string(debug.Stack()))
}

// Registerer returns the registry of the server's metrics, which may be nil.
func (s *Server) Registerer() prometheus.Registerer { return s.options.Registerer }

// Handle registers a method whose handler may block. Its calls run concurrently.
func (s *Server) Handle(name string, rule access.Rule, handler Handler) {
	s.register(name, &method{rule: rule, handler: handler, firstStage: StageAlone})
}

// HandleStaged registers a method that takes microseconds unless it has to wait. Its handler obeys
// Call.Stage, and returns ErrNextStage where it would block.
func (s *Server) HandleStaged(name string, rule access.Rule, handler Handler) {
	s.register(name, &method{rule: rule, handler: handler})
}

// HandleBesidePayments is HandleStaged for a read whose refusal a client reports as the failure of a payment. The read rate does not
// apply, because that client also reuses an earlier refusal. Nor does the limit of waiting calls, to the first call in a batch with a payment.
// Past any other limit, the handler still runs in StageInline.
func (s *Server) HandleBesidePayments(name string, rule access.Rule, handler Handler) {
	s.register(name, &method{rule: rule, handler: handler, isBesidePayments: true})
}

// HandleInline registers a method whose handler never blocks. It runs on the goroutine that reads the
// connection and is never refused: it costs no more than a refusal.
func (s *Server) HandleInline(name string, rule access.Rule, handler Handler) {
	s.register(name, &method{rule: rule, handler: handler, isUnlimited: true})
}

// HandlePayments registers the one handler of all methods that count against the payment limits.
func (s *Server) HandlePayments(rule access.Rule, handler PaymentHandler, names ...string) {
	s.paymentHandler = handler
	for _, name := range names {
		s.register(name, &method{rule: rule, class: classPayment})
	}
}

func (s *Server) register(name string, method *method) {
	method.counter = s.metrics.calls.WithLabelValues(name)
	s.methods[name] = method
}

// Serve accepts connections until Shutdown, and then returns nil. It closes listener.
// Any error of Accept ends it, so a node passes a connlimit.Listener.
func (s *Server) Serve(listener net.Listener) error {
	if s.options.TLS != nil {
		listener = tls.NewListener(listener, s.paceTLSHandshakes(s.options.TLS))
	}
	listener = &onceClosedListener{Listener: listener, close: sync.OnceValue(listener.Close)}
	defer func() { _ = listener.Close() }()
	if err := s.options.Limits.Validate(); err != nil {
		return err
	}
	defer context.AfterFunc(s.draining, func() { _ = listener.Close() })()
	fdtable.Reserve()
	return s.http.Serve(detachableListener{listener})
}

// onceClosedListener lets both Serve and the HTTP server close a listener.
type onceClosedListener struct {
	net.Listener
	close func() error
}

func (l *onceClosedListener) Close() error { return l.close() }

// Shutdown stops accepting connections, refuses new calls on WebSockets, answers the calls in flight and closes all
// connections. It cancels the remaining calls cancelMargin before the deadline of ctx, while their connections are
// still open. If ctx ends first, it cancels them then, and returns the error of ctx.
func (s *Server) Shutdown(ctx context.Context) error {
	s.startDraining()
	defer s.cancelCalls()
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		defer time.AfterFunc(time.Until(deadline)-cancelMargin, s.cancelCalls).Stop()
	}
	httpResult := make(chan error, 1)
	go func() { httpResult <- s.http.ShutdownWithContext(ctx) }()
	callError := waitUntilUnused(ctx, s.waitingCalls[classRead], s.waitingCalls[classPayment], s.pairedCalls)
	s.endDraining()
	return errors.Join(callError, waitUntilUnused(ctx, s.webSockets), <-httpResult)
}

func waitUntilUnused(ctx context.Context, budgets ...*Budget) error {
	for _, budget := range budgets {
		for budget.used.Load() > 0 {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(drainPollInterval):
			}
		}
	}
	return nil
}
