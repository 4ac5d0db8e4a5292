package producer

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// maxStoredCertificateCount is the number of certificates in the state record from which a leader refuses payments.
// None is dropped before the archive has it, and a block without payments has none.
const maxStoredCertificateCount = 128

// certificates holds what this producer has issued as a leader. A certificate is published only once the state record
// holds it, so a crash of all nodes loses the proof of no preconfirmation that a client has received.
type certificates struct {
	// stored is the list of the next state record: the newest certificate of each block and epoch, until the archive has
	// it on disk.
	stored []*chain.Certificate
	// needsWrite is set from the issue of a certificate until its write starts.
	needsWrite bool
	// writing holds the new certificates of the write in progress, and durable those of the last write that had any. Both are immutable.
	writing, durable []*chain.Certificate
	// hasNewDurable is set from the end of such a write until the next publishHeartbeat.
	hasNewDurable bool
	// isBroadcastOwed is set from then until a broadcast. Only that reaches the other nodes, whose archives need what one gateway has served.
	isBroadcastOwed bool

	// The archive gets blocks from the sealer and certificates from the embedded gateway, and writes them in the order of
	// their arrival. It had the certificates up to queuedHeight before block queuedBefore, and has those up to
	// archivedHeight on disk.
	queuedHeight, queuedBefore, archivedHeight uint64
}

// markArchivedCertificates must precede the passing of block nextBlock to the archive.
func (m *Machine) markArchivedCertificates(nextBlock uint64) {
	if m.updateArchivedCertificates() {
		m.certificates.queuedHeight = m.environment.GetShownFinalHeight()
		m.certificates.queuedBefore = nextBlock
	}
}

// updateArchivedCertificates reports whether the certificates up to queuedHeight are on disk.
func (m *Machine) updateArchivedCertificates() bool {
	c := &m.certificates
	isArchived := c.queuedBefore <= m.environment.GetArchivedHeight()
	if isArchived {
		c.archivedHeight = c.queuedHeight
	}
	return isArchived
}

// issueCertificates certifies what the brokers have acknowledged, for the next write.
func (m *Machine) issueCertificates() {
	committed := m.tree.Get(m.rotation.Finality.Committed().Hash)
	if committed == nil || !m.log.Certify(committed) {
		return
	}
	c := &m.certificates
	for _, issued := range m.log.GetCertificates(0) {
		c.stored = append(slices.DeleteFunc(c.stored, func(earlier *chain.Certificate) bool {
			return earlier.Prefix.Position.Block == issued.Prefix.Position.Block && earlier.Prefix.Position.Epoch == issued.Prefix.Position.Epoch
		}), issued)
	}
	c.needsWrite = true
}

// beginCertificateWrite returns the certificates for the state record of a write that starts now.
func (m *Machine) beginCertificateWrite() []*chain.Certificate {
	c := &m.certificates
	if c.needsWrite {
		c.writing, c.needsWrite = m.log.GetCertificates(m.rotation.Head().Block), false
	}
	m.updateArchivedCertificates()
	c.stored = slices.DeleteFunc(c.stored, func(certificate *chain.Certificate) bool {
		return certificate.Prefix.Position.Block <= c.archivedHeight && !slices.Contains(c.writing, certificate)
	})
	return c.stored
}

func (c *certificates) finishWrite() {
	if c.writing != nil {
		c.durable, c.writing, c.hasNewDurable, c.isBroadcastOwed = c.writing, nil, true, true
	}
}

// listPublishedCertificates returns the durable certificates of the open block and of the one before it, and older ones until their broadcast. The result is immutable.
func (m *Machine) listPublishedCertificates() []*chain.Certificate {
	c := &m.certificates
	if !c.isBroadcastOwed {
		c.durable = chain.DropOldCertificates(c.durable, m.rotation.Head().Block)
	}
	return c.durable
}

// isCertificateOverdue reports whether a burst of seals has passed a certificate that no broadcast has carried.
func (m *Machine) isCertificateOverdue() bool {
	c := &m.certificates
	return c.isBroadcastOwed && len(chain.DropOldCertificates(c.durable, m.rotation.Head().Block)) < len(c.durable)
}

// ListCertificates returns the certificates of the state record, which the archive may lack. Each is listed as detached if its entries
// are stored, because a void can cut its block, or has done so while the producer was down. Up to finalBlock it is also listed as attached.
func (s *Stored) ListCertificates(finalBlock uint64) ([]chain.BlockCertificates, error) {
	state, err := s.decodeState()
	if err != nil || len(state.Certificates) == 0 {
		return nil, err
	}
	entries := map[common.Hash]*chain.Entry{}
	for _, entry := range s.Entries {
		entries[entry.Hash] = entry
	}
	var listed []chain.BlockCertificates
	for _, certificate := range state.Certificates {
		block := certificate.Prefix.Position.Block
		if block <= finalBlock {
			listed = append(listed, chain.BlockCertificates{Block: block, Attached: certificate})
		}
		var newest chain.Position
		for _, prefix := range certificate.ListPrefixes() {
			newest = chain.MaxPosition(newest, prefix.Position)
		}
		var signed []*chain.Entry
		for entry := entries[newest.Hash]; entry != nil && entry.Block == block; entry = entries[entry.Parent] {
			if err := entry.DecodeBody(); err != nil {
				return nil, err
			}
			signed = append(signed, entry)
		}
		slices.Reverse(signed)
		// A damaged entry store may lack the start of the block.
		if len(signed) > 0 && signed[0].Offset == 0 {
			listed = append(listed, chain.BlockCertificates{Block: block, Detached: []*chain.DetachedCertificate{chain.DetachCertificate(certificate, signed)}})
		}
	}
	return listed, nil
}
