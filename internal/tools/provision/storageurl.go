package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// HasHistoryURL reports whether the bundle of any producer in directory names an object storage.
func HasHistoryURL(directory string) (bool, error) {
	names, err := ListBundles(directory, wire.RoleProducer)
	for _, name := range names {
		path := filepath.Join(directory, bundlesName, name, ConfigurationName)
		contents, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return false, err
		}
		var file config.File
		if err := config.DecodeTOML(contents, &file); err != nil {
			return false, fmt.Errorf("%s: %w", path, err)
		}
		if file.HistoryURL != "" {
			return true, nil
		}
	}
	return false, err
}
