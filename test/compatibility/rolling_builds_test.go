package compatibility

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// build is a program, and the release that it reports.
type build struct{ version, executable string }

// buildBase compiles the oldest commit from which a rolling upgrade works.
func buildBase(t testing.TB) build {
	contents, err := os.ReadFile("rolling-base")
	require.NoError(t, err)
	require.Regexp(t, `^[0-9a-f]{40}\n$`, string(contents), "rolling-base")
	const version = "base-release"
	return build{version, devnettest.BuildCommit(t, version, strings.TrimSpace(string(contents)))}
}

// buildNext compiles this source as the next release would differ from it: with the next message version, and a new
// field in the frequent messages, which is signed where the message is.
func buildNext(t testing.TB) build {
	const version = "next-release"
	const messageFiles, encoderFiles = "internal/protocol/wire/*.go", "internal/base/protostruct/*.go"
	patches := []devnettest.Patch{
		{Files: messageFiles, Pattern: `\bFormatVersion += \d+`, Text: "${0} + 1"},
		// No sender sets the new field, so the encoder must write its zero value.
		{Files: encoderFiles, Pattern: `case (!isEmpty\(value\)):`, Text: "case ${1} || f.number == 255:"},
	}
	for _, message := range []string{
		"Append", "Heartbeat", "PeerStatus", "Fetch", "FetchResult", "AppendAck", "LogRead", "LogView",
		"Probe", "ProducerReport", "BrokerReport", "Submit",
	} {
		patches = append(patches, devnettest.Patch{
			Files: messageFiles, Pattern: `\ntype ` + message + ` struct \{`,
			Text: "${0}\nAdded bool `proto:\"255\"`\n",
		})
	}
	return build{version, devnettest.BuildPatchedExecutable(t, version, patches...)}
}
