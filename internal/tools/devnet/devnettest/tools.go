package devnettest

import (
	"os"
	"os/exec"
	"testing"
)

// requireToolsVariable names an environment variable that turns the skip for a missing tool into a failure.
const requireToolsVariable = "ZANZIBAR_TEST_REQUIRE_TOOLS"

// FindTool returns the path of the first of names that is on PATH. If there is none, it ends the test.
func FindTool(t testing.TB, names ...string) string {
	t.Helper()
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	SkipUnlessRequired(t, "none of %v is on PATH", names)
	return ""
}

// SkipUnlessRequired ends a test for which the machine lacks something. It fails the test if requireToolsVariable is set.
func SkipUnlessRequired(t testing.TB, format string, arguments ...any) {
	t.Helper()
	if os.Getenv(requireToolsVariable) != "" {
		t.Fatalf(format+", and "+requireToolsVariable+" is set", arguments...)
	}
	t.Skipf(format, arguments...)
}
