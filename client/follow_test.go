package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/api/readerapi"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// startReaderGateway serves branch as it is now, and claims to be fresh for ever.
func startReaderGateway(t *testing.T, branch *chainfixture.Branch) (string, *chainfixture.Backend) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, backend := jsonrpc.NewServer(jsonrpc.Options{}), chainfixture.NewBackend(branch)
	// A short interval makes the follower's breaker open soon.
	genesis := *network.Genesis
	genesis.BlockIntervalMilliseconds = 250
	server.Handle("zanzibar_getGenesis", access.RulePublic, func(*jsonrpc.Call) ([]byte, error) { return json.Marshal(&genesis) })
	service := readerapi.Register(server, backend, readerapi.Options{})
	var group sync.WaitGroup
	group.Go(func() { _ = server.Serve(listener) })
	group.Go(func() { service.Run(t.Context()) })
	t.Cleanup(func() {
		_ = server.Shutdown(t.Context())
		group.Wait()
	})
	return "ws://" + listener.Addr().String(), backend
}

// collectEvents returns the first count events other than heartbeats, without their cursors.
func collectEvents(t *testing.T, stream iter.Seq2[client.Event, error], count int) (events []client.Event) {
	for event, err := range stream {
		require.NoError(t, err)
		if event.Heartbeat == nil {
			require.NotEmpty(t, event.Cursor)
			event.Cursor = ""
			if events = append(events, event); len(events) == count {
				break
			}
		}
	}
	return events
}

func TestFollowersLeaveAFrozenGateway(t *testing.T) {
	abandoned := network.NewBranch()
	healthy := abandoned.Fork(abandoned.Head())
	payment := &abandoned.AddTransfers(chainfixture.Transfer{Receiver: 1, Value: 5}).Payments()[0]
	healthy.OpenSoloEpoch()
	firstSeal := healthy.Seal()
	healthy.OpenQuorumEpoch()
	healthy.AddPayments(payment)
	blockTimes := map[client.Status]time.Time{client.StatusFinal: time.Unix(int64(healthy.Seal().Seal().Header.Time), 0).UTC()}
	frozenURL, _ := startReaderGateway(t, abandoned)
	healthyURL, _ := startReaderGateway(t, healthy)

	promised, moved := client.Position{BlockNumber: 1}, client.Position{BlockNumber: 2}
	newBatch := func(position client.Position, status client.Status) client.Event {
		return client.Event{Batch: &client.Batch{Position: position, Transactions: [][]byte{payment.Raw}, Senders: []common.Address{payment.Sender}, Confirmation: status}}
	}
	newPayment := func(position client.Position, status client.Status) client.Event {
		return client.Event{Payment: &client.Payment{
			Hash: payment.Hash, From: payment.Sender, To: payment.To, Value: payment.Value.ToBig(), Status: status, Position: position, Time: blockTimes[status],
		}}
	}
	for name, expected := range map[string][]client.Event{
		"sequence": {
			newBatch(promised, client.StatusPreconfirmed), {Void: &promised},
			{Seal: &client.Seal{BlockNumber: 1, BlockHash: firstSeal.Seal().BlockHash, Confirmation: client.StatusFinal}},
			newBatch(moved, client.StatusFinal),
		},
		"payments": {newPayment(promised, client.StatusPreconfirmed), newPayment(promised, client.StatusVoid), {Void: &promised}, newPayment(moved, client.StatusFinal)},
	} {
		var reasons []error
		connection, err := client.New([]string{frozenURL, healthyURL}, client.Options{OnFailover: func(_ string, reason error) { reasons = append(reasons, reason) }})
		require.NoError(t, err)
		stream := connection.FollowSequence(newContext(t), client.FollowOptions{FromBlock: 1})
		if name == "payments" {
			stream = connection.FollowPayments(newContext(t), []common.Address{allocation.DeriveDevnetAddress(1)}, client.FollowOptions{FromBlock: 1})
		}
		assert.Equal(t, expected, collectEvents(t, stream, len(expected)), name)
		assert.ErrorIs(t, reasons[0], client.ErrNoProgress)
	}
}

func TestStreamEndsWithOneError(t *testing.T) {
	branch := network.NewBranch()
	for range 6 {
		branch.Seal()
	}
	url, backend := startReaderGateway(t, branch)
	backend.Prune(3)
	connection, err := client.New([]string{url}, client.Options{})
	require.NoError(t, err)

	var codes []int
	for _, err := range connection.FollowSequence(newContext(t), client.FollowOptions{FromBlock: 1}) {
		refusal, _ := errors.AsType[*client.Error](err)
		require.NotNil(t, refusal, "%v", err)
		codes = append(codes, refusal.Code)
	}
	assert.Equal(t, []int{client.CodeExpired}, codes)

	ctx, cancel := context.WithCancel(newContext(t))
	var lastError error
	for _, lastError = range connection.FollowSequence(ctx, client.FollowOptions{}) {
		cancel()
	}
	cancel()
	assert.ErrorIs(t, lastError, context.Canceled)
}

