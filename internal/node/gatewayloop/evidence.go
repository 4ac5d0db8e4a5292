package gatewayloop

import (
	"net/http"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/evidencefile"
)

// EvidencePath is the path on a gateway's admin port that answers a GET with the entries and the certificates in its
// memory, as a stream of package evidencefile.
const EvidencePath = "/evidence"

// heldEvidence is what a gateway has in memory. All of it is immutable.
type heldEvidence struct {
	entries              []*chain.Entry
	certificates         []chain.BlockCertificates
	finalityCertificates []chain.FinalityCertificate
}

// ServeEvidence is the handler of EvidencePath. A gateway that has not loaded its state holds nothing.
func (f *Loop) ServeEvidence(response http.ResponseWriter, _ *http.Request) {
	var held heldEvidence
	if f.isRunning.Load() {
		held = f.listEvidence()
	}
	writer := evidencefile.NewWriter(response)
	for _, entry := range held.entries {
		writer.AddEntry(entry)
	}
	for _, certificates := range held.certificates {
		writer.AddBlockCertificates(certificates)
	}
	for _, certificate := range held.finalityCertificates {
		writer.AddFinalityCertificate(certificate)
	}
	// The client notices a stream without its summary.
	_ = writer.Finish(&evidencefile.Summary{GenesisHash: f.Genesis.ComputeHash(), Source: f.ID.String()})
}

func (f *Loop) listEvidence() (held heldEvidence) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	replica := f.Machine.Replica()
	view, tree := replica.View(), replica.Tree()
	for _, block := range view.Blocks {
		held.entries = append(held.entries, block.Entries...)
	}
	// The view may have left the quorum's entries for a solo chain.
	best := tree.Best()
	shared := tree.FindCommonAncestor(best, view.Head())
	held.entries = slices.Concat(held.entries, view.Tail, tree.GetPath(shared.Sequence, best))
	if replica.IsLight() {
		held.entries = nil
	}
	first := view.Final.Block + 1 - uint64(len(view.Blocks))
	for block := first; block <= max(best.Block, view.Head().Block); block++ {
		held.certificates = append(held.certificates, replica.GetCertificates(block))
		if certificate, isHeld := tree.GetFinalityCertificate(block); isHeld {
			held.finalityCertificates = append(held.finalityCertificates, certificate)
		}
	}
	return held
}
