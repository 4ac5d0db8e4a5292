package webhook

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/base/strictjson"
)

const (
	// deferredNameFormat sorts the files in chain order.
	deferredNameFormat = "%020d-%010d.json"
	// flushesPerSweep is the number of retries of the oldest waiting message for each retry of all.
	flushesPerSweep = 30
)

// deferredQueue stores the messages that an endpoint keeps refusing, one file each, so that later ones can pass.
//
// A refusal does not tell a message that the receiver can never take from an outage. So a deferred message is first
// waiting: the oldest such one is retried before each later message, and all are delivered in order if the outage has
// ended. It counts as passed only if it fails right after the endpoint has taken another. All are retried without limit.
type deferredQueue struct {
	directory string
	sender    *sender
	// retryMutex is held during each retry of a deferred message, and during a change of chain.
	retryMutex sync.Mutex
	mu         struct {
		sync.Mutex
		// names has the files in ascending order. Those up to lastPassedName are passed.
		names          []string
		lastPassedName string
		lastAddTime    time.Time
	}
}

func openDeferredQueue(directory string, sender *sender) (*deferredQueue, error) {
	names, err := diskio.PrepareDirectory(directory)
	q := &deferredQueue{directory: directory, sender: sender}
	q.mu.names = slices.DeleteFunc(names, func(name string) bool { return filepath.Ext(name) != ".json" })
	return q, err
}

func formatDeferredName(blockNumber, index uint64) string {
	return fmt.Sprintf(deferredNameFormat, blockNumber, index)
}

// deferredFile has the fields of a payment's message.
type deferredFile struct {
	ID        string      `json:"id"`
	Timestamp time.Time   `json:"timestamp"`
	Data      paymentData `json:"data"`
}

// addMessage returns once the message of a payment is durable.
func (q *deferredQueue) addMessage(ctx context.Context, deferred message, reason error) error {
	data := deferred.Data.(paymentData)
	name := formatDeferredName(uint64(data.BlockNumber), uint64(data.TransactionIndex))
	path := filepath.Join(q.directory, name)
	err := diskio.RetryWhileFull(ctx, q.sender.logger, func() error {
		return diskio.WriteFile(path, func(writer io.Writer) error {
			return json.NewEncoder(writer).Encode(deferredFile{ID: deferred.id, Timestamp: deferred.Timestamp, Data: data})
		})
	})
	if err != nil {
		return err
	}
	q.sender.logger.Error("deferring a message", "id", deferred.id, "file", path, "reason", reason)
	q.mu.Lock()
	defer q.mu.Unlock()
	q.mu.lastAddTime = time.Now()
	index, isPresent := slices.BinarySearch(q.mu.names, name)
	if !isPresent {
		q.mu.names = slices.Insert(q.mu.names, index, name)
	}
	// The messages of one block fail in any order, and this one is waiting.
	if name <= q.mu.lastPassedName {
		q.mu.lastPassedName = ""
		if index > 0 {
			q.mu.lastPassedName = q.mu.names[index-1]
		}
	}
	return nil
}

// hasRecentAddition reports whether a message was deferred within maxRetryDelay. The next is then deferred at its first
// failure, so that many such messages cannot hold the endpoint back either.
func (q *deferredQueue) hasRecentAddition() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return time.Since(q.mu.lastAddTime) < maxRetryDelay
}

func (q *deferredQueue) markPassed(name string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.mu.lastPassedName = name
}

// findNameAfter returns the first name above previous, or "".
func (q *deferredQueue) findNameAfter(previous string) string {
	q.mu.Lock()
	defer q.mu.Unlock()
	index, isPresent := slices.BinarySearch(q.mu.names, previous)
	if isPresent {
		index++
	}
	if index == len(q.mu.names) {
		return ""
	}
	return q.mu.names[index]
}

func (q *deferredQueue) findOldestWaitingName() string {
	q.mu.Lock()
	lastPassedName := q.mu.lastPassedName
	q.mu.Unlock()
	return q.findNameAfter(lastPassedName)
}

