package devnet

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	timeLayout       = "15:04:05.000"
	progressInterval = time.Second
)

// console writes the supervisor's messages. It is safe for concurrent use.
type console struct {
	startedAt time.Time
	mu        struct {
		sync.Mutex
		output         io.Writer
		lastProgressAt time.Time
	}
}

func newConsole(output io.Writer) *console {
	c := &console{startedAt: time.Now()}
	c.mu.output = output
	return c
}

func (c *console) printf(format string, arguments ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	fmt.Fprintf(c.mu.output, format, arguments...)
}

func (c *console) printFundingProgress(done, total int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if total > 0 && (done == total || time.Since(c.mu.lastProgressAt) >= progressInterval) {
		c.mu.lastProgressAt = time.Now()
		_, _ = message.NewPrinter(language.English).Fprintf(c.mu.output, "Funding wallets: %d of %d (%d%%)\n", done, total, int64(done)*100/int64(total))
	}
}

func (c *console) printEndpoints(manifest *Manifest, directory, commandName string) {
	gateways, producers := manifest.ListNodes(wire.RoleGateway.String()), manifest.ListNodes(wire.RoleProducer.String())
	formatRange := func(nodes []Node) string {
		if len(nodes) == 1 {
			return nodes[0].RPCURL
		}
		return nodes[0].RPCURL + " to " + nodes[len(nodes)-1].RPCURL
	}
	directoryFlag := ""
	if filepath.Clean(directory) != DefaultDirectory {
		directoryFlag = " --dir " + quoteForShell(directory)
	}
	c.printf(`
Chain %d is ready after %.1f s.

  Gateways     %s (JSON-RPC over HTTP and WebSocket)
  Producers    %s
  Status page  %s
  All nodes    %s
  Logs         %s

In another terminal, try:

  %s send%s
  %[8]s devnet fault%[9]s kill leader

Press Ctrl-C to stop.
`, manifest.ChainID, time.Since(c.startedAt).Seconds(), formatRange(gateways), formatRange(producers), gateways[0].GetMonitoringURL("/"),
		filepath.Join(directory, ManifestName), filepath.Join(directory, logsName), quoteForShell(commandName), directoryFlag)
}

func quoteForShell(text string) string {
	if !strings.ContainsAny(text, " \t\n'\"\\$`&|;<>()*?[]{}#~!") {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
