package rotation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// TestScripts runs the files in testdata. Each command applies to the producers in its arguments, a string of digits:
//
//	new members=N       begin a chain
//	partition A B ...   let messages pass only within each argument
//	stop, start, wipe   end the process; start one on its disk; start one on an empty disk
//	hang-disk           finish no more writes
//	advance-clock       put the wall clock one hour ahead
//
// With the argument run=DURATION the cluster then runs, and the output shows each running producer.
// `go test -rewrite` updates the expected output.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var c *testCluster
		datadriven.RunTest(t, path, func(t *testing.T, command *datadriven.TestData) string {
			if command.Cmd == "new" {
				var memberCount int
				command.ScanArgs(t, "members", &memberCount)
				c = newTestCluster(memberCount, 1)
			}
			for _, argument := range command.CmdArgs {
				if len(argument.Vals) == 0 {
					applyCommand(t, c, command.Cmd, argument.Key)
				}
			}
			var duration time.Duration
			if !command.MaybeScanArgs(t, "run", &duration) {
				return ""
			}
			c.run(duration)
			return c.describe()
		})
	})
}

func applyCommand(t *testing.T, c *testCluster, name, digits string) {
	var selected membership.Set
	for _, digit := range []byte(digits) {
		selected = selected.With(digit - '0')
	}
	for index := range selected.All() {
		switch p := c.producers[index]; name {
		case "partition":
			p.reachable = selected
		case "stop":
			p.Machine = nil
		case "start":
			p.start()
		case "wipe":
			p.wipe()
		case "hang-disk":
			p.isDiskHung = true
		case "advance-clock":
			p.clockOffset = 3600
		default:
			require.Failf(t, "unknown command", "%q", name)
		}
	}
}

func (c *testCluster) describe() string {
	var output strings.Builder
	for _, p := range c.producers {
		if p.Machine == nil {
			continue
		}
		final := p.entries.Final()
		fmt.Fprintf(&output, "%d: %s promised=%d sealed=%d final=%d",
			p.index, p.Role(), p.State().Promised, p.GetSealedHeight(), final.Block)
		if !p.IsVoter() {
			output.WriteString(" recovering")
		}
		if p.head.LastSeal().Seal().Header.Time > startUnixTime+3600 {
			output.WriteString(" dated-ahead")
		}
		output.WriteString("\n")
	}
	return output.String()
}
