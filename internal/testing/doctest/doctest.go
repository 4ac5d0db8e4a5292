// Package doctest reads the code blocks of the manual, so that tests run them or compare them with code that runs.
package doctest

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// ReadCodeBlocks returns the code blocks of language in the section "## heading" of the Markdown file at path.
// It fails the test if there are none.
func ReadCodeBlocks(t testing.TB, path, heading, language string) (blocks []string) {
	t.Helper()
	document, err := os.ReadFile(path)
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(document), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, match[1])
	}
	require.NotEmpty(t, blocks, "%s has no %s block under the heading %q", path, language, heading)
	return blocks
}
