package pipeline

import (
	"fmt"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"github.com/zamora-pay/zanzibar/internal/network/socket"
)

// sessionFunction is a SessionHandler for which a cancelled session is a nil one.
type sessionFunction func(id uint32, session *Session)

func (f sessionFunction) RunSession(id uint32, session *Session) { f(id, session) }
func (f sessionFunction) CancelSession(id uint32)                { f(id, nil) }

func startHTTPServer(t testing.TB, handler fasthttp.RequestHandler) (url string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &fasthttp.Server{Handler: handler}
	go func() { _ = server.Serve(socket.Listener{Listener: listener}) }()
	t.Cleanup(func() { _ = server.Shutdown() })
	return "http://" + listener.Addr().String() + "/wallet"
}

func appendEmptyCall(buffer []byte) []byte { return append(buffer, `"method":"m","params":[]`...) }

func TestSessionsKeepTheirTokensAndTheirBound(t *testing.T) {
	const sessionCount, maxSessionCount = 500, 8
	var connectionCount atomic.Int64
	url := startHTTPServer(t, func(request *fasthttp.RequestCtx) {
		if request.ConnRequestNum() == 1 {
			connectionCount.Add(1)
		}
		_, _ = fmt.Fprintf(request, `{"result":"%s %s"}`, request.Path(), request.Request.Header.Peek("Authorization"))
	})
	var finished sync.WaitGroup
	answers := make([]string, sessionCount)
	connection, err := NewSessions(SessionOptions{
		URL: url, Timeout: time.Minute, MaxSessionCount: maxSessionCount, OpenSessionCount: maxSessionCount / 2,
		Handler: sessionFunction(func(id uint32, session *Session) {
			defer finished.Done()
			session.SetToken(strconv.Itoa(int(id)))
			answers[id] = GetText(session.Call(appendEmptyCall), "result")
		}),
	})
	require.NoError(t, err)
	defer connection.Close()
	for id := uint32(0); id < sessionCount; id += 2 {
		finished.Add(2)
		connection.Send([]uint32{id, id + 1})
		if id%50 == 0 {
			finished.Wait()
		}
	}
	finished.Wait()
	for id, answer := range answers {
		require.Equal(t, "/wallet Bearer "+strconv.Itoa(id), answer)
	}
	require.LessOrEqual(t, connectionCount.Load(), int64(maxSessionCount))
}

func TestLateResponseNeverAnswersTheNextCall(t *testing.T) {
	var requestCount atomic.Int64
	timedOut := make(chan struct{})
	url := startHTTPServer(t, func(request *fasthttp.RequestCtx) {
		number := requestCount.Add(1)
		if number == 1 {
			<-timedOut
		}
		if number == 2 {
			request.SetConnectionClose()
		}
		_, _ = fmt.Fprintf(request, `{"result":"%d"}`, number)
	})
	answers := make(chan string, 3)
	connection, err := NewSessions(SessionOptions{
		URL: url, Timeout: 500 * time.Millisecond, MaxSessionCount: 1,
		Handler: sessionFunction(func(_ uint32, session *Session) {
			answers <- GetText(session.Call(appendEmptyCall), "result")
			close(timedOut)
			answers <- GetText(session.Call(appendEmptyCall), "result")
			answers <- GetText(session.Call(appendEmptyCall), "result")
		}),
	})
	require.NoError(t, err)
	defer connection.Close()
	connection.Send([]uint32{0})
	require.Equal(t, []string{"", "2", "3"}, []string{<-answers, <-answers, <-answers})
}

// BenchmarkSession includes a server that does no work. 16 sessions of three calls start at a time.
func BenchmarkSession(b *testing.B) {
	url := startHTTPServer(b, func(request *fasthttp.RequestCtx) { request.SetBodyString(`{"result":"1"}`) })
	var finished sync.WaitGroup
	ids := make([]uint32, 16)
	connection, err := NewSessions(SessionOptions{
		URL: url, Timeout: time.Minute, MaxSessionCount: 1024,
		Handler: sessionFunction(func(_ uint32, session *Session) {
			defer finished.Done()
			for range 3 {
				if session.Call(appendEmptyCall) == nil {
					b.Error("a call failed")
				}
			}
		}),
	})
	require.NoError(b, err)
	defer connection.Close()
	for b.Loop() {
		finished.Add(len(ids))
		connection.Send(ids)
		finished.Wait()
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(ids)), "µs/session")
}
