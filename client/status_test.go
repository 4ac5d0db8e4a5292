package client

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMergeStatusPrefersTheBetterInformedAnswerInEitherOrder(t *testing.T) {
	ascending := []*PaymentStatus{
		nil,
		{Status: StatusUnknown, FinalHeight: 9},
		{Status: StatusUnknown, FinalHeight: 9, HasQuorum: true},
		{Status: StatusPreconfirmed, FinalHeight: 7, HasQuorum: true},
		{Status: StatusProvisional, FinalHeight: 8},
		{Status: StatusAccepted, FinalHeight: 8, HasQuorum: true},
		{Status: StatusRejected, FinalHeight: 2},
		{Status: StatusFinal, FinalHeight: 1},
	}
	for index, better := range ascending {
		for _, worse := range ascending[:index] {
			assert.Same(t, better, MergeStatus(worse, better))
			assert.Same(t, better, MergeStatus(better, worse))
		}
	}
}

// statusNode answers every call with the member of a response that was last set.
type statusNode struct {
	url    string
	member atomic.Value
}

func startStatusNode(t *testing.T) *statusNode {
	node := new(statusNode)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var call struct{ ID json.RawMessage }
		if json.NewDecoder(request.Body).Decode(&call) == nil {
			_, _ = fmt.Fprintf(writer, `{"jsonrpc":"2.0","id":%s,%s}`, call.ID, node.member.Load())
		}
	}))
	t.Cleanup(server.Close)
	node.url = server.URL
	return node
}

// setStatus places the payment in block 10.
func (n *statusNode) setStatus(status Status, finalHeight uint64, hasQuorum bool) {
	n.member.Store(fmt.Sprintf(`"result":{"status":%q,"blockNumber":"0xa","transactionIndex":"0x0","finalHeight":"%#x","hasQuorum":%t}`, status, finalHeight, hasQuorum))
}

func (n *statusNode) setError(code int, message string) {
	n.member.Store(fmt.Sprintf(`"error":{"code":%d,"message":%q}`, code, message))
}

func newStatusClient(t *testing.T, urls ...string) (connection *Client, getStatus func(hashByte byte) (Status, error)) {
	connection, err := New(urls, Options{})
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return connection, func(hashByte byte) (Status, error) {
		status, err := connection.GetPaymentStatus(ctx, common.Hash{hashByte})
		if err != nil {
			return "", err
		}
		return status.Status, nil
	}
}

func expectStatus(t *testing.T, expected Status) func(Status, error) {
	return func(actual Status, err error) {
		t.Helper()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestStatusNeverGoesBackFromFinal(t *testing.T) {
	first, second := startStatusNode(t), startStatusNode(t)
	connection, getStatus := newStatusClient(t, first.url, second.url)
	connection.outcomes = newOutcomeCache(1)
	first.setStatus(StatusFinal, 10, true)
	expectStatus(t, StatusFinal)(getStatus(1))

	first.setStatus(StatusProvisional, 9, false)
	second.setError(CodeUnavailable, "unavailable")
	expectStatus(t, StatusFinal)(getStatus(1))
	expectStatus(t, StatusProvisional)(getStatus(2))

	// After an eviction, a node below the payment's block is not believed.
	first.setStatus(StatusFinal, 10, true)
	expectStatus(t, StatusFinal)(getStatus(3))
	first.setStatus(StatusPreconfirmed, 9, true)
	second.setStatus(StatusFinal, 10, true)
	expectStatus(t, StatusFinal)(getStatus(1))

	second.setStatus(StatusUnknown, 10, true)
	_, err := getStatus(1)
	require.ErrorIs(t, err, ErrChainReplaced)
}

func TestStatusWithoutAQuorumIsMergedWithTheOtherGateways(t *testing.T) {
	solo, refusing, majority := startStatusNode(t), startStatusNode(t), startStatusNode(t)
	_, getStatus := newStatusClient(t, solo.url, refusing.url, majority.url)
	solo.setStatus(StatusVoid, 9, false)
	refusing.setError(CodeUnavailable, "unavailable")
	majority.setStatus(StatusFinal, 12, true)
	expectStatus(t, StatusFinal)(getStatus(1))
}

func TestStatusOfAPrunedPaymentIsAnErrorThatIsNoRefusal(t *testing.T) {
	node := startStatusNode(t)
	_, getStatus := newStatusClient(t, node.url)
	node.setError(CodeExpired, "pruned: cannot tell whether the payment is final: its hash prefix matches a payment in block 3 at index 4, which is no longer retained; do not pay again")
	_, err := getStatus(1)
	require.ErrorIs(t, err, ErrPaymentPruned)
	node.setError(CodeExpired, "pruned: cannot tell whether the payment is final")
	_, err = getStatus(2)
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	require.Zero(t, getCode(err))
}

// restoreChain makes the cache see the loss of all its payments, whatever witness it checks.
func restoreChain(cache *outcomeCache) { cache.recordWitnessCheck(cache.witness, false) }

func mergeNumberedStatus(cache *outcomeCache, number uint64, status Status) error {
	hash := common.Hash(sha256.Sum256(binary.BigEndian.AppendUint64(nil, number)))
	_, err := cache.merge(hash, &PaymentStatus{Status: status, Position: Position{BlockNumber: 1}}, true)
	return err
}

func TestRestoreAfterAMillionStatusesAffectsNoOtherHash(t *testing.T) {
	const finalCount, otherCount = 1_000_000, 20_000
	cache := newOutcomeCache(maxCachedOutcomes)
	for number := range uint64(finalCount) {
		require.NoError(t, mergeNumberedStatus(cache, number, StatusFinal))
	}
	restoreChain(cache)
	require.ErrorIs(t, mergeNumberedStatus(cache, 0, StatusUnknown), ErrChainReplaced)
	for number := range uint64(otherCount) {
		require.NoError(t, mergeNumberedStatus(cache, finalCount+number, StatusUnknown))
	}
}

func TestMatchOfTheFilterIsOnlyADoubt(t *testing.T) {
	cache := newOutcomeCache(1)
	cache.generationSize = 2
	for number := range uint64(10) {
		require.NoError(t, mergeNumberedStatus(cache, number, StatusFinal))
	}
	_, isDue := cache.getDueWitness()
	require.True(t, isDue)
	restoreChain(cache)
	require.ErrorIs(t, mergeNumberedStatus(cache, 0, StatusUnknown), ErrOutcomeUnknown)
	require.ErrorIs(t, mergeNumberedStatus(cache, 7, StatusUnknown), ErrChainReplaced)
}
