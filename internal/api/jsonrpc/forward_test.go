package jsonrpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/access"
)

// testReplica is a server with the methods of registerReplicaMethods.
type testReplica struct {
	*testServer
	Replica
	level atomic.Uint32
	// paused is locked while the replica reads nothing from light gateways.
	paused sync.RWMutex
}

type pausableListener struct {
	net.Listener
	paused *sync.RWMutex
}

func (l pausableListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return pausableConn{conn, l.paused}, err
}

type pausableConn struct {
	net.Conn
	paused *sync.RWMutex
}

func (c pausableConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.paused.RLock()
	defer c.paused.RUnlock()
	return byteCount, err
}

// registerReplicaMethods adds name, which answers with the server's name, and balance, which reads one address.
func registerReplicaMethods(server *Server, name string) {
	server.HandleCondition("require", func(_ *Call, condition gjson.Result) error {
		if condition.Str != name {
			return &Error{Code: CodeNotFound, Message: "another name", Data: map[string]string{"name": name}}
		}
		return nil
	})
	server.HandleStaged("name", access.RulePublic, func(call *Call) ([]byte, error) {
		if server.getNodeLevel() < LevelFresh {
			call.MarkStale()
		}
		return fmt.Appendf(nil, "%q", name), nil
	})
	server.HandleStaged("isOnWebSocket", access.RulePublic, func(call *Call) ([]byte, error) {
		return fmt.Append(nil, call.IsClientOnWebSocket()), nil
	})
	server.HandleStaged("balance", access.RuleAddress, func(call *Call) ([]byte, error) {
		var address gjson.Result
		_ = call.ParseParams(1, &address)
		return []byte("5"), call.Authorize(common.HexToAddress(address.Str))
	})
	server.methods["test_subscribe"] = server.methods["subscribe"]
	server.methods["test_unsubscribe"] = server.methods["unsubscribe"]
	delete(server.methods, "subscribe")
	delete(server.methods, "unsubscribe")
}

func startTestReplica(t *testing.T, name string, options Options) *testReplica {
	replica := &testReplica{testServer: newTestServer(options)}
	replica.level.Store(uint32(LevelFresh))
	replica.HandleServiceLevel(func() ServiceLevel { return ServiceLevel(replica.level.Load()) })
	registerReplicaMethods(replica.Server, name)
	replica.address = serveOnLoopback(t, replica.Server)
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config := &tls.Config{Certificates: certified.TLS.Certificates, NextProtos: ReplicaProtocols}
	go func() {
		_ = replica.ServeLightGateways(pausableListener{listener, &replica.paused}, config, func(*tls.Conn) {})
	}()
	replica.Replica = Replica{Name: name, Dial: func(ctx context.Context, protocol string) (net.Conn, error) {
		dialer := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol}}}
		return dialer.DialContext(ctx, "tcp", listener.Addr().String())
	}}
	return replica
}

// startLightServer returns once linkedCount of replicas have answered.
func startLightServer(t *testing.T, options Options, linkedCount int, replicas ...*testReplica) *testServer {
	light := newTestServer(options)
	registerReplicaMethods(light.Server, "light")
	var targets []Replica
	for _, replica := range replicas {
		targets = append(targets, replica.Replica)
	}
	light.ForwardMethods(targets, "height")
	light.address = serveOnLoopback(t, light.Server)
	require.Eventually(t, func() bool {
		return len(light.forwarder.listCandidates(0, linkForBriefCalls)) == linkedCount &&
			len(light.forwarder.listCandidates(0, linkForLongCalls)) == linkedCount
	}, 10*time.Second, time.Millisecond)
	return light
}

// repeatPayment sends a payment to light, which repeats it on a replica.
func repeatPayment(t *testing.T, light *testServer) <-chan ReplicaOutcome {
	light.dial(t).send(buildRequest("1", "pay", `"0x01"`))
	call, outcomes := <-light.payments, make(chan ReplicaOutcome, 1)
	call.RepeatOnReplica(func(outcome ReplicaOutcome) {
		call.Finish(nil, nil)
		outcomes <- outcome
	})
	return outcomes
}

