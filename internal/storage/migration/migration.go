// Package migration converts the archive of an earlier release to the current formats, before anything else opens it.
// No other package reads an earlier format.
//
// Each step replaces one file atomically and skips what is converted already, so a migration that was killed continues
// at the next start.
package migration

import (
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
)

// MigrateArchive converts the archive in directory, which may be missing. Nothing else may use it meanwhile.
func MigrateArchive(directory string, logger *slog.Logger) error {
	for _, name := range []string{datadir.IndexName, datadir.PrunedIndexName} {
		if err := migrateIndexFiles(filepath.Join(directory, name), logger); err != nil {
			return fmt.Errorf("migrate %s: %w", name, err)
		}
	}
	return nil
}
