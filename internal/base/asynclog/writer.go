// Package asynclog keeps a slow or blocked log destination from stalling the goroutines that log.
package asynclog

import (
	"bytes"
	"io"
	"sync"
	"time"
)

// Writer queues whole lines in a bounded buffer, and drops those that do not fit.
type Writer struct {
	destination io.Writer
	byteLimit   int
	onDropped   func(lineCount int)
	wake        chan struct{}
	finished    chan struct{}
	mu          struct {
		sync.Mutex
		pending      []byte
		droppedCount int
		isClosed     bool
	}
}

// NewWriter starts the goroutine that writes to destination. After lines were dropped, that goroutine
// calls onDropped as soon as the buffer has room. onDropped may call Write.
func NewWriter(destination io.Writer, byteLimit int, onDropped func(lineCount int)) *Writer {
	w := &Writer{destination: destination, byteLimit: byteLimit, onDropped: onDropped, wake: make(chan struct{}, 1), finished: make(chan struct{})}
	go w.writePending()
	return w
}

// Write queues one line. It never waits for the destination and never fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mu.Lock()
	if len(w.mu.pending)+len(line) > w.byteLimit {
		w.mu.droppedCount += bytes.Count(line, []byte{'\n'})
	} else {
		w.mu.pending = append(w.mu.pending, line...)
	}
	w.mu.Unlock()
	w.notify()
	return len(line), nil
}

// Close waits until the queued lines are written, for at most timeout.
func (w *Writer) Close(timeout time.Duration) {
	w.mu.Lock()
	w.mu.isClosed = true
	w.mu.Unlock()
	w.notify()
	select {
	case <-w.finished:
	case <-time.After(timeout):
	}
}

func (w *Writer) notify() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

func (w *Writer) writePending() {
	defer close(w.finished)
	for {
		w.mu.Lock()
		lines, droppedCount, isClosed := w.mu.pending, w.mu.droppedCount, w.mu.isClosed
		w.mu.pending, w.mu.droppedCount = nil, 0
		w.mu.Unlock()
		if droppedCount > 0 {
			w.onDropped(droppedCount)
		}
		switch {
		case len(lines) > 0:
			_, _ = w.destination.Write(lines) // There is nowhere to report a failure of the log.
		case droppedCount > 0:
		case isClosed:
			return
		default:
			<-w.wake
		}
	}
}
