package archiveserver

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/admission"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
)

const (
	// uploadReadTimeout frees the slot of a client that has stopped sending.
	uploadReadTimeout = 2 * time.Second
	// uploadWorkTimeout bounds the checks of one request, whose sender repeats what is not confirmed. With the rest
	// that follows it fills uploadLimits.QueueTimeout.
	uploadWorkTimeout = 250 * time.Millisecond
)

var uploadLimits = admission.Limits{MaxConcurrent: 2, MaxQueued: 256, QueueTimeout: time.Second, DutyCycle: 0.25}

// serveUpload answers UploadMethod.
func (h *handler) serveUpload(writer http.ResponseWriter, request *http.Request) {
	// A hash is smaller than its payment, so the limit has room for several detached certificates of a full block.
	stream := rlp.NewStream(request.Body, chain.MaxBlockByteLimit+2*archiveapi.MaxUploadHashBytes)
	height, err := stream.Uint64()
	if err != nil {
		http.Error(writer, "malformed upload: "+err.Error(), http.StatusBadRequest)
		return
	}
	h.runBoundedWait(func() { h.store.WaitForPacedHeight(request.Context(), height) })
	release, err := h.uploads.Acquire(request.Context())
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
		if h.store.AcceptCertificates(ctx, certificates) {
			confirmed = append(confirmed, certificates.Block)
		}
	}
	_, _ = writer.Write(chain.MustEncodeRLP(confirmed))
}

// decodeUpload counts the blocks while it decodes them, because an empty one takes ten times its encoding in memory.
func decodeUpload(stream *rlp.Stream) (uploaded []chain.BlockCertificates, err error) {
	for _, err = stream.List(); err == nil && stream.MoreDataInList(); {
		if len(uploaded) == archiveapi.MaxUploadBlocks {
			return nil, fmt.Errorf("the list has more than %d blocks", archiveapi.MaxUploadBlocks)
		}
		var certificates chain.BlockCertificates
		err = stream.Decode(&certificates)
		uploaded = append(uploaded, certificates)
	}
	return uploaded, err
}
