package jsonrpc

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/network/socket"
)

// checkNeedsTurn reports whether serve blocks while other connections hold all turns.
func checkNeedsTurn(t *testing.T, serve func(*Server, *socket.Conn)) bool {
	return checkNeedsSemaphore(t, func(server *Server) chan struct{} { return server.readTurns }, serve)
}

// checkNeedsSemaphore reports whether serve blocks while the semaphore is full. Its connection never waits for input.
func checkNeedsSemaphore(t *testing.T, getSemaphore func(*Server) chan struct{}, serve func(*Server, *socket.Conn)) (isBlocked bool) {
	synctest.Test(t, func(t *testing.T) {
		limits := DefaultLimits()
		limits.MaxRequestBytes = 1 << 20
		server := NewServer(Options{Limits: limits})
		defer server.endDraining()
		server.HandleInline("path", access.RulePublic, func(*Call) ([]byte, error) { return nil, nil })
		server.HandlePayments(access.RulePublic, func(calls []*Call) {
			for _, call := range calls {
				switch call.Method() {
				case "pay":
					call.Finish(nil, nil)
				case "payUnfunded":
					call.Finish(nil, Errorf(CodeInvalidInput, "insufficient funds"))
				default:
					call.RefuseMalformed(Errorf(CodeInvalidInput, "malformed payment"))
				}
			}
		}, "pay", "payUnfunded", "payMalformed")
		semaphore := getSemaphore(server)
		for range cap(semaphore) {
			semaphore <- struct{}{}
		}
		near, far := net.Pipe()
		defer near.Close()
		go func() { _, _ = io.Copy(io.Discard, far) }()
		served := make(chan struct{}, 1)
		go func() {
			serve(server, &socket.Conn{Conn: near})
			served <- struct{}{}
		}()
		synctest.Wait()
		isBlocked = len(served) == 0
		<-semaphore
		<-served
		require.Len(t, semaphore, cap(semaphore)-1, "the semaphore was released")
	})
	return isBlocked
}

// presetInput is a connection whose reads come from reader.
type presetInput struct {
	net.Conn
	reader io.Reader
}

func (c presetInput) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func checkFramesNeedTurn(t *testing.T, frames string) bool {
	return checkNeedsTurn(t, newFrameServer(frames))
}

func newFrameServer(frames string) func(*Server, *socket.Conn) {
	return func(server *Server, tcp *socket.Conn) {
		owner := &session{server: server, tcp: tcp, pacer: readPacer{turns: server.readTurns}, rates: server.clients.getRates(netip.IPv6Loopback())}
		owner.conn = newConn(owner, tcp.Conn, nil)
		released := make(chan struct{})
		owner.serveWebSocket(presetInput{tcp.Conn, strings.NewReader(frames)}, nil, func() { close(released) })
		<-released
	}
}

func checkRequestsNeedTurn(t *testing.T, requests string) bool {
	return checkNeedsTurn(t, newRequestServer(requests))
}

func newRequestServer(requests string) func(*Server, *socket.Conn) {
	return func(server *Server, tcp *socket.Conn) {
		handle := makeDetachable(tcp)
		server.httpConnections.updateState(handle, fasthttp.StateNew)
		for reader := bufio.NewReader(strings.NewReader(requests)); ; server.httpConnections.updateState(handle, fasthttp.StateIdle) {
			var request fasthttp.RequestCtx
			if request.Init2(handle, nil, false); request.Request.Read(reader) != nil {
				return
			}
			server.serveHTTP(&request)
			request.Response.Reset()
		}
	}
}

func encodeClientFrame(opCode ws.OpCode, isFinal bool, payload string) string {
	return string(ws.MustCompileFrame(ws.MaskFrame(ws.NewFrame(opCode, isFinal, []byte(payload)))))
}

func TestEveryBurstButPaymentsNeedsATurn(t *testing.T) {
	read, payment := buildRequest("1", "path", ""), buildRequest("1", "pay", `"0x`+strings.Repeat("ab", 118)+`"`)
	paymentBatch := "[" + strings.Repeat(payment+", ", 999) + payment + "]"
	for name, test := range map[string]struct {
		message   string
		count     int
		needsTurn bool
	}{
		"a few reads":        {read, freeCallCount, false},
		"payments":           {payment, 2000, false},
		"payment batches":    {paymentBatch, 3, false},
		"large payments":     {buildRequest("1", "pay", `"0x`+strings.Repeat("ab", 100_000)+`"`), 3, false},
		"malformed messages": {"x", 200, true},
		"malformed payments": {buildRequest("1", "payMalformed", `"0x00"`), 1000, true},
		"padded reads":       {read + strings.Repeat(" ", 1100), 40, true},
		"a padded payment":   {payment + strings.Repeat(" ", 100_000), 1, true},
		"padded parameters":  {buildRequest("1", "pay", `"0x00"`+strings.Repeat(" ", 100_000)), 1, true},
		"a refused batch":    {"[" + strings.Repeat(read+",", 1000) + read + "]", 1, true},
		"a refused message":  {strings.Repeat(" ", 2<<20), 1, true},
	} {
		frame := encodeClientFrame(ws.OpText, true, test.message)
		require.Equal(t, test.needsTurn, checkFramesNeedTurn(t, strings.Repeat(frame, test.count)), "WebSocket: %s", name)
		request := fmt.Sprintf("POST / HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s", len(test.message), test.message)
		require.Equal(t, test.needsTurn, checkRequestsNeedTurn(t, strings.Repeat(request, test.count)), "HTTP: %s", name)
	}

	ping, firstFragment := encodeClientFrame(ws.OpPing, true, ""), encodeClientFrame(ws.OpText, false, " ")
	for name, frames := range map[string]string{
		"pings":                  strings.Repeat(ping, 200),
		"pongs":                  strings.Repeat(encodeClientFrame(ws.OpPong, true, ""), 200),
		"pings inside a message": firstFragment + strings.Repeat(ping, 200),
		"empty fragments":        firstFragment + strings.Repeat(encodeClientFrame(ws.OpContinuation, false, ""), 200),
		"pings after payments":   encodeClientFrame(ws.OpText, true, paymentBatch) + strings.Repeat(ping, 200),
	} {
		require.True(t, checkFramesNeedTurn(t, frames), name)
	}
	fragment := encodeClientFrame(ws.OpContinuation, false, payment+",")
	require.False(t, checkFramesNeedTurn(t, encodeClientFrame(ws.OpText, false, "[")+strings.Repeat(fragment, 99)+encodeClientFrame(ws.OpContinuation, true, payment+"]")))
	require.True(t, checkRequestsNeedTurn(t, strings.Repeat("GET / HTTP/1.1\r\nHost: node\r\n\r\n", 200)))
}

