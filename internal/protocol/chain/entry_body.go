package chain

import (
	"encoding/binary"
	"fmt"

	"github.com/ethereum/go-ethereum/rlp"
)

// sectionType says what a section of a body holds. A section is its type, a length of 4 bytes and the content. Sections
// ascend by type. Only a protocol version adds a type, so a node never ignores a section: it may alter the state.
type sectionType uint8

// The section types. The values are part of the entry format.
const (
	// sectionNone stands for the empty body of an open.
	sectionNone sectionType = iota
	sectionPayments
	sectionNotices
	sectionConfigChange
	sectionSeal
)

const sectionHeaderBytes = 5

// primarySections holds the section of each kind of entry. A notice may have sectionConfigChange instead.
var primarySections = [...]sectionType{
	KindOpen: sectionNone, KindBatch: sectionPayments, KindNotice: sectionNotices, KindSeal: sectionSeal,
}

// beginEntry returns an encoded entry up to the content of its one section, with room for that and the signature.
func beginEntry(header *EntryHeader, section sectionType, contentBytes int) []byte {
	buffer := make([]byte, 0, EntryOverheadBytes+contentBytes)
	switch {
	case !header.hasSections() && section == sectionConfigChange:
		return header.appendEncoding(buffer, configChangeEntryFormat)
	case !header.hasSections():
		return header.appendEncoding(buffer, plainEntryFormat)
	case section == sectionNone:
		return header.appendEncoding(buffer, sectionedEntryFormat)
	}
	buffer = append(header.appendEncoding(buffer, sectionedEntryFormat), byte(section))
	return binary.BigEndian.AppendUint32(buffer, uint32(contentBytes))
}

// newRLPEntry returns a signed entry whose section holds the RLP of content.
func newRLPEntry(header EntryHeader, section sectionType, content any, signer Signer) *Entry {
	encoded := MustEncodeRLP(content)
	return finishEntry(header, append(beginEntry(&header, section, len(encoded)), encoded...), signer)
}

// getSection returns the one section that an entry has in the supported protocol versions.
// The whole body of an entry of ProtocolVersion1 is the content of its section.
func (e *Entry) getSection() (_ sectionType, content []byte, _ error) {
	if err := e.GetProtocolVersion().CheckSupport(e.Block); err != nil {
		return sectionNone, nil, err
	}
	body, expected := e.Encoded[e.getEncodedBytes():len(e.Encoded)-len(Signature{})], primarySections[e.Kind]
	switch {
	case e.Encoded[0] == configChangeEntryFormat:
		return sectionConfigChange, body, nil
	case !e.hasSections() || expected == sectionNone && len(body) == 0:
		return expected, body, nil
	case len(body) < sectionHeaderBytes:
		return sectionNone, nil, fmt.Errorf("%d bytes, expected a section", len(body))
	}
	section, length, content := sectionType(body[0]), binary.BigEndian.Uint32(body[1:]), body[sectionHeaderBytes:]
	isExpected := section == expected || section == sectionConfigChange && e.Kind == KindNotice
	if section == sectionNone || !isExpected || int(length) != len(content) {
		return sectionNone, nil, fmt.Errorf("a section of type %d with %d of %d bytes, expected only one of type %d",
			section, length, len(content), expected)
	}
	return section, content, nil
}

func (e *Entry) decodeSection() error {
	section, content, err := e.getSection()
	switch section {
	case sectionPayments:
		e.payments, err = decodeBatch(&e.EntryHeader, content)
	case sectionNotices:
		e.notices, err = decodeNotices(content)
	case sectionConfigChange:
		var change ConfigChange
		err = rlp.DecodeBytes(content, &change)
		if err == nil {
			e.configChange = &change
		}
	case sectionSeal:
		e.seal, err = decodeSeal(content)
	case sectionNone:
	}
	return err
}
