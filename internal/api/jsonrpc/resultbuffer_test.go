package jsonrpc

import (
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/access"
)

// buildMarkedResult returns a JSON string that only the call with that id may get. The lengths cover all classes.
func buildMarkedResult(id int) string {
	mark := strconv.Itoa(id) + "."
	return `"` + strings.Repeat(mark, (batchResultBytes/2<<(id%(resultClassCount+2)))/len(mark)) + `"`
}

// answerInGroups answers payments as a gateway's loop does, until stop is closed.
func (s *testServer) answerInGroups(stop <-chan struct{}) {
	const maxGroupLength = 8
	for {
		var group []*Call
		select {
		case call := <-s.payments:
			group = append(group, call)
		case <-stop:
			return
		}
		for hasMore := true; hasMore && len(group) < maxGroupLength; {
			select {
			case call := <-s.payments:
				group = append(group, call)
			default:
				hasMore = false
			}
		}
		var held []*Conn
		for _, call := range group {
			if call.GetWebSocket().HoldWrites() {
				held = append(held, call.GetWebSocket())
			}
			id, _ := strconv.Atoi(call.request.id)
			result := buildMarkedResult(id)
			// Some results outgrow their estimate.
			call.Finish(append(call.GetResultBuffer(len(result)/(1+id%2)), result...), nil)
		}
		for _, conn := range held {
			conn.ReleaseWrites()
		}
	}
}

// Some clients read only after all others have finished, so their answers wait in full sockets while the buffers are
// reused. Others disconnect with answers queued.
func TestReusedBuffersMixUpNoAnswers(t *testing.T) {
	const clientCount, callCount, encoderCount = 9, 160, 3
	source := httptest.NewTLSServer(nil)
	defer source.Close()
	dialer := websocket.Dialer{TLSClientConfig: source.Client().Transport.(*http.Transport).TLSClientConfig}
	for scheme, config := range map[string]*tls.Config{"ws": nil, "wss": {Certificates: source.TLS.Certificates}} {
		t.Run(scheme, func(t *testing.T) {
			stop := make(chan struct{})
			// This runs after the server's shutdown, which waits for the answers.
			t.Cleanup(func() { close(stop) })
			server := startTestServerWithTLS(t, DefaultLimits(), config)
			for range encoderCount {
				go server.answerInGroups(stop)
			}
			var promptClients, lateClients sync.WaitGroup
			promptClientsDone := make(chan struct{})
			for client := range clientCount {
				socket, response, err := dialer.Dial(scheme+"://"+server.address, nil)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				isLate, readCount := client%3 == 0, callCount
				if client%3 == 1 {
					readCount = rand.New(rand.NewPCG(1, uint64(client))).IntN(callCount)
				}
				run := func() {
					defer socket.Close()
					sendMarkedCalls(t, socket, client*callCount, callCount)
					if isLate {
						<-promptClientsDone
					}
					checkMarkedAnswers(t, socket, client*callCount, callCount, readCount)
				}
				if isLate {
					lateClients.Go(run)
				} else {
					promptClients.Go(run)
				}
			}
			promptClients.Wait()
			close(promptClientsDone)
			lateClients.Wait()
		})
	}
}

func sendMarkedCalls(t *testing.T, socket *websocket.Conn, firstID, callCount int) {
	for id := firstID; id < firstID+callCount; id++ {
		assert.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(buildRequest(strconv.Itoa(id), "pay", ""))))
	}
}

func checkMarkedAnswers(t *testing.T, socket *websocket.Conn, firstID, callCount, readCount int) {
	isAnswered := map[int]bool{}
	for range readCount {
		_, message, err := socket.ReadMessage()
		if !assert.NoError(t, err) {
			return
		}
		id := int(gjson.GetBytes(message, "id").Int())
		expected := fmt.Sprintf(`{"jsonrpc":"2.0","id":%d,"result":%s}`, id, buildMarkedResult(id))
		isOpen := id >= firstID && id < firstID+callCount && !isAnswered[id]
		if !assert.True(t, isOpen && string(message) == expected, "calls from id %d got %.100s", firstID, message) {
			return
		}
		isAnswered[id] = true
	}
}

// The last call of the batch waits, so the server keeps the other answers, as it does for a client that does not read.
func TestRefusedResultsKeepNoBuffer(t *testing.T) {
	const readCount, resultBytes, budgetBytes = 100, 40 << 10, 256 << 10
	limits := DefaultLimits()
	limits.MaxBufferedResponseBytes = budgetBytes
	server := newTestServer(Options{Limits: limits})
	result := `"` + strings.Repeat("x", resultBytes-2) + `"`
	server.HandleInline("pooled", access.RulePublic, func(call *Call) ([]byte, error) {
		return append(call.GetResultBuffer(resultBytes), result...), nil
	})
	server.address = serveOnLoopback(t, server.Server)
	socket := server.dial(t)
	reads := strings.Repeat(buildRequest("1", "pooled", "")+",", readCount)
	socket.send("[" + reads + buildRequest("2", "pay", "") + "]")

	payment := <-server.payments
	defer payment.Finish(nil, nil)
	haveReadsFinished := func() bool { return payment.exchange.unfinishedCount.Load() == 1 }
	require.Eventually(t, haveReadsFinished, time.Minute, time.Millisecond)
	retainedBytes := 0
	for index := range readCount {
		if buffer := payment.exchange.calls[index].resultBuffer; buffer != nil {
			retainedBytes += cap(*buffer)
		}
	}
	require.Positive(t, retainedBytes)
	require.LessOrEqual(t, retainedBytes, budgetBytes)
}
