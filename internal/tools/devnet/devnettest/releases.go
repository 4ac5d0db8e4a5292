package devnettest

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

const versionSymbol = "github.com/zamora-pay/zanzibar/internal/node/shell.version"

// Patch replaces the only match of Pattern in Files with Text, in which ${1} is the first group.
type Patch struct {
	// Files is a glob pattern, relative to the module root.
	Files         string
	Pattern, Text string
}

// BuildPatchedExecutable returns the path of a build of this source with patches, which reports version as its release.
func BuildPatchedExecutable(t testing.TB, version string, patches ...Patch) string {
	root, err := findModuleRoot()
	require.NoError(t, err)
	directory := t.TempDir()
	// replacements maps the path of a source file to that of its patched copy.
	replacements := map[string]string{}
	for index, patch := range patches {
		path := findPatchedFile(t, root, patch)
		currentPath, isPatched := replacements[path]
		if !isPatched {
			currentPath = path
		}
		source, err := os.ReadFile(currentPath)
		require.NoError(t, err)
		replacements[path] = filepath.Join(directory, fmt.Sprint(index, ".go"))
		patched := regexp.MustCompile(patch.Pattern).ReplaceAll(source, []byte(patch.Text))
		require.NoError(t, os.WriteFile(replacements[path], patched, 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return buildRelease(t, root, version, "-overlay", overlayPath)
}

func findPatchedFile(t testing.TB, root string, patch Patch) string {
	paths, err := filepath.Glob(filepath.Join(root, patch.Files))
	require.NoError(t, err)
	var matchedPaths []string
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for range regexp.MustCompile(patch.Pattern).FindAll(source, -1) {
			matchedPaths = append(matchedPaths, path)
		}
	}
	require.Len(t, matchedPaths, 1, "matches of %s in %s", patch.Pattern, patch.Files)
	return matchedPaths[0]
}

// BuildCommit returns the path of a build of commit, which reports version as its release. It needs a full clone.
func BuildCommit(t testing.TB, version, commit string) string {
	root, err := findModuleRoot()
	require.NoError(t, err)
	archive := filepath.Join(t.TempDir(), "source.tar")
	output, err := exec.Command("git", "-C", root, "archive", "--output", archive, commit).CombinedOutput()
	if err != nil {
		SkipUnlessRequired(t, "git archive %s: %v: %s", commit, err, output)
	}
	// The build cache is keyed by the path of the source, so that is the same in every run. Go ignores the name.
	source := filepath.Join(root, "bin", "_commit-"+commit)
	require.NoError(t, os.MkdirAll(source, 0o755))
	defer func() { require.NoError(t, os.RemoveAll(source)) }()
	output, err = exec.Command("tar", "-xf", archive, "-C", source).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return buildRelease(t, source, version)
}

// buildRelease compiles at the lowest priority, because the clusters of other tests may be running.
func buildRelease(t testing.TB, sourceDirectory, version string, flags ...string) string {
	executable := filepath.Join(t.TempDir(), "zanzibar")
	command := exec.Command("nice", "-n", "19", "go", "build", "-buildvcs=false", "-o", executable,
		"-ldflags", "-X "+versionSymbol+"="+version)
	command.Args = append(append(command.Args, flags...), "./cmd/zanzibar")
	command.Dir = sourceDirectory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return executable
}
