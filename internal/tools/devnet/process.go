package devnet

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// stopTimeout is the time between SIGTERM and SIGKILL.
	stopTimeout = 15 * time.Second
	// logTailBytes bounds what ReadLogTail reads.
	logTailBytes      = 64 << 10
	errorLogLineCount = 10
)

// child is one run of a node.
type child struct {
	process *os.Process
	// exited is closed when the process has been reaped, after which exitStatus is set.
	exited     chan struct{}
	exitStatus string
	isPaused   atomic.Bool
	// isExitExpected is set once the supervisor has sent a signal that ends the process.
	isExitExpected atomic.Bool
	// cancelThrottle is nil unless the process has been throttled. The node's actionMu guards it.
	cancelThrottle func()
}

func (c *child) hasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

// signal ignores a process that has already exited, which is the only failure for one's own child.
func (c *child) signal(signal syscall.Signal) { _ = c.process.Signal(signal) }

// nodeProcess controls the successive runs of one node. Its actions do nothing if they are already in force.
type nodeProcess struct {
	id wire.NodeID
	// description has no PID and State.
	description Node
	// executable is guarded by actionMu.
	executable string
	// threadCount is the node's GOMAXPROCS, unless the environment sets one.
	threadCount int
	// onUnexpectedExit is called when the process ends without the supervisor's doing.
	onUnexpectedExit func(process *nodeProcess, exitStatus string)

	// actionMu serializes start, pause, resume, throttle and wipe. Signals that end the process do not wait for it.
	actionMu sync.Mutex
	current  atomic.Pointer[child]
}

func (p *nodeProcess) describe() Node {
	node := p.description
	node.State = StateStopped
	if current := p.current.Load(); current != nil {
		node.PID = current.process.Pid
		switch {
		case current.hasExited():
		case current.isPaused.Load():
			node.State = StatePaused
		default:
			node.State = StateRunning
		}
	}
	return node
}

func (p *nodeProcess) start() error { return p.startProgram("") }

// startProgram starts the node with executable, which later starts use too, or with its last program if that is empty.
func (p *nodeProcess) startProgram(executable string) error {
	p.actionMu.Lock()
	defer p.actionMu.Unlock()
	executable = cmp.Or(executable, p.executable)
	if current := p.current.Load(); current != nil && !current.hasExited() {
		if executable != p.executable {
			return fmt.Errorf("%s still runs %s; stop it first", p.id, p.executable)
		}
		return nil
	}
	logFile, err := os.OpenFile(p.description.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(executable, p.description.Role, "--config", p.description.ConfigFile)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, NewProcessAttributes()
	command.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(p.threadCount)}, os.Environ()...)
	started := make(chan error)
	go func() {
		// The parent-death signal follows the thread that forked, so that thread must outlive the child.
		runtime.LockOSThread()
		// The thread stays locked, so it ends with the goroutine and nothing else inherits its priority.
		lowerThreadPriority(p.id.Role)
		if err := command.Start(); err != nil {
			started <- fmt.Errorf("start %s: %w", p.id, err)
			return
		}
		run := &child{process: command.Process, exited: make(chan struct{})}
		p.current.Store(run)
		close(started)
		_ = command.Wait() // ProcessState holds the outcome.
		run.exitStatus = command.ProcessState.String()
		close(run.exited)
		if !run.isExitExpected.Load() {
			p.onUnexpectedExit(p, run.exitStatus)
		}
	}()
	if err := <-started; err != nil {
		return err
	}
	p.executable = executable
	return nil
}

// terminate sends SIGTERM or SIGKILL and waits for the exit.
func (p *nodeProcess) terminate(signal syscall.Signal) {
	current := p.current.Load()
	if current == nil {
		return
	}
	current.isExitExpected.Store(true)
	current.signal(signal)
	current.signal(syscall.SIGCONT)
	select {
	case <-current.exited:
	case <-time.After(stopTimeout):
		current.signal(syscall.SIGKILL)
		<-current.exited
	}
}

func (p *nodeProcess) stop() error {
	p.terminate(syscall.SIGTERM)
	return nil
}

func (p *nodeProcess) kill() error {
	p.terminate(syscall.SIGKILL)
	return nil
}

func (p *nodeProcess) setPaused(isPaused bool) error {
	p.actionMu.Lock()
	defer p.actionMu.Unlock()
	current := p.current.Load()
	if current == nil || current.hasExited() {
		return nil
	}
	current.endThrottle()
	if isPaused {
		current.signal(syscall.SIGSTOP)
		waitUntilPaused(current.process.Pid)
	} else {
		current.signal(syscall.SIGCONT)
	}
	current.isPaused.Store(isPaused)
	return nil
}

func (p *nodeProcess) pause() error  { return p.setPaused(true) }
func (p *nodeProcess) resume() error { return p.setPaused(false) }

func (p *nodeProcess) wipe() error {
	p.actionMu.Lock()
	defer p.actionMu.Unlock()
	p.terminate(syscall.SIGKILL)
	if err := os.RemoveAll(p.description.DataDirectory); err != nil {
		return err
	}
	return os.Mkdir(p.description.DataDirectory, 0o700)
}

// checkRunning returns an error with the end of the node's log if its process has exited.
func (p *nodeProcess) checkRunning() error {
	current := p.current.Load()
	if !current.hasExited() {
		return nil
	}
	return fmt.Errorf("%s ended with %s; the end of %s:\n%s",
		p.id, current.exitStatus, p.description.LogFile, ReadLogTail(p.description.LogFile, errorLogLineCount))
}

// forEachProcess runs action on all processes at the same instant, and waits for all.
func forEachProcess(processes []*nodeProcess, action func(*nodeProcess) error) error {
	failures := make([]error, len(processes))
	var group sync.WaitGroup
	for index, process := range processes {
		group.Go(func() { failures[index] = action(process) })
	}
	group.Wait()
	return errors.Join(failures...)
}

// ReadLogTail returns up to lineCount lines from the end of a log file, or the reason why it cannot.
func ReadLogTail(path string, lineCount int) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-logTailBytes, io.SeekEnd) // This fails, and stays at the start, in a shorter file.
	contents, err := io.ReadAll(file)
	if err != nil {
		return err.Error()
	}
	lines := bytes.Split(bytes.TrimSpace(contents), []byte("\n"))
	return string(bytes.Join(lines[max(0, len(lines)-lineCount):], []byte("\n")))
}