func TestForwardedCallGetsTheAnswerOfTheReplica(t *testing.T) {
	replica := startTestReplica(t, "first", Options{})
	light := startLightServer(t, Options{}, 1, replica)
	for _, path := range []string{"/", "/provisional"} {
		for _, request := range []string{
			buildRequest(`"a"`, "name", ""), buildRequest("1", "path", ""), buildRequest("1", "large", ""),
			buildRequest("1", "echo", ` {"a":[1,"\n"]} `), buildRequest("1", "echo", ""), buildRequest("1", "absent", ""),
			buildRequest("1", "name", `{"require":"first"}`), buildRequest("1", "echo", `7, {"require":"light"}`),
			buildRequest("1", "test_subscribe", ""), `{"jsonrpc":"2.0","id":1,"method":"name"}`,
			"[" + buildRequest("1", "height", "") + "," + buildRequest("2", "name", "") + "]",
		} {
			require.Equal(t, replica.post(t, path, request), light.post(t, path, request), request)
		}
	}
	oversized := buildRequest("1", "echo", `"`+strings.Repeat("x", maxForwardedBytes)+`"`)
	requireError(t, gjson.Parse(light.post(t, "/", oversized)), CodeInvalidRequest, "at most 1048576 bytes")

	outcomes := repeatPayment(t, light)
	(<-replica.payments).Finish(nil, Errorf(CodeUnavailable, "overloaded"))
	require.Equal(t, ReplicaOutcome{Error: Errorf(CodeUnavailable, "overloaded"), IsRefused: true}, <-outcomes)
	outcomes = repeatPayment(t, light)
	(<-replica.payments).Finish([]byte("1"), nil)
	require.Equal(t, ReplicaOutcome{Result: []byte("1")}, <-outcomes)
}

func TestForwardedCallLeavesAStaleOrSilentReplica(t *testing.T) {
	replicas := map[string]*testReplica{
		"first": startTestReplica(t, "first", Options{}), "second": startTestReplica(t, "second", Options{}),
	}
	light := startLightServer(t, Options{}, 2, replicas["first"], replicas["second"])
	socket, request := light.dial(t), buildRequest("1", "name", "")
	preferred := socket.call(request).Get("result").Str
	other := map[string]string{"first": "second", "second": "first"}[preferred]

	replicas[preferred].level.Store(uint32(LevelStale))
	require.Equal(t, `["`+other+`"]`, socket.call(request).Get("[result,stale]").Raw)

	replicas[other].paused.Lock()
	defer replicas[other].paused.Unlock()
	require.Equal(t, `["`+preferred+`",true]`, socket.call(request).Get("[result,stale]").Raw)
	require.Equal(t, LevelStale, light.getServiceLevel())

	replicas[preferred].paused.Lock()
	defer replicas[preferred].paused.Unlock()
	require.Equal(t, ReplicaOutcome{Error: errNoReplica, IsRefused: true, MayBeTaken: true}, <-repeatPayment(t, light))
	requireError(t, socket.call(request), CodeUnavailable, "reaches no gateway with one")
	require.EqualValues(t, 1, socket.call(buildRequest("1", "height", "")).Get("result").Int())
	// The replica reads the payment when it resumes.
	go func() { (<-replicas[preferred].payments).Finish(nil, nil) }()
}

