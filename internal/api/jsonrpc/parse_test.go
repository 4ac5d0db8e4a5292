package jsonrpc

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/api/access"
)

// measureDepth is the reference for exceedsDepth on valid JSON.
func measureDepth(text string) int {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	depth, maxDepth := 0, 0
	for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
		switch token {
		case json.Delim('['), json.Delim('{'):
			depth++
		case json.Delim(']'), json.Delim('}'):
			depth--
		}
		maxDepth = max(maxDepth, depth)
	}
	return maxDepth
}

// FuzzMessage compares the parser with encoding/json, and checks that every response is valid JSON of the measured length.
func FuzzMessage(f *testing.F) {
	for _, seed := range []string{
		buildRequest(`"\\"`, "echo", `{"a":["]\"["]}`), `[1,{"jsonrpc":"2.0","method":"echo"},[[[[[]]]]]]`,
		`{"jsonrpc":"2.0","id":-1e5,"method":"\ud800","params":null}`, `"`, `{"id":tru}`,
	} {
		f.Add(seed)
	}
	limits := DefaultLimits()
	limits.MaxNestingDepth = 5
	server := NewServer(Options{Limits: limits})
	server.HandleInline("echo", access.RulePublic, func(call *Call) ([]byte, error) {
		var value gjson.Result
		err := call.ParseParams(1, &value)
		return []byte(value.Raw), err
	})
	f.Fuzz(func(t *testing.T, message string) {
		if json.Valid([]byte(message)) {
			require.Equal(t, measureDepth(message) > limits.MaxNestingDepth, exceedsDepth(message, limits.MaxNestingDepth))
		}
		if !exceedsDepth(message, limits.MaxNestingDepth) {
			_, _, err := splitMessage(message, &limits, nil)
			require.Equal(t, json.Valid([]byte(message)), err == nil || err.Code != CodeParseError)
		}
		session := &session{server: server, rates: server.clients.getRates(netip.IPv6Loopback())}
		session.httpDone.Add(1)
		session.pacer.turns = server.readTurns
		exchange, err := session.receiveMessage(strings.NewReader(message), -1)
		require.NoError(t, err)
		session.prepareToBlock()
		session.httpDone.Wait()
		defer exchange.release()
		var response bytes.Buffer
		require.NoError(t, writeBuffered(&response, exchange.writeResponse))
		require.Equal(t, exchange.measureResponse(), response.Len())
		require.True(t, response.Len() == 0 || json.Valid(response.Bytes()), response.String())
	})
}

// FuzzCutValue compares the values of an array or an object with those that gjson finds.
func FuzzCutValue(f *testing.F) {
	for _, seed := range []string{`[]`, " [ 1 ,\t-2e3,\"a\\\"]\" , null,[[],{}]\r\n]", `{"\u0061" : {"b":"}"} ,"":true}`, `["\\",""]`} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		root := gjson.Parse(text)
		if !gjson.Valid(text) || root.Type != gjson.JSON {
			return
		}
		var expected, actual []gjson.Result
		root.ForEach(func(key, value gjson.Result) bool {
			if key.Index, value.Index = 0, 0; root.IsObject() {
				expected = append(expected, key)
			}
			expected = append(expected, value)
			return true
		})
		for value, rest := cutValue(trimSpace(text)[1:]); value != ""; value, rest = cutValue(rest) {
			actual = append(actual, parseValue(value))
		}
		require.Equal(t, expected, actual)
	})
}

func BenchmarkParsePaymentRequest(b *testing.B) {
	// The digits are random, because a parser's branches on them are what costs.
	messages := make([]string, 4096)
	for index := range messages {
		transaction := make([]byte, 115)
		_, _ = rand.Read(transaction)
		messages[index] = buildRequest("123456", "eth_sendRawTransactionSync", `"0x`+hex.EncodeToString(transaction)+`",5000`)
	}
	for count := 0; b.Loop(); count++ {
		var transaction, timeout gjson.Result
		call := Call{request: parseRequest(messages[count%len(messages)])}
		if err := call.ParseParams(1, &transaction, &timeout); err != nil {
			b.Fatal(err)
		}
	}
}
