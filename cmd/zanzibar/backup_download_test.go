package main

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/storage/archive/backup"
)

const testIdleTimeout = 600 * time.Millisecond

// downloadFromHandler also checks that a failure leaves no file.
func downloadFromHandler(t *testing.T, handler http.HandlerFunc) (savedBackup, error) {
	server, directory := httptest.NewTLSServer(handler), t.TempDir()
	defer server.Close()
	download := backupDownload{
		client: server.Client(), adminEndpoint: server.Listener.Addr().String(), idleTimeout: testIdleTimeout,
	}
	saved, err := download.saveToFile(t.Context(), filepath.Join(directory, "chain.backup"))
	files, _ := os.ReadDir(directory)
	require.Equal(t, err == nil, len(files) == 1)
	return saved, err
}

func TestBackupFailsIfTheProducerFallsSilent(t *testing.T) {
	for _, hasStarted := range []bool{false, true} {
		_, err := downloadFromHandler(t, func(writer http.ResponseWriter, request *http.Request) {
			if hasStarted {
				_, err := backup.NewWriter(writer, common.Hash{}, 7)
				assert.NoError(t, err)
				assert.NoError(t, http.NewResponseController(writer).Flush())
			}
			<-request.Context().Done()
		})
		require.ErrorContains(t, err, "no progress for 600ms")
	}
}

func TestBackupWaitsWhileTheProducerReportsProgress(t *testing.T) {
	saved, err := downloadFromHandler(t, func(writer http.ResponseWriter, _ *http.Request) {
		for start := time.Now(); time.Since(start) < 2*testIdleTimeout; time.Sleep(testIdleTimeout / idleTickCount) {
			writer.WriteHeader(http.StatusProcessing)
		}
		stream, err := backup.NewWriter(writer, common.Hash{}, 7)
		assert.NoError(t, err)
		assert.NoError(t, stream.Finish())
	})
	require.NoError(t, err)
	require.EqualValues(t, 7, saved.height)
}

func TestBackupFailsIfTheStreamEndsEarly(t *testing.T) {
	_, err := downloadFromHandler(t, func(writer http.ResponseWriter, _ *http.Request) {
		_, err := backup.NewWriter(writer, common.Hash{}, 7)
		assert.NoError(t, err)
	})
	require.ErrorIs(t, err, backup.ErrInvalid)
}