func TestOnlyLongCallsNeedAParseSlot(t *testing.T) {
	getParseSlots := func(server *Server) chan struct{} { return server.parseSlots }
	read, payment := buildRequest("1", "path", ""), buildRequest("1", "pay", `"0x`+strings.Repeat("ab", 180)+`"`)
	longData := `"0x` + strings.Repeat("ab", 100_000) + `"`
	for name, test := range map[string]struct {
		message   string
		needsSlot bool
	}{
		"a payment":                {payment, false},
		"a full batch of payments": {"[" + strings.Repeat(payment+",", 999) + payment + "]", false},
		"a full batch of reads":    {"[" + strings.Repeat(read+",", 999) + read + "]", false},
		"a long payment":           {buildRequest("1", "payUnfunded", longData), true},
		"a long malformed payment": {buildRequest("1", "payMalformed", longData), true},
		"a long read":              {buildRequest("1", "path", longData), true},
		"a long read in a batch":   {"[" + strings.Repeat(read+",", 2*callsPerTurn) + buildRequest("1", "path", longData) + "]", true},
		"a long malformed message": {strings.Repeat("x", 1_000_000), true},
	} {
		frames := strings.Repeat(encodeClientFrame(ws.OpText, true, test.message), 2)
		require.Equal(t, test.needsSlot, checkNeedsSemaphore(t, getParseSlots, newFrameServer(frames)), "WebSocket: %s", name)
		request := fmt.Sprintf("POST / HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s", len(test.message), test.message)
		require.Equal(t, test.needsSlot, checkNeedsSemaphore(t, getParseSlots, newRequestServer(request+request)), "HTTP: %s", name)
	}
}

func TestParseSlotCoversThePaymentHandlerButNoBlockingHandler(t *testing.T) {
	server := NewServer(Options{Limits: DefaultLimits()})
	defer server.endDraining()
	var slotCounts []int
	server.HandlePayments(access.RulePublic, func(calls []*Call) {
		slotCounts = append(slotCounts, len(server.parseSlots))
		calls[0].Finish(nil, nil)
	}, "pay")
	server.Handle("wait", access.RulePublic, func(*Call) ([]byte, error) {
		slotCounts = append(slotCounts, len(server.parseSlots))
		return nil, nil
	})
	for _, method := range []string{"pay", "wait"} {
		owner := &session{server: server, ctx: t.Context(), pacer: readPacer{turns: server.readTurns}, rates: server.clients.getRates(netip.IPv6Loopback())}
		owner.httpDone.Add(1)
		_, err := owner.receiveMessage(strings.NewReader(buildRequest("1", method, `"`+strings.Repeat("a", 100_000)+`"`)), -1)
		require.NoError(t, err)
	}
	require.Equal(t, []int{1, 0}, slotCounts)
}

func TestParseSlotIsReleasedBeforeATurn(t *testing.T) {
	server := NewServer(Options{Limits: DefaultLimits()})
	defer server.endDraining()
	var slotCounts []int
	server.HandlePayments(access.RulePublic, func(calls []*Call) {
		slotCounts = append(slotCounts, len(server.parseSlots))
		calls[0].Finish(nil, nil)
	}, "pay")
	owner := &session{server: server, ctx: t.Context(), pacer: readPacer{turns: server.readTurns}, rates: server.clients.getRates(netip.IPv6Loopback())}
	owner.httpDone.Add(1)
	payment, refusedCalls := buildRequest("1", "pay", `"`+strings.Repeat("a", 100_000)+`"`), strings.Repeat(buildRequest("2", "unknown", "")+",", 200)
	_, err := owner.receiveMessage(strings.NewReader("["+payment+","+refusedCalls+payment+"]"), -1)
	require.NoError(t, err)
	owner.prepareToBlock()
	require.Equal(t, []int{1, 0}, slotCounts, "the second payment follows a turn")
}

func TestBurstOfRefusedSmallPaymentsNeedsATurn(t *testing.T) {
	frame := encodeClientFrame(ws.OpText, true, buildRequest("1", "payUnfunded", `"0x`+strings.Repeat("ab", 118)+`"`))
	require.True(t, checkFramesNeedTurn(t, strings.Repeat(frame, 2000)))
}
