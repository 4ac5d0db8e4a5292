package devnettest

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	logTailLineCount = 25
	// producerLogTailLineCount reaches back to the elections of a whole scenario.
	producerLogTailLineCount = 400
	// maxWarningCount is the number of lines that .ci/summary.awk repeats.
	maxWarningCount     = 13
	maxCrashReportBytes = 6000
)

// CheckLogs fails t if a log at paths reports a panic or a data race. If t has failed, it prints the end of each log,
// and then the last warnings and errors of all logs.
func CheckLogs(t testing.TB, paths []string) {
	logs := make([]string, len(paths))
	for index, path := range paths {
		contents, err := os.ReadFile(path)
		if err != nil {
			t.Error(err)
		}
		logs[index] = string(contents)
		for _, marker := range []string{"WARNING: DATA RACE", "\npanic:", "\nfatal error:"} {
			if _, report, isFound := strings.Cut("\n"+logs[index], marker); isFound {
				t.Errorf("%s: %s%s", filepath.Base(path), marker, report[:min(len(report), maxCrashReportBytes)])
			}
		}
	}
	if !t.Failed() {
		return
	}
	for index, path := range paths {
		name := filepath.Base(path)
		t.Logf("end of %s, without changes of links:\n%s", name, selectStateChanges(name, logs[index]))
	}
	t.Logf("warnings and errors of all logs:\n%s", selectWarnings(logs))
}

// selectStateChanges returns the last lines of log, without those on links, of which each start and stop has dozens.
func selectStateChanges(fileName, log string) string {
	lines := slices.DeleteFunc(slices.Collect(strings.Lines(log)), func(line string) bool {
		return strings.Contains(line, `level=INFO msg="link `)
	})
	lineCount := logTailLineCount
	if strings.HasPrefix(fileName, "producer-") {
		lineCount = producerLogTailLineCount
	}
	return strings.Join(lines[max(0, len(lines)-lineCount):], "")
}

// selectWarnings returns the last maxWarningCount warnings and errors of logs, in the order of their times.
func selectWarnings(logs []string) string {
	var lines []string
	for _, log := range logs {
		for line := range strings.Lines(log) {
			if strings.Contains(line, " level=WARN ") || strings.Contains(line, " level=ERROR ") {
				lines = append(lines, line)
			}
		}
	}
	// A line starts with its time.
	slices.Sort(lines)
	return strings.Join(lines[max(0, len(lines)-maxWarningCount):], "")
}
