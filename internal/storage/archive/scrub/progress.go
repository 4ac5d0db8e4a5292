package scrub

import (
	"encoding/json"
	"io"
	"os"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
)

const progressFormatVersion = 1

// progress is the content of the progress file.
type progress struct {
	FormatVersion uint64 `json:"formatVersion"`
	// CompletedAt is the end of the last whole pass, and EndedAt that of the last background pass. Both start at the creation of the file.
	CompletedAt time.Time `json:"completedAt"`
	EndedAt     time.Time `json:"endedAt"`
	// Position is the file that the background pass was reading, or zero between passes.
	Position position `json:"position"`
	// IsResumed is set while a pass that was resumed at Position has not moved on.
	IsResumed bool `json:"isResumed"`
	// IsPartial is set once the pass has failed to check a file.
	IsPartial bool `json:"isPartial"`
}

// position names a file by its check, and by the key that the check gives to its history.ScrubFilter.
type position struct {
	CheckIndex int    `json:"checkIndex"`
	Key        uint64 `json:"key"`
}

// readProgress reports false if the file at path is absent or unusable, which only makes the pass start over.
func readProgress(path string) (stored progress, isValid bool) {
	contents, err := os.ReadFile(path)
	return stored, err == nil && json.Unmarshal(contents, &stored) == nil && stored.FormatVersion == progressFormatVersion && stored.Position.CheckIndex >= 0
}

// writeProgress ignores a failure, such as a full disk: the scrub matters more than its position.
func writeProgress(path string, current progress) {
	_ = diskio.WriteFile(path, func(file io.Writer) error { return json.NewEncoder(file).Encode(current) })
}
