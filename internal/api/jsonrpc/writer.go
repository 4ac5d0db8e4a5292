package jsonrpc

import (
	"bufio"
	"cmp"
	"io"
	"time"

	"github.com/gobwas/ws"
)

const (
	// maxInlineWriteBytes bounds the queue that is written without waiting, and so the copy that a full socket keeps.
	maxInlineWriteBytes = 256 << 10
	// maxPingInterval is half of the shortest idle timeout that is common among load balancers.
	maxPingInterval = 15 * time.Second
)

// flushMode says which goroutine writes a queued frame.
type flushMode uint8

const (
	// flushByWriter starts the connection's writer goroutine, unless that is running.
	flushByWriter flushMode = iota
	// flushByCaller leaves the frame for the caller's next Flush.
	flushByCaller
)

// Flush writes the queued frames on the caller's goroutine, which saves the wake-up of a thread. It
// never waits for the client: the writer goroutine takes over what the socket does not accept.
func (c *Conn) Flush() {
	c.mu.Lock()
	if c.mu.isWriting || len(c.mu.queue) == 0 {
		c.mu.Unlock()
		return
	}
	c.mu.isWriting = true
	c.writeAndUnlock()
}

// HoldWrites takes the right to write until ReleaseWrites, unless another goroutine has it.
func (c *Conn) HoldWrites() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.mu.isWriting || c.mu.isClosed {
		return false
	}
	c.mu.isWriting = true
	return true
}

// ReleaseWrites is Flush after HoldWrites has returned true.
func (c *Conn) ReleaseWrites() {
	c.mu.Lock()
	if len(c.mu.queue) == 0 {
		c.mu.isWriting = false
		c.mu.Unlock()
		return
	}
	c.writeAndUnlock()
}

// writeAndUnlock has the right to write, and passes it to the writer goroutine for whatever may have to wait.
func (c *Conn) writeAndUnlock() {
	if c.tcp == nil || c.mu.isClosed || c.QueuedBytes() > maxInlineWriteBytes {
		c.mu.Unlock()
		go c.runWriter()
		return
	}
	c.takeQueueLocked()
	c.mu.Unlock()
	isWritten, err := c.tryWrite()
	if err != nil {
		c.Close(err.Error())
	}
	if !isWritten || c.finishWrite() {
		go c.runWriter()
	}
}

func (c *Conn) takeQueueLocked() {
	c.mu.pongCount = 0
	if len(c.writing) == 0 {
		c.writing, c.mu.queue = c.mu.queue, c.writing
	} else {
		c.writing, c.mu.queue = append(c.writing, c.mu.queue...), nil
	}
}

func (c *Conn) startWriterLocked() {
	if !c.mu.isWriting {
		c.mu.isWriting = true
		go c.runWriter()
	}
}

// runWriter has the right to write until the queue is empty, or it has passed the close frame. After a failed write
// it discards frames.
func (c *Conn) runWriter() {
	for hasMore := true; hasMore; {
		c.mu.Lock()
		c.takeQueueLocked()
		isClosed := c.mu.isClosed
		c.mu.Unlock()
		if !c.hasWriteFailed {
			if err := c.writeWithTimeout(); err != nil {
				c.hasWriteFailed = true
				c.Close(err.Error())
			}
		}
		hasMore = c.finishWrite()
		if isClosed {
			c.writerDone.Done()
			return
		}
	}
}

func (c *Conn) getPingInterval() time.Duration { return min(maxPingInterval, c.server.getTimeout()/2) }

// pingIfSilent keeps a proxy from closing a connection that carries nothing else.
func (c *Conn) pingIfSilent() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.mu.isClosed {
		return
	}
	delay := c.getPingInterval() - time.Since(c.mu.writtenAt)
	if delay <= 0 {
		delay = c.getPingInterval()
		if !c.mu.isWriting {
			c.enqueueLocked(newFrame(ws.OpPing, nil), flushByWriter)
		}
	}
	c.mu.pingTimer.Reset(delay)
}

func (c *Conn) writeFrames(destination io.Writer) error {
	return writeBuffered(destination, func(writer *bufio.Writer) {
		for index := range c.writing {
			c.writing[index].write(writer)
		}
	})
}

// tryWrite writes c.writing without waiting, unless the TLS layer is writing a record of its own.
func (c *Conn) tryWrite() (isWritten bool, err error) {
	c.hasBacklog = c.tcp.WriteWithoutWaiting(func() { isWritten, err = true, c.writeFrames(c.socket) })
	return isWritten, err
}

// writeWithTimeout writes the backlog and c.writing. It sets a deadline only if it may have to wait.
func (c *Conn) writeWithTimeout() error {
	if err := c.writeBacklog(); err != nil {
		return err
	}
	if c.tcp != nil && c.QueuedBytes() <= maxInlineWriteBytes {
		if isWritten, err := c.tryWrite(); isWritten {
			return cmp.Or(err, c.writeBacklog())
		}
	}
	defer c.setWriteDeadline(time.Time{})
	writer := c.newProgressWriter()
	defer writer.watchSendQueue()()
	return c.writeFrames(writer)
}

func (c *Conn) newProgressWriter() progressWriter {
	return progressWriter{c.socket, c.tcp, c.server.getTimeout(), c.setWriteDeadline}
}

func (c *Conn) writeBacklog() error {
	if !c.hasBacklog {
		return nil
	}
	c.hasBacklog = false
	writer := c.newProgressWriter()
	writer.extendDeadline()
	defer c.setWriteDeadline(time.Time{})
	defer writer.watchSendQueue()()
	_, err := c.tcp.Write(nil)
	return err
}

// finishWrite releases c.writing. It keeps the right to write, and returns true, if anything is left to write.
func (c *Conn) finishWrite() (hasMore bool) {
	byteCount := 0
	for index := range c.writing {
		byteCount += c.writing[index].getMemoryBytes()
		c.writing[index].release(c.session)
	}
	clear(c.writing)
	c.writing = c.writing[:0]
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queuedBytes.Add(-int64(byteCount))
	c.mu.progress.Notify()
	c.mu.writtenAt = time.Now()
	c.mu.isWriting = c.hasBacklog || len(c.mu.queue) > 0
	return c.mu.isWriting
}
