package node

import (
	"net/http"

	"github.com/zamora-pay/zanzibar/internal/storage/archive"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

// BackupPath is the path on a producer's admin port that answers a POST with a backup.
const BackupPath = "/backup"

// serveArchiveAdmin offers backups of store, and adds its health to the metrics.
func (p *process) serveArchiveAdmin(store *archive.Store, source archiveapi.SnapshotSource) {
	p.monitor.observer.SetArchive(store)
	registerScrubMetrics(p.registry, store)
	p.monitor.admin.HandleFunc("POST "+BackupPath, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/x-tar")
		if err := store.WriteBackup(request.Context(), writer, source); err != nil {
			p.logger.Error("backup failed", "error", err)
			// The status may already be sent. A broken connection tells the client that the stream is incomplete.
			panic(http.ErrAbortHandler)
		}
		p.logger.Info("backup sent")
	})
}
