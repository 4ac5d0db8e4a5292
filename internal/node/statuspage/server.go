// Package statuspage serves the live status page and the JSON behind it. Any node can serve it: the
// node asks the others for their reports over their metrics ports, so the page does not depend on the log.
package statuspage

import (
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/node/monitoring"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	nodePath = "/status/node"
	// reportTimeout bounds the wait for another node's report.
	reportTimeout = 700 * time.Millisecond
	// cacheDuration bounds the requests that any number of open pages cause.
	cacheDuration = 500 * time.Millisecond
	// maxResponseBytes holds an Account with payments whose effects have effects.MaxEncodedBytes.
	maxResponseBytes = 16 << 20
)

//go:embed assets/index.html assets/status.css assets/*.js
var assets embed.FS

var httpClient = &http.Client{
	// A zero Transport ignores the proxy variables of the environment.
	Transport:     &http.Transport{IdleConnTimeout: time.Minute},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// Options are the inputs of Register.
type Options struct {
	Node    wire.NodeID
	Genesis *chain.Genesis
	// Endpoints maps node names to the host:port of their metrics ports.
	Endpoints   map[string]string
	BuildReport func() *monitoring.Report
	// Verifier is set on a private node, whose lookups need an operator token.
	Verifier *access.Verifier
	// GetBackend returns the node's chain. It fails on a broker.
	GetBackend func() (chainview.Backend, error)
	// GetRefusalReason is that method of monitoring.Monitor.
	GetRefusalReason func() string
	// IsLight is set on a light gateway.
	IsLight bool
}

type server struct {
	Options
	mu struct {
		sync.Mutex
		cluster *Cluster
		builtAt time.Time
	}
}

// Register adds the page at / and its data under /status/.
func Register(mux *http.ServeMux, options Options) {
	s := &server{Options: options}
	files, _ := fs.Sub(assets, "assets") // The name is valid.
	mux.HandleFunc("GET /", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; connect-src 'self' http:; img-src data:; frame-ancestors 'none'")
		http.FileServerFS(files).ServeHTTP(writer, request)
	})
	mux.HandleFunc("GET "+nodePath, func(writer http.ResponseWriter, request *http.Request) {
		s.writeJSON(writer, request, http.StatusOK, s.BuildReport())
	})
	mux.HandleFunc("GET "+admissionPath, func(writer http.ResponseWriter, request *http.Request) {
		s.writeJSON(writer, request, http.StatusOK, admission{RefusalReason: s.GetRefusalReason()})
	})
	mux.HandleFunc("GET /status/cluster", func(writer http.ResponseWriter, request *http.Request) {
		s.writeJSON(writer, request, http.StatusOK, s.getCluster())
	})
	mux.HandleFunc("OPTIONS /status/", s.answerPreflight)
	mux.HandleFunc("GET "+nodePaymentPath+"{hash}", s.newPaymentHandler(s.findLocalPayment))
	mux.HandleFunc("GET /status/cluster/payments/{hash}", s.newPaymentHandler(s.findPayment))
	mux.HandleFunc("GET "+nodeAddressPath+"{address}", s.newAddressHandler(s.findLocalAccount))
	mux.HandleFunc("GET /status/cluster/addresses/{address}", s.newAddressHandler(s.findAccount))
}

// getLookupBackend fails on a light gateway, whose view lacks the accounts, other nodes' payments and some notices.
func (s *server) getLookupBackend() (chainview.Backend, error) {
	if s.IsLight {
		return nil, fmt.Errorf("%w: %s is a light gateway, and a lookup needs a ledger", chainview.ErrUnavailable, s.Node)
	}
	return s.GetBackend()
}

// writeJSON lets the pages of the other nodes read the answer, so that a page outlives the node that served it.
func (s *server) writeJSON(writer http.ResponseWriter, request *http.Request, statusCode int, value any) {
	origin := request.Header.Get("Origin")
	numericOrigin := strings.Replace(origin, "//localhost:", "//127.0.0.1:", 1)
	for _, endpoint := range s.Endpoints {
		if url := "http://" + endpoint; url == origin || url == numericOrigin {
			writer.Header().Set("Access-Control-Allow-Origin", origin)
		}
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(value) // It fails only if the client has gone.
}

func fetchJSON(ctx context.Context, url string, target any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	forwardToken(request)
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		var failed failure
		if json.Unmarshal(body, &failed) != nil {
			failed.Error = strings.TrimSpace(string(body))
		}
		if response.StatusCode == http.StatusUnauthorized {
			return fmt.Errorf("%w%s", errUnauthorized, strings.TrimPrefix(failed.Error, errUnauthorized.Error()))
		}
		return fmt.Errorf("%s: %s", response.Status, failed.Error)
	}
	return json.Unmarshal(body, target)
}