// authorizingTransport adds credentials, as an OAuth client does.
type authorizingTransport struct{}

func (authorizingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.SetBasicAuth("till", "secret")
	return http.DefaultTransport.RoundTrip(request)
}

func TestFollowerSendsTheCredentialsOfItsCalls(t *testing.T) {
	branch := network.NewBranch()
	branch.Seal()
	gatewayURL, _ := startReaderGateway(t, branch)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(gatewayURL, "ws://")})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		user, password, _ := request.BasicAuth()
		if assert.Equal(t, "till:secret?key=7", user+":"+password+"?"+request.URL.RawQuery) {
			proxy.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	for gatewayURL, httpClient := range map[string]*http.Client{
		strings.Replace(server.URL, "//", "//till:secret@", 1): nil,
		server.URL: {Transport: authorizingTransport{}},
	} {
		connection, err := client.New([]string{gatewayURL + "?key=7"}, client.Options{HTTPClient: httpClient})
		require.NoError(t, err)
		events := collectEvents(t, connection.FollowSequence(newContext(t), client.FollowOptions{FromBlock: 1, Provisional: true}), 1)
		assert.EqualValues(t, 1, events[0].Seal.BlockNumber)
		connection.Close()
	}
}

func TestFollowerOutlastsAnOutageOfItsGatewayBesideAProducer(t *testing.T) {
	branch := network.NewBranch()
	branch.Seal()
	gatewayURL, _ := startReaderGateway(t, branch)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: strings.TrimPrefix(gatewayURL, "ws://")})
	var handshakeCount atomic.Int64
	restartingURL := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet && handshakeCount.Add(1) <= 3 {
			writer.WriteHeader(http.StatusBadGateway)
			return
		}
		proxy.ServeHTTP(writer, request)
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	producer, producerURL := jsonrpc.NewServer(jsonrpc.Options{}), "http://"+listener.Addr().String()
	producer.Handle("zanzibar_getGenesis", access.RulePublic, func(*jsonrpc.Call) ([]byte, error) { return json.Marshal(network.Genesis) })
	go func() { _ = producer.Serve(listener) }()
	t.Cleanup(func() { _ = producer.Shutdown(t.Context()) })

	events := collectEvents(t, newClient(t, restartingURL, producerURL).FollowSequence(newContext(t), client.FollowOptions{FromBlock: 1}), 1)
	assert.EqualValues(t, 1, events[0].Seal.BlockNumber)
	for _, err = range newClient(t, producerURL).FollowSequence(newContext(t), client.FollowOptions{}) {
		require.ErrorAs(t, err, new(*client.Error))
	}
}

func TestFollowerSendsItsHeartbeatGap(t *testing.T) {
	gatewayURL, _ := startReaderGateway(t, network.NewBranch())
	options := client.FollowOptions{HeartbeatGap: time.Minute}
	for _, err := range newClient(t, gatewayURL).FollowSequence(newContext(t), options) {
		require.ErrorContains(t, err, "heartbeatMilliseconds is 60000")
	}
}

func TestRestartedFollowerYieldsTheVoidOfAnOpenPayment(t *testing.T) {
	abandoned := network.NewBranch()
	healthy := abandoned.Fork(abandoned.Head())
	abandoned.AddTransfers(chainfixture.Transfer{Receiver: 1, Value: 5})
	healthy.OpenSoloEpoch()
	healthy.Seal()
	addresses := []common.Address{allocation.DeriveDevnetAddress(1)}
	firstURL, _ := startReaderGateway(t, abandoned)
	var options client.FollowOptions
	for event, err := range newClient(t, firstURL).FollowPayments(newContext(t), addresses, client.FollowOptions{FromBlock: 1}) {
		require.NoError(t, err)
		if event.Payment != nil {
			options = client.FollowOptions{Cursor: event.Cursor, OpenPayments: []client.Payment{*event.Payment}}
			break
		}
	}
	secondURL, _ := startReaderGateway(t, healthy)
	expected := options.OpenPayments[0]
	expected.Status = client.StatusVoid
	events := collectEvents(t, newClient(t, secondURL).FollowPayments(newContext(t), addresses, options), 1)
	require.Equal(t, &expected, events[0].Payment)
}