// flushWaiting delivers the waiting messages in order, up to the first that fails.
func (q *deferredQueue) flushWaiting(ctx context.Context) error { return q.flushMessages(ctx, false) }

// flushAfterSuccess is flushWaiting after an acknowledgement, which may be the end of an outage. If the oldest message
// fails nonetheless, it is passed. That holds for one message only, because another outage may have begun.
func (q *deferredQueue) flushAfterSuccess(ctx context.Context) error {
	return q.flushMessages(ctx, true)
}

func (q *deferredQueue) flushMessages(ctx context.Context, mayPassOldest bool) error {
	if q.findOldestWaitingName() == "" {
		return nil
	}
	q.retryMutex.Lock()
	defer q.retryMutex.Unlock()
	for name := q.findOldestWaitingName(); name != ""; name = q.findOldestWaitingName() {
		isDone, err := q.retryMessageLocked(ctx, name)
		if err != nil || !isDone && !mayPassOldest {
			return err
		}
		if !isDone {
			q.markPassed(name)
		}
		mayPassOldest = false
	}
	return nil
}

// retryAll makes one attempt for each message.
func (q *deferredQueue) retryAll(ctx context.Context) error {
	for name := q.findNameAfter(""); name != ""; name = q.findNameAfter(name) {
		q.retryMutex.Lock()
		isDone, err := q.retryMessageLocked(ctx, name)
		q.retryMutex.Unlock()
		if err == nil && isDone {
			err = q.flushAfterSuccess(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// retryUntilDone retries the messages until ctx ends or the endpoint is gone.
func (q *deferredQueue) retryUntilDone(ctx context.Context) error {
	for {
		if err := q.retryAll(ctx); err != nil {
			return err
		}
		for range flushesPerSweep {
			if err := ctxtime.Sleep(ctx, q.sender.retryUnit*maxRetryUnits/flushesPerSweep); err != nil {
				return err
			}
			if err := q.flushWaiting(ctx); err != nil {
				return err
			}
		}
	}
}

// retryMessageLocked makes one attempt, and reports whether the message has left the queue.
func (q *deferredQueue) retryMessageLocked(ctx context.Context, name string) (isDone bool, _ error) {
	path := filepath.Join(q.directory, name)
	contents, err := os.ReadFile(path)
	if os.IsNotExist(err) {
		return true, q.removeMessage(name)
	}
	if err != nil {
		return false, err
	}
	var file deferredFile
	if err := strictjson.Unmarshal(contents, &file); err != nil {
		return false, fmt.Errorf("%s: %w", path, err)
	}
	stored := message{id: file.ID, Type: paymentType, Timestamp: file.Timestamp, Data: file.Data}
	failure := q.sender.attemptMessage(ctx, stored)
	if failure != nil {
		return false, findFatalError(ctx, failure)
	}
	return true, q.removeMessage(name)
}

func (q *deferredQueue) removeMessage(name string) error {
	if err := os.Remove(filepath.Join(q.directory, name)); err != nil && !os.IsNotExist(err) {
		return err
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	index, isPresent := slices.BinarySearch(q.mu.names, name)
	if isPresent {
		q.mu.names = slices.Delete(q.mu.names, index, index+1)
	}
	return nil
}

// removeBlocksAfter durably drops the messages of the blocks that a recovery may have replaced.
func (q *deferredQueue) removeBlocksAfter(commonBlock uint64) error {
	q.retryMutex.Lock()
	defer q.retryMutex.Unlock()
	lastKeptName := formatDeferredName(commonBlock, 1<<32)
	for name := q.findNameAfter(lastKeptName); name != ""; name = q.findNameAfter(name) {
		if err := q.removeMessage(name); err != nil {
			return err
		}
	}
	q.mu.Lock()
	q.mu.lastPassedName = min(q.mu.lastPassedName, lastKeptName)
	q.mu.Unlock()
	return diskio.SyncPath(q.directory)
}
