package backup

import (
	"fmt"
	"io"
	"path"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/storage/datadir"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// ExtractNewest checks a whole backup, and writes into directory the part of its archive that gives the newest state:
// the snapshot, and the block files that go beyond it. It returns the blocks of the other block files.
func ExtractNewest(reader io.Reader, genesisHash common.Hash, directory string) (omitted history.Coverage, _ error) {
	var snapshotHeight uint64
	_, err := readFiles(reader, genesisHash, func(name string, contents io.Reader) error {
		var first, last uint64
		// A snapshot's name has one number, and it precedes the block files.
		_, _ = fmt.Sscanf(path.Base(name), "%d-%d", &first, &last)
		switch subdirectory := path.Dir(name); {
		case subdirectory == datadir.SnapshotsName:
			snapshotHeight = first
		case subdirectory != datadir.BlocksName || last != 0 && last <= snapshotHeight:
			if subdirectory == datadir.BlocksName {
				omitted = omitted.Merge(history.Coverage{{First: first, Last: last}})
			}
			_, err := io.Copy(io.Discard, contents)
			return err
		}
		return extractFile(name, contents, directory)
	})
	return omitted, err
}
