package devnettest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
)

// executableVariable names an environment variable with the path of a program to test instead of a fresh build.
const executableVariable = "ZANZIBAR_TEST_EXECUTABLE"

// BuildExecutable returns the path of the zanzibar program, which it builds once per test process,
// with the race detector if the test has it.
func BuildExecutable(t testing.TB) string {
	t.Helper()
	return selectExecutable(t, false)
}

func selectExecutable(t testing.TB, hasRaceDetector bool) string {
	t.Helper()
	buildOnce := buildPlainOnce
	if info, ok := debug.ReadBuildInfo(); hasRaceDetector || ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		buildOnce = buildRaceOnce
	}
	if path := os.Getenv(executableVariable); path != "" && !hasRaceDetector {
		return path
	}
	path, err := buildOnce()
	require.NoError(t, err)
	return path
}

var (
	buildPlainOnce = sync.OnceValues(func() (string, error) { return buildProgram("test", "-race=false") })
	buildRaceOnce  = sync.OnceValues(func() (string, error) { return buildProgram("test-race", "-race") })
)

// buildProgram writes the program to bin/outputDirectory in the module root.
func buildProgram(outputDirectory, raceFlag string) (string, error) {
	root, err := findModuleRoot()
	if err != nil {
		return "", err
	}
	// The path is fixed, so no test has to delete it and an unchanged program is not linked again.
	path := filepath.Join(root, "bin", outputDirectory, "zanzibar")
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	lock := flock.New(path + ".lock")
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()
	command := exec.Command("go", "build", raceFlag, "-buildvcs=false", "-o", path, "./cmd/zanzibar")
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return path, nil
}

func findModuleRoot() (string, error) {
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the module root: %w", err)
	}
	return filepath.Dir(strings.TrimSpace(string(module))), nil
}
