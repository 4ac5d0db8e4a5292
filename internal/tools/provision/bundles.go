package provision

import (
	"os"
	"path/filepath"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// ListBundles returns the names of the nodes of role that have a bundle in the directory of a deployment or a devnet.
func ListBundles(directory string, role wire.Role) ([]string, error) {
	entries, err := os.ReadDir(filepath.Join(directory, bundlesName))
	var names []string
	for _, entry := range entries {
		if node, err := wire.ParseNodeID(entry.Name()); err == nil && node.Role == role {
			names = append(names, entry.Name())
		}
	}
	return names, err
}
