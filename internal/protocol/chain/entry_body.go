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
	// sectionOrigins may follow sectionPayments.
	sectionOrigins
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
	return appendSectionHeader(header.appendEncoding(buffer, sectionedEntryFormat), section, contentBytes)
}

// beginBatch is beginEntry for a batch with recordBytes of payments, and with room for originBytes of runs.
func beginBatch(header *EntryHeader, recordBytes, originBytes int) []byte {
	if originBytes == 0 {
		return beginEntry(header, sectionPayments, recordBytes)
	}
	var format byte = originEntryFormat
	if header.hasSections() {
		format = sectionedEntryFormat
	}
	buffer := make([]byte, 0, BatchOverheadBytes+recordBytes+originBytes)
	return appendSectionHeader(header.appendEncoding(buffer, format), sectionPayments, recordBytes)
}

func appendSectionHeader(buffer []byte, section sectionType, contentBytes int) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(section)), uint32(contentBytes))
}

// newRLPEntry returns a signed entry whose section holds the RLP of content.
func newRLPEntry(header EntryHeader, section sectionType, content any, signer Signer) *Entry {
	encoded := MustEncodeRLP(content)
	return finishEntry(header, append(beginEntry(&header, section, len(encoded)), encoded...), signer)
}

// entryBody holds the sections of an entry.
type entryBody struct {
	// section is the type of the first section, and content its content.
	section sectionType
	content []byte
	// origins is the checked content of sectionOrigins, if the entry has that.
	origins []byte
}

// getSection returns the first section of the entry.
func (e *Entry) getSection() (_ sectionType, content []byte, _ error) {
	body, err := e.getBody()
	return body.section, body.content, err
}

// getBody splits the body into its sections. In plainEntryFormat and configChangeEntryFormat, the whole body is the
// content of one section.
func (e *Entry) getBody() (entryBody, error) {
	err := e.GetProtocolVersion().CheckSupport(e.Block)
	if err != nil {
		return entryBody{}, err
	}
	encoded, expected := e.Encoded[e.getEncodedBytes():len(e.Encoded)-len(Signature{})], primarySections[e.Kind]
	switch {
	case e.Encoded[0] == configChangeEntryFormat:
		return entryBody{section: sectionConfigChange, content: encoded}, nil
	case e.Encoded[0] == plainEntryFormat || expected == sectionNone && len(encoded) == 0:
		return entryBody{section: expected, content: encoded}, nil
	}
	section, content, rest, err := splitSection(encoded)
	if err != nil {
		return entryBody{}, err
	}
	isExpected := section == expected || section == sectionConfigChange && e.Kind == KindNotice
	if section == sectionNone || !isExpected {
		return entryBody{}, fmt.Errorf("a section of type %d, expected type %d", section, expected)
	}
	if len(rest) == 0 {
		return entryBody{section: section, content: content}, nil
	}
	next, origins, rest, err := splitSection(rest)
	if err != nil {
		return entryBody{}, err
	}
	if section != sectionPayments || next != sectionOrigins || len(rest) > 0 {
		return entryBody{}, fmt.Errorf("a section of type %d and %d bytes follow type %d", next, len(rest), section)
	}
	err = checkRuns(origins, e.Count-e.FirstIndex, len(content))
	if err != nil {
		return entryBody{}, err
	}
	return entryBody{section: section, content: content, origins: origins}, nil
}

// splitSection returns the first section of encoded, and the bytes after it.
func splitSection(encoded []byte) (_ sectionType, content, rest []byte, _ error) {
	if len(encoded) < sectionHeaderBytes {
		return sectionNone, nil, nil, fmt.Errorf("%d bytes, expected a section", len(encoded))
	}
	section, length, rest := sectionType(encoded[0]), binary.BigEndian.Uint32(encoded[1:]), encoded[sectionHeaderBytes:]
	if int(length) > len(rest) {
		return sectionNone, nil, nil, fmt.Errorf("a section of type %d has %d of %d bytes", section, len(rest), length)
	}
	return section, rest[:length], rest[length:], nil
}

func (e *Entry) decodeSection() error {
	section, content, err := e.getSection()
	switch section {
	case sectionPayments:
		e.payments, err = e.decodeBatch()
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
