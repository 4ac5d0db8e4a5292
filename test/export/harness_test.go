// Package export tests "zanzibar export" with a private devnet, a real PostgreSQL and HTTP receivers.
package export

import (
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
)

const (
	// stepTimeout ends a step that hangs. It is far above the time that any step takes.
	stepTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
)

var secret = "whsec_" + base64.StdEncoding.EncodeToString([]byte("a secret of at least 24 bytes"))

func newContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	t.Cleanup(cancel)
	return ctx
}

// waitUntil polls on the test's goroutine, so isMet may fail the test.
func waitUntil(t testing.TB, description string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(stepTimeout); !isMet(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout until %s", description)
	}
}

// process is a running exporter.
type process struct {
	t       *testing.T
	command *exec.Cmd
	logPath string
}

func (c *cluster) startExporter(arguments ...string) *process {
	return c.startProcess(exec.Command(c.Executable, append([]string{"export"}, arguments...)...))
}

func (c *cluster) startProcess(command *exec.Cmd) *process {
	p := &process{t: c.t, command: command, logPath: filepath.Join(c.t.TempDir(), "log")}
	logFile, err := os.Create(p.logPath)
	require.NoError(c.t, err)
	defer logFile.Close()
	p.command.Stderr = logFile
	p.command.SysProcAttr = devnet.NewProcessAttributes()
	require.NoError(c.t, p.command.Start())
	c.t.Cleanup(func() {
		p.kill()
		assert.NotRegexp(c.t, "panic:|DATA RACE", p.readLog())
		if c.t.Failed() {
			c.t.Logf("%v:\n%s", command.Args, p.readLog())
		}
	})
	return p
}

func (p *process) readLog() string {
	log, err := os.ReadFile(p.logPath)
	require.NoError(p.t, err)
	return string(log)
}

func (p *process) waitForLog(text string) {
	p.t.Helper()
	waitUntil(p.t, "the log has "+text, func() bool { return strings.Contains(p.readLog(), text) })
}

// kill also accepts a process that has ended.
func (p *process) kill() {
	_ = p.command.Process.Kill()
	_ = p.command.Wait()
}

func (p *process) waitForExitCode() int {
	timer := time.AfterFunc(stepTimeout, func() { _ = p.command.Process.Kill() })
	defer timer.Stop()
	_ = p.command.Wait() // ProcessState has the result.
	return p.command.ProcessState.ExitCode()
}

// receiver verifies each message, and refuses every refusalPeriod-th request.
type receiver struct {
	url          string
	mutex        sync.Mutex
	requestCount int
	// messages has the acknowledged bodies by ID.
	messages map[string]gjson.Result
}

const refusalPeriod = 50

func startReceiver(t *testing.T) *receiver {
	verifier, err := standardwebhooks.NewWebhook(secret)
	require.NoError(t, err)
	r := &receiver{messages: map[string]gjson.Result{}}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return // The exporter was killed.
		}
		assert.NoError(t, verifier.Verify(body, request.Header))
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.requestCount++
		if r.requestCount%refusalPeriod == 0 {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		r.messages[request.Header.Get(standardwebhooks.HeaderWebhookID)] = gjson.ParseBytes(body)
	}))
	t.Cleanup(server.Close)
	r.url = server.URL
	return r
}

// listMessages returns the data of the messages of one type.
func (r *receiver) listMessages(messageType string) (data []gjson.Result) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for body := range maps.Values(r.messages) {
		if body.Get("type").Str == messageType {
			data = append(data, body.Get("data"))
		}
	}
	return data
}

// startSilentServer returns the URL of a server that answers no request.
func startSilentServer(t *testing.T) string {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // The context ends with the connection only after the body.
		<-request.Context().Done()
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func formatEndpoint(name, url, selection string) string {
	return fmt.Sprintf("[[endpoint]]\nname = %q\nurl = %q\nsecret_file = 'secret'\nfrom_block = 1\n%s\n",
		name, url, selection)
}
