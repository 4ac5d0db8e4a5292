package jsonrpc

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/access"
)

// startStagedServer has the method stage, which answers with its stage once that is at least its
// parameter. In StageAlone it first waits for a value from the returned channel.
func startStagedServer(t *testing.T) (*testServer, chan<- struct{}) {
	server, proceed := &testServer{Server: NewServer(Options{})}, make(chan struct{}, 1000)
	server.HandleStaged("stage", access.RulePublic, func(call *Call) ([]byte, error) {
		var needed gjson.Result
		if err := call.ParseParams(1, &needed); err != nil {
			return nil, err
		}
		if call.Stage() < Stage(needed.Int()) {
			return nil, ErrNextStage
		}
		if needed.Int() == int64(StageAlone) {
			<-proceed
		}
		return strconv.AppendInt(nil, int64(call.Stage()), 10), nil
	})
	server.address = serveOnLoopback(t, server.Server)
	return server, proceed
}

func TestBlockedCallDelaysNoOtherStage(t *testing.T) {
	server, proceed := startStagedServer(t)
	socket := server.dial(t)
	socket.send(buildRequest("2", "stage", "2"))
	require.EqualValues(t, StageGroup, socket.call(buildRequest("1", "stage", "1")).Get("result").Int())
	require.Equal(t, "0", socket.call(buildRequest("0", "stage", "0")).Get("result").Raw)
	proceed <- struct{}{}
	require.JSONEq(t, `{"jsonrpc":"2.0","id":2,"result":2}`, socket.receive())
}

func TestBatchOfAllStagesIsAnsweredInOrder(t *testing.T) {
	server, proceed := startStagedServer(t)
	var requests []string
	for index := range 999 {
		requests = append(requests, buildRequest(strconv.Itoa(index), "stage", strconv.Itoa(index%3)))
	}
	for _, send := range []func(string) gjson.Result{
		server.dial(t).call, func(batch string) gjson.Result { return gjson.Parse(server.post(t, "/", batch)) },
	} {
		for range len(requests) / 3 {
			proceed <- struct{}{}
		}
		responses := send("[" + strings.Join(requests, ",") + "]").Array()
		require.Len(t, responses, len(requests))
		for index, response := range responses {
			require.JSONEq(t, `{"jsonrpc":"2.0","id":`+strconv.Itoa(index)+`,"result":`+strconv.Itoa(index%3)+`}`, response.Raw)
		}
	}
}
