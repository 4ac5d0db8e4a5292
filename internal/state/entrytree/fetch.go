package entrytree

import (
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

const (
	// maxFetchBytes ends a FetchResult for a gateway or a broker. A result always has room for one entry.
	maxFetchBytes = 1 << 20
	// maxPeerFetchBytes ends the result for a producer, which otherwise runs on to the end of the block. At one
	// maxFetchBytes per round trip, the copy of a busy solo chain would be slower than its growth.
	maxPeerFetchBytes = wire.MaxMessageBytes - maxFetchBytes
	// maxFetchEntryCount bounds the work of answering one Fetch.
	maxFetchEntryCount = 4096
	// maxFetchesPerStep is the budget of one link. A gateway's log link relays one request of each producer.
	maxFetchesPerStep = 2 * membership.LargeSize
)

// AnswerFetch returns the result for request.
func (t *Tree) AnswerFetch(request *wire.Fetch) *wire.FetchResult {
	return t.answerFetch(request, maxFetchBytes)
}

// AnswerPeerFetch returns the result for a request of another producer.
func (t *Tree) AnswerPeerFetch(request *wire.Fetch) *wire.FetchResult {
	return t.answerFetch(request, maxPeerFetchBytes)
}

// answerFetch ends the result with the block that reaches maxFetchBytes, or at byteLimit or the request's own.
func (t *Tree) answerFetch(request *wire.Fetch, byteLimit int) *wire.FetchResult {
	if request.MaxBytes != 0 {
		byteLimit = int(min(uint64(byteLimit), request.MaxBytes))
	}
	result := &wire.FetchResult{ID: request.ID, Producer: request.Producer}
	target := t.entries[request.Target.Hash]
	if target == nil || t.runs[target.Hash] == nil {
		return result
	}
	var afterSequence uint64
	isConnected := request.WithinBlock
	if request.WithinBlock {
		afterSequence = target.Sequence - uint64(target.Offset) - 1
	}
	for _, known := range request.Known[:min(len(request.Known), wire.MaxKnownCount)] {
		// The child is checked, because the tree may have pruned the known entry itself.
		if child := t.GetAncestor(target, known.Sequence+1); child != nil && child.Parent == known.Hash &&
			t.runs[child.Hash] != nil && known.Sequence >= afterSequence {
			afterSequence, isConnected = known.Sequence, true
		}
	}
	if !isConnected {
		return result
	}
	last := t.GetAncestor(target, min(target.Sequence, afterSequence+maxFetchEntryCount))
	byteCount := 0
	for _, entry := range t.GetPath(afterSequence, last) {
		if byteCount += len(entry.Encoded); len(result.Entries) > 0 && (byteCount > byteLimit || byteCount > maxFetchBytes && entry.Offset == 0) {
			break
		}
		result.Entries = append(result.Entries, entry)
		if entry.Kind != chain.KindSeal {
			continue
		}
		if certificate, isHeld := t.GetFinalityCertificate(entry.Block); isHeld {
			result.FinalityCertificates = append(result.FinalityCertificates, certificate)
			byteCount += len(certificate.Signatures) * finalitySignatureBytes
		}
	}
	// The requester may have got the previous seal before it was final, and missed the heartbeats since.
	if len(result.Entries) > 0 {
		certificate, isHeld := t.GetFinalityCertificate(result.Entries[0].Block - 1)
		if isHeld {
			result.FinalityCertificates = append(result.FinalityCertificates, certificate)
		}
	}
	return result
}

// FetchBudget counts each link's requests in one step of a state machine, so that a gateway cannot make
// the step long. The owner clears it after each step.
type FetchBudget map[wire.Address]int

// TryTake counts a request from that link, and reports whether it may be answered.
func (b FetchBudget) TryTake(from wire.Address) bool {
	b[from]++
	return b[from] <= maxFetchesPerStep
}
