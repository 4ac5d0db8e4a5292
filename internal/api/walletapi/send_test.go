package walletapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// send makes a call that the backend answers with record and backendError.
func (n *testNode) send(client *rpc.Client, record chainview.PaymentRecord, backendError error, method string, params ...any) (*chainview.Submission, gjson.Result, error) {
	var result json.RawMessage
	done := make(chan error)
	go func() { done <- client.Call(&result, method, params...) }()
	submission := <-n.submissions
	submission.Done(record, backendError)
	err := <-done
	return submission, gjson.ParseBytes(result), err
}

func TestSendResults(t *testing.T) {
	node := startTestNode(t)
	payment := node.addPayment()
	raw := hexutil.Bytes(payment.Raw)
	node.branch.SealUntil(17)
	node.publish()
	record := chainview.PaymentRecord{Status: chainview.StatusPreconfirmed, Payment: payment, Slot: chain.Slot{Block: 17, Index: 3}}

	submission, hash, err := node.send(node.defaultClient, record, nil, methodSend, raw)
	require.NoError(t, err)
	require.Equal(t, chainview.GoalAccepted, submission.Goal)
	require.Equal(t, payment.Hash.Hex(), hash.Str)

	submission, receipt, err := node.send(node.defaultClient, record, nil, methodSendSync, raw)
	require.NoError(t, err)
	require.Equal(t, chainview.GoalConfirmed, submission.Goal)
	require.Equal(t, `["preconfirmed","0x11","0x3","`+common.Hash{}.Hex()+`"]`, receipt.Get("[confirmation,blockNumber,transactionIndex,blockHash]").Raw)

	submission, _, err = node.send(node.dial("/provisional"), record, nil, methodSendSync, raw)
	require.NoError(t, err)
	require.Equal(t, chainview.GoalSealed, submission.Goal)
}

func TestResponseIndexSeparatesMessagesThatArriveTogether(t *testing.T) {
	node := startTestNode(t)
	call := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":["%#x"]}`, methodSend, node.addPayment().Raw)
	var frames bytes.Buffer
	for _, message := range []string{"[" + call + "," + call + "]", call, call} {
		require.NoError(t, wsutil.WriteClientText(&frames, []byte(message)))
	}
	connection, _, _, err := ws.Dial(t.Context(), "ws://"+node.address)
	require.NoError(t, err)
	defer connection.Close()
	_, err = frames.WriteTo(connection)
	require.NoError(t, err)

	var indexes []int
	for range 4 {
		submission := <-node.submissions
		submission.Done(chainview.PaymentRecord{}, nil)
		indexes = append(indexes, submission.ResponseIndex)
	}
	require.Equal(t, []int{0, 0, 1, 2}, indexes)
}

func TestSendErrors(t *testing.T) {
	node := startTestNode(t)
	payment := node.addPayment()
	nonceGap := &chainview.InvalidPaymentError{Message: "nonce too high", IsNonceGap: true, ExpectedNonce: 26}
	for _, testCase := range []struct {
		method       string
		backendError error
		code         int
		data         any
	}{
		{methodSendSync, nonceGap, codeNonceGap, "0x1a"},
		{methodSend, nonceGap, jsonrpc.CodeInvalidInput, nil},
		{methodSendSync, &chainview.InvalidPaymentError{Message: "nonce too low"}, jsonrpc.CodeInvalidInput, nil},
		{methodSendSync, fmt.Errorf("%w: 5s", chainview.ErrNotConfirmed), jsonrpc.CodeNotConfirmed, payment.Hash.Hex()},
		{methodSend, fmt.Errorf("%w: overload", chainview.ErrUnavailable), jsonrpc.CodeUnavailable, nil},
		{methodSend, chainview.ErrOverloaded, jsonrpc.CodeUnavailable, map[string]any{"retryAfterMilliseconds": 100.0}},
		{methodSend, chainview.ErrOutcomeUnknown, jsonrpc.CodeOutcomeUnknown, payment.Hash.Hex()},
		{methodSend, errors.New("unexpected"), jsonrpc.CodeOutcomeUnknown, payment.Hash.Hex()},
	} {
		_, _, err := node.send(node.defaultClient, chainview.PaymentRecord{}, testCase.backendError, testCase.method, hexutil.Bytes(payment.Raw))
		requireError(t, err, testCase.code, testCase.backendError.Error())
		dataError, _ := errors.AsType[rpc.DataError](err)
		require.Equal(t, testCase.data, dataError.ErrorData())
	}
}

func TestMalformedPaymentsNeverReachTheBackend(t *testing.T) {
	node := startTestNode(t)
	node.requireCallError(jsonrpc.CodeInvalidParams, "missing value", methodSend)
	for _, value := range []any{"0x1", "00", "0xzz", 5} {
		node.requireCallError(jsonrpc.CodeInvalidParams, "hex string", methodSend, value)
	}
	node.requireCallError(jsonrpc.CodeInvalidInput, "too short", methodSend, "0x")
	node.requireCallError(jsonrpc.CodeInvalidInput, "oversized data", methodSendSync, make(hexutil.Bytes, chain.MaxPaymentBytes+1))
	require.Empty(t, node.submissions)
}

func TestSyncTimeout(t *testing.T) {
	for value, expected := range map[string]time.Duration{
		``: defaultSyncTimeout, `null`: defaultSyncTimeout, `0`: defaultSyncTimeout, `-1`: defaultSyncTimeout, `"soon"`: defaultSyncTimeout,
		`250`: 250 * time.Millisecond, `"0xfa"`: 250 * time.Millisecond, `30001`: maxSyncTimeout, `"0xffffffffffffffff"`: maxSyncTimeout,
	} {
		require.Equal(t, expected, parseSyncTimeout(gjson.Parse(value)), value)
	}
}
