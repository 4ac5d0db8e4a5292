package producernode

import (
	"context"
	"errors"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/node/gatewayloop"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/storage/archive"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

// A producer's admin port answers a POST to BackupPath with a backup. Until the stream starts, it reports its progress
// with status 102. Status 409 is a refusal that the query parameter BackupForceParameter overrides.
const (
	BackupPath           = "/backup"
	BackupForceParameter = "force"
	// BackupWarningHeader has one value for each thing that the backup lacks.
	BackupWarningHeader = "Backup-Warning"
)

const (
	backupProgressInterval = time.Second
	// backupBarrierTimeout outlasts a takeover. It grows with the interval.
	backupBarrierTimeout       = 5 * time.Second
	backupBarrierRetryInterval = 50 * time.Millisecond
)

// serveArchiveAdmin offers backups of store, and adds its health to the metrics.
func (s *sealer) serveArchiveAdmin(store *archive.Store, source archiveapi.SnapshotSource) {
	s.Monitor.Observer.SetArchive(store)
	registerScrubMetrics(s.Registry, store)
	s.Monitor.Admin.HandleFunc("POST "+BackupPath, func(writer http.ResponseWriter, request *http.Request) {
		progress, hasStarted := rate.Sometimes{Interval: backupProgressInterval}, false
		body := diskio.WriterFunc(func(data []byte) (int, error) {
			hasStarted = true
			return writer.Write(data)
		})
		writer.Header().Set("Content-Type", "application/x-tar")
		err := store.WriteBackup(request.Context(), body, source, archive.BackupOptions{
			CheckCurrent:   s.waitForQuorumBarrier,
			IsForced:       request.URL.Query().Has(BackupForceParameter),
			HandleProgress: func() { progress.Do(func() { writer.WriteHeader(http.StatusProcessing) }) },
			HandleWarning: func(warning error) {
				s.Logger.Warn("the backup is incomplete", "reason", warning)
				writer.Header().Add(BackupWarningHeader, warning.Error())
			},
		})
		if err == nil {
			s.Logger.Info("backup sent")
			return
		}
		s.Logger.Error("backup failed", "error", err)
		switch {
		case hasStarted:
			// A broken connection tells the client that the stream is incomplete.
			panic(http.ErrAbortHandler)
		case errors.Is(err, archive.ErrBackupRefused):
			http.Error(writer, err.Error(), http.StatusConflict)
		default:
			http.Error(writer, err.Error(), http.StatusInternalServerError)
		}
	})
}

// waitForQuorumBarrier returns nil once the node has applied every block that was final at the time of the call.
// It also waits for block 1, because no chain can restart from a backup without a block.
func (s *sealer) waitForQuorumBarrier(ctx context.Context) error {
	for deadline := time.Now().Add(max(backupBarrierTimeout, s.Genesis.Scale(backupBarrierTimeout))); ; {
		err := gatewayloop.ErrLoading
		if backend := s.Monitor.Backend.Load(); backend != nil {
			var view *chainview.View
			if view, err = backend.WaitForView(ctx, chainview.Consistency{Barrier: true}); err == nil && view.Final.Block == 0 {
				err = errors.New("no block is final yet")
			}
		}
		if err == nil || time.Now().After(deadline) || ctxtime.Sleep(ctx, backupBarrierRetryInterval) != nil {
			return err
		}
	}
}
