package examples

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/testing/doctest"
)

// test/paymenttypes runs these programs. The other guides' code is read from the page and run there and in test/export.
func TestGoCodeOfTheGuidesIsThatOfTheExamples(t *testing.T) {
	indentation := regexp.MustCompile(`(?m)^\t+`)
	for heading, path := range map[string]string{
		"A checkout":   "marketplace/main.go",
		"A hot wallet": "hotwallet/main.go",
	} {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, block := range doctest.ReadCodeBlocks(t, "../docs/guides.md", heading, "go") {
			assert.Contains(t, indentation.ReplaceAllString(string(source), ""),
				"\n"+indentation.ReplaceAllString(block, ""), "the guide %q differs from %s", heading, path)
		}
	}
}
