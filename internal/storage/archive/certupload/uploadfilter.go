package certupload

import (
	"maps"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

const (
	// heldBlockCount is the number of final blocks whose certificates an Filter keeps in case of an interruption.
	heldBlockCount = 16
	// maxRegularGap is the greatest gap between two final blocks that is no interruption. It scales with the interval.
	maxRegularGap = 1500 * time.Millisecond
)

// Filter is a gateway's replica.Archiver. It passes on only the certificates that the producers may lack.
//
// While the chain runs regularly, the producers get each certificate from the leader's heartbeats and store it
// themselves, so the filter passes on nothing. It passes on every detached certificate, which a void produced. After an
// interruption, which is a late final block or a takeover within a block, it passes on those of the blocks around it.
//
// It is not safe for concurrent use.
type Filter struct {
	upload  func(chain.BlockCertificates)
	getTime func() time.Time
	maxGap  time.Duration

	held       map[uint64]chain.BlockCertificates
	appendedAt time.Time
	// uploadThrough is the block after the last interrupted one.
	uploadThrough uint64
}

// NewFilter returns a filter that calls upload, which must not block.
func NewFilter(genesis *chain.Genesis, upload func(chain.BlockCertificates)) *Filter {
	return &Filter{upload: upload, getTime: time.Now, maxGap: genesis.Scale(maxRegularGap), held: map[uint64]chain.BlockCertificates{}}
}

// Append implements replica.Archiver.
func (f *Filter) Append(block *chain.Block) {
	now := f.getTime()
	hasTakeover := slices.ContainsFunc(block.Entries, func(entry *chain.Entry) bool {
		return entry.Kind == chain.KindOpen && (entry.Offset > 0 || entry.Solo)
	})
	if hasTakeover || now.Sub(f.appendedAt) > f.maxGap {
		f.uploadThrough = block.Number() + 1
		for _, certificates := range f.held {
			f.upload(certificates)
		}
		clear(f.held)
	}
	f.appendedAt = now
	maps.DeleteFunc(f.held, func(number uint64, _ chain.BlockCertificates) bool { return number+heldBlockCount <= block.Number() })
}

// PutCertificates implements replica.Archiver.
func (f *Filter) PutCertificates(certificates chain.BlockCertificates) {
	if len(certificates.Detached) > 0 || certificates.Block <= f.uploadThrough {
		f.upload(certificates)
	} else {
		f.held[certificates.Block] = f.held[certificates.Block].Merge(certificates)
	}
}
