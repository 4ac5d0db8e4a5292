package changefile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFileThatShowsAnotherValueIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "change.json")
	for contents, isValid := range map[string]bool{
		`[{"value":"0x01"}]`: true, `[{"value":"0x01","value":"0x02"}]`: false, `[{"value":"0x01","Value":"0x02"}]`: false, `[{"value":"0x01"}] []`: false,
	} {
		require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
		_, err := Read(path)
		assert.Equal(t, isValid, err == nil, "%s: %v", contents, err)
	}
}
