package changefile

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/base/strictjson"
)

// GenerationFormatVersion is the version of the file that a broker keeps beside its changes.
const GenerationFormatVersion = 1

type generationFile struct {
	FormatVersion uint64 `json:"formatVersion"`
	Generation    uint64 `json:"generation"`
}

func getGenerationPath(changesPath string) string {
	return strings.TrimSuffix(changesPath, ".json") + "-generation.json"
}

// ReadGeneration returns the generation in which the changes in the file at changesPath were final.
func ReadGeneration(changesPath string) (uint64, error) {
	path := getGenerationPath(changesPath)
	contents, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	var file generationFile
	if err := strictjson.Unmarshal(contents, &file); err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	} else if file.FormatVersion != GenerationFormatVersion {
		return 0, fmt.Errorf("%s: formatVersion is %d, expected %d", path, file.FormatVersion, GenerationFormatVersion)
	}
	return file.Generation, nil
}

// WriteGeneration atomically and durably replaces what ReadGeneration returns.
func WriteGeneration(changesPath string, generation uint64) error {
	return diskio.WriteFile(getGenerationPath(changesPath), func(file io.Writer) error {
		return json.NewEncoder(file).Encode(generationFile{GenerationFormatVersion, generation})
	})
}
