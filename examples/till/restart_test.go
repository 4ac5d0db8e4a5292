package main

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/client"
)

// startConnectingTill returns once a till with no cursor waits for a silent gateway. stop returns its output.
func startConnectingTill(t *testing.T) (stop func() string) {
	ctx, cancel := context.WithCancel(t.Context())
	requested, done := make(chan struct{}, 1), make(chan error, 1)
	gateway := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		select {
		case requested <- struct{}{}:
		default:
		}
		<-ctx.Done()
	}))
	t.Cleanup(gateway.Close)
	directory, output := t.TempDir(), new(strings.Builder)
	*gatewayURLs, *address = gateway.URL, "0x1000000000000000000000000000000000000002"
	*genesisPath, *cursorPath = filepath.Join(directory, "genesis.json"), filepath.Join(directory, "cursor")
	require.NoError(t, os.WriteFile(*genesisPath, []byte(readVectors(t).Get("genesis").Raw), 0o600))
	go func() { done <- runTill(ctx, output) }()
	select {
	case <-requested:
	case err := <-done:
		require.FailNow(t, "the till ended", "%v", err)
	}
	return func() string {
		cancel()
		require.ErrorIs(t, <-done, context.Canceled)
		return output.String()
	}
}

func TestTillInvitesNoPaymentBeforeItHasACursor(t *testing.T) {
	require.NotContains(t, startConnectingTill(t)(), "waiting for payments")
}

func TestSecondTillWithTheSameSalesIsRefused(t *testing.T) {
	defer startConnectingTill(t)()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.ErrorContains(t, runTill(ctx, io.Discard), "another till")
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestSaleIsNotLostWithItsOutput(t *testing.T) {
	vectors := readVectors(t)
	vector := vectors.Get("valid.#(proof.type)")
	for failure, expected := range map[string][]string{
		"error": {"release the goods", "is booked"},
		"kill":  {"check whether it was released", "check whether it was booked"},
	} {
		shop, output := newTill(t, vectors, vector), new(strings.Builder)
		event := client.Event{Payment: &client.Payment{Hash: common.HexToHash(vector.Get("payment.hash").Str), To: shop.merchant, Status: client.StatusFinal}}
		// The first attempt at each of the two lines fails.
		writeCount := 0
		shop.output = writerFunc(func(line []byte) (int, error) {
			if writeCount++; writeCount%2 == 0 {
				return output.Write(line)
			} else if failure == "kill" {
				runtime.Goexit()
			}
			return 0, errors.New("no space left on device")
		})
		for attempt := range 4 {
			results := make(chan bool, 1)
			go func() {
				defer close(results)
				isComplete, err := shop.handleEvent(t.Context(), event)
				results <- isComplete && err == nil
			}()
			require.Equal(t, attempt >= 2, <-results, "%s, attempt %d", failure, attempt)
		}
		require.Regexp(t, "^.*"+expected[0]+".*\n.*"+expected[1]+".*\n$", output.String())
	}
}

func TestVoidIsNotLostWithItsOutput(t *testing.T) {
	shop := &till{output: writerFunc(func([]byte) (int, error) { return 0, io.ErrShortWrite })}
	for _, event := range []client.Event{{Void: new(client.Position)}, {Payment: &client.Payment{Status: client.StatusVoid}}} {
		isComplete, err := shop.handleEvent(t.Context(), event)
		require.ErrorIs(t, err, io.ErrShortWrite)
		require.False(t, isComplete)
	}
}
