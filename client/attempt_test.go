package client_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
)

// startSlowLink passes connections to gatewayURL, and delivers 80 KB of the answers each second.
func startSlowLink(t *testing.T, gatewayURL string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	_, target, _ := strings.Cut(gatewayURL, "://")
	go func() {
		for downstream, err := listener.Accept(); err == nil; downstream, err = listener.Accept() {
			go func() {
				defer downstream.Close()
				upstream, err := net.Dial("tcp", target)
				if err != nil {
					return
				}
				go func() {
					_, _ = io.Copy(upstream, downstream)
					_ = upstream.Close()
				}()
				for ; err == nil; time.Sleep(100 * time.Millisecond) {
					_, err = io.CopyN(downstream, upstream, 8000)
				}
			}()
		}
	}()
	return "http://" + listener.Addr().String()
}

func TestLargeMemoArrivesOverASlowLink(t *testing.T) {
	paid := network.SignPayment(0, 0, merchant, 1, make([]byte, 120_000))
	// The gateway sends this response in chunks.
	t.Run("call", func(t *testing.T) {
		t.Parallel()
		cluster := newFakeCluster()
		require.NoError(t, cluster.execute(paid))
		connection, err := client.New([]string{startSlowLink(t, cluster.startGateway(t, nil))}, client.Options{AttemptTimeout: time.Second})
		require.NoError(t, err)
		defer connection.Close()
		var raw string
		require.NoError(t, connection.Call(newContext(t), &raw, "eth_getRawTransactionByHash", paid.Hash))
		assert.Len(t, raw, 2+2*len(paid.Raw))
	})
	t.Run("follower", func(t *testing.T) {
		t.Parallel()
		branch := network.NewBranch()
		branch.AddPayments(paid)
		branch.Seal()
		gatewayURL, _ := startReaderGateway(t, branch)
		stream := newClient(t, startSlowLink(t, gatewayURL)).FollowPayments(newContext(t), []common.Address{merchant}, client.FollowOptions{FromBlock: 1})
		assert.Equal(t, paid.Hash, collectEvents(t, stream, 1)[0].Payment.Hash)
	})
}

func TestCallsWithShortDeadlinesLeaveAPausedGateway(t *testing.T) {
	// This socket accepts connections and never answers.
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer paused.Close()
	transaction := decodeTransaction(t, network.SignPayment(0, 0, merchant, 1, nil))
	for name, call := range map[string]func(context.Context, *client.Client) (any, error){
		"read": func(ctx context.Context, connection *client.Client) (any, error) {
			return connection.GetBalance(ctx, merchant)
		},
		"send": func(ctx context.Context, connection *client.Client) (any, error) {
			return connection.SendAndWait(ctx, transaction)
		},
	} {
		var leftURLs []string
		urls := []string{"http://" + paused.Addr().String(), newFakeCluster().startGateway(t, nil)}
		connection, err := client.New(urls, client.Options{OnFailover: func(url string, _ error) { leftURLs = append(leftURLs, url) }})
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		_, err = call(ctx, connection)
		cancel()
		require.ErrorIs(t, err, context.DeadlineExceeded, name)
		require.Equal(t, urls[:1], leftURLs, name)
		_, err = call(newContext(t), connection)
		require.NoError(t, err, name)
		connection.Close()
	}
}

// slowUplink takes 8 KB of a request each 100 ms, as a socket with a full send buffer does.
type slowUplink struct{}

func (slowUplink) RoundTrip(request *http.Request) (*http.Response, error) {
	body := new(bytes.Buffer)
	for err := error(nil); err == nil && request.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
		_, err = io.CopyN(body, request.Body, 8000)
	}
	request = request.Clone(request.Context())
	request.Body = io.NopCloser(body)
	return http.DefaultTransport.RoundTrip(request)
}

func TestLargeMemoIsSentOverASlowLink(t *testing.T) {
	t.Parallel()
	connection, err := client.New([]string{newFakeCluster().startGateway(t, nil)}, client.Options{AttemptTimeout: time.Second, HTTPClient: &http.Client{Transport: slowUplink{}}})
	require.NoError(t, err)
	_, err = connection.SendAndWait(newContext(t), decodeTransaction(t, network.SignPayment(0, 0, merchant, 1, make([]byte, 120_000))))
	require.NoError(t, err)
}
