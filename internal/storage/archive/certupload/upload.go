package certupload

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/broadcast"
	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveclient"
)

const (
	// minUploadSpacing paces the requests of one node to one producer.
	minUploadSpacing = 20 * time.Millisecond
	// uploadRetryDelay is the wait after an upload that was not confirmed. A producer writes certificates with its next block.
	uploadRetryDelay = time.Second
	// maxPendingUploadCount bounds the blocks that wait for a confirmation. The oldest is dropped first.
	maxPendingUploadCount = 4096
)

// pendingUpload is replaced when its certificates change, so a confirmation counts only for what was sent.
type pendingUpload struct {
	certificates chain.BlockCertificates
	// isConfirmed and dueAt are indexed like the producers of the client.
	isConfirmed    [membership.IndexLimit]bool
	dueAt          [membership.IndexLimit]time.Time
	confirmedCount int
}

// Uploader sends a node's certificates to the producers until a quorum has those, or better ones, on
// disk. The node that gave a preconfirmation may be the only one that got its certificate. It is safe for concurrent use.
type Uploader struct {
	client  *archiveclient.Client
	members membership.Configuration
	changed broadcast.Signal
	mu      struct {
		sync.Mutex
		pending map[uint64]*pendingUpload
	}
}

// NewUploader returns an uploader to the producers of client. Call Run.
func NewUploader(client *archiveclient.Client, members membership.Configuration) *Uploader {
	uploader := &Uploader{client: client, members: members}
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
	for producerIndex := range u.client.CountProducers() {
		group.Go(func() {
			for ctxtime.Sleep(ctx, minUploadSpacing) == nil {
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
		if len(due) == archiveapi.MaxUploadBlocks || hashBytes >= archiveapi.MaxUploadHashBytes {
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
	confirmed, err := u.client.UploadCertificates(ctx, producerIndex, uploaded)
	if err != nil {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, pending := range due {
		if number := pending.certificates.Block; slices.Contains(confirmed, number) && u.mu.pending[number] == pending {
			pending.isConfirmed[producerIndex] = true
			pending.confirmedCount++
			// The client of a producer lacks that producer, which has the certificates.
			if u.client.CountProducers()-pending.confirmedCount <= u.members.ToleratedFailureCount() {
				delete(u.mu.pending, number)
			}
		}
	}
}

// IsIdle reports whether every upload is confirmed or dropped.
func (u *Uploader) IsIdle() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return len(u.mu.pending) == 0
}
