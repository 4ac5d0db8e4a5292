package bench

import (
	"bufio"
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// The observer is a child process that times blocks and void marks. A generator under overload runs its goroutines
// seconds late, and a promise must not be judged by that delay. The two processes exchange gob values:
//
//  1. The child writes one byte once it runs.
//  2. The parent writes the observerSettings to the child's standard input, so no token is on a command line.
//  3. The child writes each sighting, in order of time, with a queue that a stalled parent cannot fill.
//  4. The child exits at the end of its standard input, which the death of the parent also causes.

const (
	// observerVariable turns any program that links this package, a test too, into an observer.
	observerVariable = "ZANZIBAR_BENCH_OBSERVER"
	// observerExitTimeout is how long an observer may run after the end of its input.
	observerExitTimeout = 10 * time.Second
)

type observerSettings struct {
	Nodes []Node
	Token string
	// Origin is the start of the load on the system's monotonic clock.
	Origin time.Duration
	// FinalHeight is the newest final block before the load.
	FinalHeight uint64
}

// sighting is a block or a void mark that Node showed. Exactly one of the pointers is set.
type sighting struct {
	Node uint8
	Head *checker.Head
	Void *checker.Void
}

// observerProcess is the parent's handle of an observer.
type observerProcess struct {
	command     *exec.Cmd
	input       io.WriteCloser
	output      *bufio.Reader
	errorOutput bytes.Buffer
	// stop returns once all sightings are handled and the process has exited. Later calls return the same error.
	stop      func() error
	receivers sync.WaitGroup
	// receiveError says why the sightings ended, unless the observer ended them by itself after its input.
	receiveError error
}

// startObserver returns once the process runs. It observes nothing before the call of observe.
func startObserver() (*observerProcess, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	p := &observerProcess{command: exec.Command(executable)}
	p.stop = sync.OnceValue(p.waitForExit)
	p.command.Env = append(os.Environ(), observerVariable+"=1")
	p.command.Stderr = &p.errorOutput
	// Ctrl-C must reach only the parent, which still checks the run.
	p.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	p.input, err = p.command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := p.command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	p.output = bufio.NewReader(output)
	if err := p.command.Start(); err != nil {
		return nil, err
	}
	if _, err := p.output.ReadByte(); err != nil {
		return nil, errors.Join(err, p.stop())
	}
	return p, nil
}

// observe passes each sighting to handleSighting on one goroutine, and calls onEnd when no more can come.
func (p *observerProcess) observe(settings observerSettings, handleSighting func(sighting), onEnd func()) error {
	if err := gob.NewEncoder(p.input).Encode(settings); err != nil {
		return errors.Join(err, p.stop())
	}
	p.receivers.Go(func() {
		defer onEnd()
		for decoder := gob.NewDecoder(p.output); ; {
			var seen sighting
			err := decoder.Decode(&seen)
			if err != nil {
				if !errors.Is(err, io.EOF) {
					p.receiveError = err
				}
				return
			}
			handleSighting(seen)
		}
	})
	return nil
}

func (p *observerProcess) waitForExit() error {
	_ = p.input.Close()
	killTimer := time.AfterFunc(observerExitTimeout, func() { _ = p.command.Process.Kill() })
	defer killTimer.Stop()
	p.receivers.Wait()
	if err := errors.Join(p.command.Wait(), p.receiveError); err != nil {
		return fmt.Errorf("the process that times the blocks failed: %w\n%s", err, &p.errorOutput)
	}
	return nil
}

// startObserving feeds r.heads and r.voids from observer.
func (r *run) startObserving(observer *observerProcess, onEnd context.CancelFunc) error {
	_, finalHeight := r.heads.getHeights()
	settings := observerSettings{
		Nodes: r.cluster.Nodes, Token: r.token, Origin: r.getSystemOrigin(), FinalHeight: finalHeight,
	}
	return observer.observe(settings, func(seen sighting) {
		if seen.Head != nil {
			r.heads.recordHead(seen.Node, *seen.Head)
		} else {
			r.voids.recordVoid(*seen.Void)
		}
	}, onEnd)
}
