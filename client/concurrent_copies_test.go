package client_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

// The first copy has signed its payments, and the second runs while those are on their way to the gateway.
func TestCopiesThatRunAtTheSameTimePayNobodyTwice(t *testing.T) {
	first := newPayroll(t, 1)
	first.finishAndRequirePaidOnce()
	contents, err := os.ReadFile(first.journalPath)
	require.NoError(t, err)
	first.addPayout()
	first.addPayout()
	second := *first
	second.journalPath, second.payouts = first.journalPath+".copy", slices.Delete(slices.Clone(first.payouts), 1, 2)
	require.NoError(t, os.WriteFile(second.journalPath, contents, 0o600))

	runSecond := sync.OnceValue(func() error {
		_, err := second.run(newContext(t))
		return err
	})
	handler := first.cluster.newHandler(t)
	first.url = startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if bytes.Contains(body, []byte("sendRawTransaction")) {
			assert.NoError(t, runSecond())
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		handler.ServeHTTP(writer, request)
	})
	if _, err := first.run(newContext(t)); err != nil {
		require.ErrorIs(t, err, client.ErrJournalOutdated)
	}
	knownbug.ExpectFailure(t, "client-30", func() error {
		if payout := first.payouts[2]; first.getReceivedAmount(payout) > payout.Value.Uint64() {
			return fmt.Errorf("payout %q of %s has received %d", payout.ID, payout.Value, first.getReceivedAmount(payout))
		}
		return nil
	})
}
