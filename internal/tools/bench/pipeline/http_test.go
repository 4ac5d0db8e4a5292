package pipeline

import (
	"errors"
	"iter"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// discardingHandler sends empty calls, and ignores their results.
type discardingHandler struct{}

func (discardingHandler) RecordSends([]uint32)       {}
func (discardingHandler) HandleFailure(uint32, bool) {}

func (discardingHandler) AppendCall(buffer []byte, _ uint32) []byte {
	return append(buffer, `"method":"eth_sendRawTransactionSync"`...)
}

func (discardingHandler) HandleResponses(responses iter.Seq2[uint32, Response]) {
	for range responses {
		continue
	}
}

// The server holds every call, as a gateway holds payments that are ahead of their nonces.
func TestKnownIssueWaitingPaymentsKeepTheirPredecessorFromAConnection(t *testing.T) {
	const waitingCount = 1024
	arrived, released := make(chan struct{}, waitingCount+1), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		arrived <- struct{}{}
		<-released
	}))
	defer server.Close()
	connection := NewHTTP(Options{URL: server.URL, Handler: discardingHandler{}, BatchSize: 1, Timeout: time.Hour})
	defer connection.Close()
	defer close(released)
	for id := range uint32(waitingCount) {
		connection.Send([]uint32{id + 1})
		select {
		case <-arrived:
		case <-time.After(time.Minute):
			t.Fatalf("call %d has not arrived", id+1)
		}
	}
	connection.Send([]uint32{0})
	knownbug.ExpectFailure(t, "crash-52", func() error {
		select {
		case <-arrived:
			return nil
		case <-time.After(time.Second):
			return errors.New("the predecessor waits for a connection that only its arrival would free")
		}
	})
}
