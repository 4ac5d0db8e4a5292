package jsonrpc

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"github.com/valyala/fasthttp"

	"github.com/zamora-pay/zanzibar/internal/api/access"
)

// The request has the size of a signed transfer, and the result that of a receipt.
var (
	benchmarkRequest = buildRequest("12345", "test_pay", `"0x`+strings.Repeat("ab", 118)+`"`)
	benchmarkResult  = strings.Repeat("0", 1050)
)

// proofBytes is the size of a preconfirmation with three paths in a block of 50,000 payments.
const proofBytes = 4700

type benchmarkService struct{}

func (benchmarkService) Pay(string) string { return benchmarkResult }

// BenchmarkCall reports the CPU time of server and client per call, beside that of go-ethereum's
// server and of a net/http handler that does no JSON work.
func BenchmarkCall(b *testing.B) {
	result := []byte(`"` + benchmarkResult + `"`)
	handler := func(call *Call) ([]byte, error) {
		var transaction gjson.Result
		return result, call.ParseParams(1, &transaction)
	}
	payments, reads := NewServer(Options{}), NewServer(Options{})
	payments.HandlePayments(access.RulePublic, func(calls []*Call) {
		for _, call := range calls {
			call.Finish(handler(call))
		}
	}, "test_pay")
	reads.HandleStaged("test_pay", access.RulePublic, handler)
	for _, server := range []*Server{payments, reads} {
		server.clients.perSecond = [classCount]int{1e9, 1e9}
	}
	secured, securedClient := newSecuredServer(b)
	secured.HandleStaged("test_pay", access.RulePublic, handler)
	secured.clients.perSecond = reads.clients.perSecond
	connectHTTPS := func(b *testing.B, address string, callCount int) func() {
		socket, err := tls.Dial("tcp", address, securedClient)
		require.NoError(b, err)
		return postCalls(b, socket, callCount)
	}
	proofs, proofResult := NewServer(Options{}), []byte(`"`+strings.Repeat("0", proofBytes)+`"`)
	proofs.HandleInline("test_pay", access.RulePublic, func(*Call) ([]byte, error) { return proofResult, nil })
	reference := rpc.NewServer()
	require.NoError(b, reference.RegisterName("test", benchmarkService{}))
	serve := func(handler http.Handler) string {
		server := httptest.NewServer(handler)
		b.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	paymentsAddress, referenceAddress := serveOnLoopback(b, payments), serve(reference)
	referenceSocketAddress := serve(reference.WebsocketHandler(nil))
	bareAddress := serve(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		_, _ = writer.Write(result)
	}))
	for _, testCase := range []struct {
		name, address string
		connect       func(*testing.B, string, int) func()
		callCount     int
	}{
		{"websocket/1", paymentsAddress, connectWebSocket, 1},
		{"websocket/100", paymentsAddress, connectWebSocket, 100},
		{"websocket/100/reads", serveOnLoopback(b, reads), connectWebSocket, 100},
		{"http/1", paymentsAddress, connectHTTP, 1},
		{"http/1/proof", serveOnLoopback(b, proofs), connectHTTP, 1},
		{"https/1", serveOnLoopback(b, secured), connectHTTPS, 1},
		{"http/100", paymentsAddress, connectHTTP, 100},
		{"go-ethereum/websocket/1", referenceSocketAddress, connectWebSocket, 1},
		{"go-ethereum/websocket/100", referenceSocketAddress, connectWebSocket, 100},
		{"go-ethereum/http/1", referenceAddress, connectHTTP, 1},
		{"go-ethereum/http/100", referenceAddress, connectHTTP, 100},
		{"net-http/http/1", bareAddress, connectHTTP, 1},
	} {
		b.Run(testCase.name, func(b *testing.B) {
			exchangeCalls := testCase.connect(b, testCase.address, testCase.callCount)
			start := getProcessCPUTime(b)
			for b.Loop() {
				exchangeCalls()
			}
			b.ReportMetric(float64(getProcessCPUTime(b)-start)/float64(b.N*testCase.callCount), "cpu-ns/call")
		})
	}
}

// newSecuredServer also returns the configuration of a client that trusts it.
func newSecuredServer(b *testing.B) (*Server, *tls.Config) {
	source := httptest.NewTLSServer(nil)
	b.Cleanup(source.Close)
	server := NewServer(Options{TLS: &tls.Config{Certificates: source.TLS.Certificates}})
	return server, source.Client().Transport.(*http.Transport).TLSClientConfig
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func checkBenchmarkError(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}

// connectWebSocket returns a function that sends callCount messages and reads their responses.
func connectWebSocket(b *testing.B, address string, callCount int) func() {
	socket, _, _, err := ws.Dial(b.Context(), "ws://"+address)
	require.NoError(b, err)
	b.Cleanup(func() { _ = socket.Close() })
	frames := bytes.Repeat(ws.MustCompileFrame(ws.MaskFrame(ws.NewTextFrame([]byte(benchmarkRequest)))), callCount)
	reader := bufio.NewReaderSize(socket, writeBufferBytes)
	return func() {
		_, err := socket.Write(frames)
		checkBenchmarkError(b, err)
		for remaining := callCount; remaining > 0; {
			header, err := ws.ReadHeader(reader)
			checkBenchmarkError(b, err)
			_, err = reader.Discard(int(header.Length))
			checkBenchmarkError(b, err)
			if header.Fin {
				remaining--
			}
		}
	}
}

func connectHTTP(b *testing.B, address string, callCount int) func() {
	socket, err := net.Dial("tcp", address)
	require.NoError(b, err)
	return postCalls(b, socket, callCount)
}

// postCalls returns a function that posts callCount calls and reads the response.
func postCalls(b *testing.B, socket net.Conn, callCount int) func() {
	b.Cleanup(func() { _ = socket.Close() })
	body := benchmarkRequest
	if callCount > 1 {
		body = "[" + strings.Repeat(body+",", callCount-1) + body + "]"
	}
	request := fmt.Appendf(nil, "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	reader := bufio.NewReaderSize(socket, writeBufferBytes)
	var response fasthttp.Response
	return func() {
		_, err := socket.Write(request)
		checkBenchmarkError(b, err)
		checkBenchmarkError(b, response.Read(reader))
		if len(response.Body()) < callCount*len(benchmarkResult) {
			b.Fatalf("unexpected response %.200s", response.Body())
		}
	}
}
