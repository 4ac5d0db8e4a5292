package archive

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/broadcast"
	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/diskio"
)

const (
	// minUploadSpacing paces the requests of one node to one producer.
	minUploadSpacing = 20 * time.Millisecond
	// uploadRetryDelay is the wait after an upload that was not confirmed. A producer writes certificates with its next block.
	uploadRetryDelay = time.Second
	// maxPendingUploadCount bounds the blocks that wait for a confirmation. The oldest is dropped first.
	maxPendingUploadCount = 4096
	// A request ends at maxUploadBlocks, or with the block at which it passes maxUploadHashBytes.
	maxUploadBlocks    = 256
	maxUploadHashBytes = 1 << 20
	// uploadReadTimeout frees the slot of a client that has stopped sending.
	uploadReadTimeout = 2 * time.Second
	// uploadWorkTimeout bounds the checks of one request, whose sender repeats what is not confirmed. With the rest
	// that follows it fills uploadLimits.queueTimeout.
	uploadWorkTimeout = 250 * time.Millisecond
)

var uploadLimits = limits{maxConcurrent: 2, maxQueued: 256, queueTimeout: time.Second, dutyCycle: 0.25}

// pendingUpload is replaced when its certificates change, so a confirmation counts only for what was sent.
type pendingUpload struct {
	certificates chain.BlockCertificates
	// isConfirmed and dueAt are indexed like Client.producers.
	isConfirmed    [chain.ProducerCount]bool
	dueAt          [chain.ProducerCount]time.Time
	confirmedCount int
}

// Uploader sends a node's certificates to the producers until all but one of them have those, or better ones, on
// disk. The node that gave a preconfirmation may be the only one that got its certificate. It is safe for concurrent use.
type Uploader struct {
	client  *Client
	changed broadcast.Signal
	mu      struct {
		sync.Mutex
		pending map[uint64]*pendingUpload
	}
}

// NewUploader returns an uploader to the producers of client. Call Run.
func NewUploader(client *Client) *Uploader {
	uploader := &Uploader{client: client}
	uploader.mu.pending = map[uint64]*pendingUpload{}
	return uploader
}

// PutCertificates queues certificates for the upload. It does not block.
func (u *Uploader) PutCertificates(certificates chain.BlockCertificates) {
	defer u.changed.Notify()
	u.mu.Lock()
	defer u.mu.Unlock()
	if previous := u.mu.pending[certificates.Block]; previous != nil {
		certificates = previous.certificates.Merge(certificates)
	}
	u.mu.pending[certificates.Block] = &pendingUpload{certificates: certificates}
	if len(u.mu.pending) > maxPendingUploadCount {
		delete(u.mu.pending, slices.Min(slices.Collect(maps.Keys(u.mu.pending))))
	}
}

// Run returns when ctx ends. A producer that is silent does not delay the uploads to the others.
func (u *Uploader) Run(ctx context.Context) {
	var group sync.WaitGroup
	for producerIndex := range u.client.producers {
		group.Go(func() {
			for diskio.Sleep(ctx, minUploadSpacing) == nil {
				changed := u.changed.GetChannel()
				if due := u.takeDue(producerIndex); len(due) > 0 {
					u.upload(ctx, producerIndex, due)
					continue
				}
				select {
				case <-changed:
				case <-time.After(uploadRetryDelay):
				case <-ctx.Done():
				}
			}
		})
	}
	group.Wait()
}

// takeDue returns the uploads of the next request to a producer, newest first.
func (u *Uploader) takeDue(producerIndex int) (due []*pendingUpload) {
	u.mu.Lock()
	defer u.mu.Unlock()
	now, hashBytes := time.Now(), 0
	for _, number := range slices.Backward(slices.Sorted(maps.Keys(u.mu.pending))) {
		pending := u.mu.pending[number]
		if pending.isConfirmed[producerIndex] || now.Before(pending.dueAt[producerIndex]) {
			continue
		}
		pending.dueAt[producerIndex], due = now.Add(uploadRetryDelay), append(due, pending)
		for _, detached := range pending.certificates.Detached {
			hashBytes += common.HashLength * len(detached.PaymentHashes)
		}
		if len(due) == maxUploadBlocks || hashBytes >= maxUploadHashBytes {
			break
		}
	}
	return due
}

// upload ignores a failure, because takeDue returns the same uploads again.
func (u *Uploader) upload(ctx context.Context, producerIndex int, due []*pendingUpload) {
	var uploaded []chain.BlockCertificates
	for _, pending := range due {
		uploaded = append(uploaded, pending.certificates)
	}
	body := append(chain.MustEncodeRLP(uploaded[0].Block), chain.MustEncodeRLP(uploaded)...)
	answer, err := u.client.producers[producerIndex].post(ctx, uploadMethod, body)
	if err != nil {
		return
	}
	defer answer.close()
	confirmed, _ := decodeAnswer[[]uint64](answer)
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, pending := range due {
		if number := pending.certificates.Block; confirmed != nil && slices.Contains(*confirmed, number) && u.mu.pending[number] == pending {
			pending.isConfirmed[producerIndex] = true
			if pending.confirmedCount++; pending.confirmedCount >= len(u.client.producers)-1 {
				delete(u.mu.pending, number)
			}
		}
	}
}

// serveUpload answers uploadMethod.
func (h *handler) serveUpload(writer http.ResponseWriter, request *http.Request) {
	// A hash is smaller than its payment, so the limit has room for several detached certificates of a full block.
	stream := rlp.NewStream(request.Body, 2*h.store.options.Genesis.BlockByteLimit+2*maxUploadHashBytes)
	height, err := stream.Uint64()
	if err != nil {
		http.Error(writer, "malformed upload: "+err.Error(), http.StatusBadRequest)
		return
	}
	h.waitForHeight(request.Context(), height)
	release, err := h.uploads.acquire(request.Context())
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	start := time.Now()
	defer func() { release(time.Since(start) + requestOverhead) }()
	_ = http.NewResponseController(writer).SetReadDeadline(start.Add(uploadReadTimeout)) // A recorder has no deadline.
	uploaded, err := decodeUpload(stream)
	if err != nil {
		http.Error(writer, "malformed upload: "+err.Error(), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), uploadWorkTimeout)
	defer cancel()
	var confirmed []uint64
	for _, certificates := range uploaded {
		if h.store.acceptCertificates(ctx, certificates) {
			confirmed = append(confirmed, certificates.Block)
		}
	}
	_, _ = writer.Write(chain.MustEncodeRLP(confirmed))
}

// decodeUpload counts the blocks while it decodes them, because an empty one takes ten times its encoding in memory.
func decodeUpload(stream *rlp.Stream) (uploaded []chain.BlockCertificates, err error) {
	for _, err = stream.List(); err == nil && stream.MoreDataInList(); {
		if len(uploaded) == maxUploadBlocks {
			return nil, fmt.Errorf("the list has more than %d blocks", maxUploadBlocks)
		}
		var certificates chain.BlockCertificates
		err = stream.Decode(&certificates)
		uploaded = append(uploaded, certificates)
	}
	return uploaded, err
}
