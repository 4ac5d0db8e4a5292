package client_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShedReadIsRepeatedOnlyAfterThePauseThatItAsksFor(t *testing.T) {
	attemptTimes := make(chan time.Time, 2)
	url := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		answer := `"result":7`
		if len(attemptTimes) == 0 {
			answer = `"error":{"code":-32005,"message":"overloaded","data":{"retryAfterMilliseconds":300}}`
		}
		attemptTimes <- time.Now()
		_, _ = io.WriteString(writer, `{"jsonrpc":"2.0","id":1,`+answer+`}`)
	})
	var result int
	require.NoError(t, newClient(t, url).Call(newContext(t), &result, "zanzibar_getTransactionStatus"))
	refusalTime := <-attemptTimes
	require.GreaterOrEqual(t, (<-attemptTimes).Sub(refusalTime), 300*time.Millisecond)
}
