package monitoring

import (
	"fmt"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

// LinkVersions says what a release speaks to other nodes. A release without rolling upgrades reports none.
type LinkVersions struct {
	MinMessages int `json:"minMessages"`
	MaxMessages int `json:"maxMessages"`
	// Archive is the path prefix of the archive protocol, which links do not negotiate.
	Archive string `json:"archive"`
}

// GetLinkVersions returns the versions of this program.
func GetLinkVersions() LinkVersions {
	return LinkVersions{
		MinMessages: wire.MinFormatVersion, MaxMessages: wire.FormatVersion, Archive: archiveapi.PathPrefix,
	}
}

// IsCompatibleWith reports whether nodes with v and with other work in one cluster.
func (v LinkVersions) IsCompatibleWith(other LinkVersions) bool {
	return v.MinMessages <= other.MaxMessages && other.MinMessages <= v.MaxMessages && v.Archive == other.Archive
}

func (v LinkVersions) String() string {
	if v == (LinkVersions{}) {
		return "a release from before rolling upgrades"
	}
	return fmt.Sprintf("message versions %d to %d and the archive protocol %s", v.MinMessages, v.MaxMessages, v.Archive)
}