func TestForwardedCallNeedsTheClientsToken(t *testing.T) {
	issuer, verifier := newTestKeys(t)
	owner := common.Address{1}
	token, err := issuer.IssueToken(access.Scope{Addresses: []common.Address{owner}}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	private := startTestReplica(t, "private", Options{Verifier: verifier})
	public := startTestReplica(t, "public", Options{})
	light := startLightServer(t, Options{Verifier: verifier}, 1, public, private)
	for range 4 {
		readBalance := func(path string, address common.Address) gjson.Result {
			return gjson.Parse(light.post(t, path, buildRequest("1", "balance", `"`+address.Hex()+`"`)))
		}
		require.EqualValues(t, 5, readBalance("/?token="+token, owner).Get("result").Int())
		requireError(t, readBalance("/?token="+token, common.Address{2}), CodeUnauthorized, "does not cover")
		requireError(t, readBalance("/", owner), CodeUnauthorized, "needs a token")
		require.Equal(t, "private", light.dial(t).call(buildRequest("1", "name", "")).Get("result").Str)
	}
}

func TestForwardedSubscriptionRelaysMessagesAndTheClose(t *testing.T) {
	replica := startTestReplica(t, "first", Options{})
	light := startLightServer(t, Options{}, 1, replica)
	subscribe := func() (*testSocket, *Subscription) {
		socket := light.dial(t)
		id := socket.call(buildRequest("1", "test_subscribe", "")).Get("result").Str
		require.Equal(t, `["`+id+`","first"]`, gjson.Get(socket.receive(), "params.[subscription,result]").Raw)
		return socket, <-replica.subscriptions
	}
	requireClose := func(socket *testSocket, reason string) {
		_, _, err := socket.ReadMessage()
		require.Equal(t, &websocket.CloseError{Code: websocket.CloseTryAgainLater, Text: reason}, err)
	}

	socket, source := subscribe()
	source.UseBinaryMessages([]byte{1})
	require.NoError(t, source.Notify([]byte{2}))
	messageType, payload, err := socket.ReadMessage()
	require.NoError(t, err)
	require.Equal(t, websocket.BinaryMessage, messageType)
	require.Equal(t, []byte{1, 2}, payload)
	require.True(t, socket.call(buildRequest("2", "test_unsubscribe", `"`+source.ID()+`"`)).Get("result").Bool())
	<-source.Context().Done()

	socket, source = subscribe()
	source.Conn().Close("stale: no source")
	requireClose(socket, "stale: no source")

	socket, _ = subscribe()
	replica.paused.Lock()
	defer replica.paused.Unlock()
	requireClose(socket, replicaLostReason)
}

func TestSubscriptionPastTheLimitOpensNoConnection(t *testing.T) {
	const maxCount, callCount = 1, 20
	replica := startTestReplica(t, "first", Options{})
	dial := replica.Dial
	var dialCount atomic.Int32
	replica.Dial = func(ctx context.Context, protocol string) (net.Conn, error) {
		if protocol == httpProtocol {
			dialCount.Add(1)
		}
		return dial(ctx, protocol)
	}
	limits := DefaultLimits()
	limits.MaxSubscriptions = maxCount
	light := startLightServer(t, Options{Limits: limits}, 1, replica)
	require.True(t, light.dial(t).call(buildRequest("1", "test_subscribe", "")).Get("result").Exists())
	socket := light.dial(t)
	for range callCount {
		requireError(t, socket.call(buildRequest("1", "test_subscribe", "")), CodeUnavailable, "max_subscriptions")
	}
	require.EqualValues(t, maxCount, dialCount.Load())
}

func TestReplicaLearnsWhenToWithholdPreconfirmations(t *testing.T) {
	replica := startTestReplica(t, "first", Options{})
	light := startLightServer(t, Options{}, 1, replica)
	var mustWithhold atomic.Bool
	mustWithhold.Store(true)
	light.WithholdPreconfirmationsWhile(mustWithhold.Load)
	light.dial(t).call(buildRequest("1", "test_subscribe", ""))
	conn := (<-replica.subscriptions).Conn()
	require.True(t, conn.WithholdsPreconfirmations(), "the state precedes the request")
	for _, expected := range []bool{false, true} {
		mustWithhold.Store(expected)
		require.Eventually(t, func() bool { return conn.WithholdsPreconfirmations() == expected }, time.Minute, time.Millisecond)
	}
}

func TestReplicaKnowsTheTransportOfTheClient(t *testing.T) {
	light := startLightServer(t, Options{}, 1, startTestReplica(t, "first", Options{}))
	request := buildRequest("1", "isOnWebSocket", "")
	require.Equal(t, "true", light.dial(t).call(request).Get("result").Raw)
	require.Equal(t, "false", gjson.Get(light.post(t, "/", request), "result").Raw)
}

func TestLargeCallsAndOneClientLeaveRoomOnALink(t *testing.T) {
	var budget linkBudget
	flooding, other := [16]byte{1}, [16]byte{2}
	for budget.tryAcquire(flooding, maxForwardedBytes) {
		continue
	}
	require.True(t, budget.tryAcquire(flooding, largeMessageBytes), "all users of a load balancer may be one client")
	for budget.tryAcquire(flooding, 0) {
		continue
	}
	require.True(t, budget.tryAcquire(other, largeMessageBytes))
	budget.release(flooding, maxForwardedBytes)
	require.True(t, budget.tryAcquire(other, maxForwardedBytes))
}
