package jsonrpc

import (
	"io"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/network/socket"
)

const (
	writeChunkBytes = 256 << 10
	// progressCheckCount is the number of readings of the send queue within one timeout.
	progressCheckCount = 16
)

// progressWriter fails when a client stops reading, however long the whole write takes.
type progressWriter struct {
	destination io.Writer
	// tcp is the connection beneath destination, or nil.
	tcp         *socket.Conn
	timeout     time.Duration
	setDeadline func(time.Time)
}

// watchSendQueue extends the deadline whenever the send queue changes, until stop returns. A completed write is
// too coarse a sign of progress: the kernel wakes a writer only once a third of a buffer of megabytes is free.
func (w progressWriter) watchSendQueue() (stop func()) {
	if w.tcp == nil {
		return func() {}
	}
	stopping := make(chan struct{})
	go func() {
		checks := time.NewTicker(w.timeout / progressCheckCount)
		defer checks.Stop()
		for previousBytes := 0; ; {
			select {
			case <-stopping:
				return
			case <-checks.C:
			}
			if queueBytes := w.tcp.GetSendQueueBytes(); queueBytes != previousBytes {
				previousBytes = queueBytes
				w.extendDeadline()
			}
		}
	}()
	return func() { stopping <- struct{}{} }
}

func (w progressWriter) extendDeadline() { w.setDeadline(time.Now().Add(w.timeout)) }

func (w progressWriter) Write(data []byte) (int, error) {
	total := 0
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		w.extendDeadline()
		byteCount, err := w.destination.Write(chunk)
		if total += byteCount; err != nil {
			return total, err
		}
	}
	return total, nil
}
