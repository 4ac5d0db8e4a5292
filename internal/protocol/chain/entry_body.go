package chain

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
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
	// The other sections may follow sectionPayments.
	sectionOrigins
	sectionSubtreeRoots
	sectionHashPrefixes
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

// beginBatch is beginEntry for a batch with recordBytes of payments, and with room for optional sections
// of optionalBytes.
func beginBatch(header *EntryHeader, recordBytes, optionalBytes int) []byte {
	if optionalBytes == 0 {
		return beginEntry(header, sectionPayments, recordBytes)
	}
	var format byte = originEntryFormat
	if header.hasSections() {
		format = sectionedEntryFormat
	}
	buffer := make([]byte, 0, BatchOverheadBytes+recordBytes+optionalBytes)
	return appendSectionHeader(header.appendEncoding(buffer, format), sectionPayments, recordBytes)
}

// appendOptionalSection appends a section unless content is empty.
func appendOptionalSection(buffer []byte, section sectionType, content []byte) []byte {
	if len(content) == 0 {
		return buffer
	}
	return append(appendSectionHeader(buffer, section, len(content)), content...)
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
	// The others are the checked contents of the optional sections.
	origins, subtreeRoots, hashPrefixes []byte
}

// getSection returns the first section of the entry.
func (e *Entry) getSection() (_ sectionType, content []byte, _ error) {
	body, err := e.getBody()
	return body.section, body.content, err
}

// getBody splits the body into its sections. In plainEntryFormat and configChangeEntryFormat, the whole body is the
// content of one section.
func (e *Entry) getBody() (entryBody, error) {
	if e.IsExcerpt() {
		return entryBody{}, errors.New("an excerpt has no body")
	}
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
	body := entryBody{section: section, content: content}
	for len(rest) > 0 {
		previous := section
		section, content, rest, err = splitSection(rest)
		if err != nil {
			return entryBody{}, err
		}
		err = body.setOptionalSection(&e.EntryHeader, previous, section, content)
		if err != nil {
			return entryBody{}, err
		}
	}
	return body, nil
}

func (b *entryBody) setOptionalSection(header *EntryHeader, previous, section sectionType, content []byte) error {
	isInOrder := b.section == sectionPayments && section > previous
	paymentCount := header.Count - header.FirstIndex
	switch {
	case isInOrder && section == sectionOrigins:
		b.origins = content
		return checkRuns(content, paymentCount, len(b.content))
	case isInOrder && section == sectionSubtreeRoots && len(content) == header.countSubtreeRoots()*common.HashLength:
		b.subtreeRoots = content
		return nil
	case isInOrder && section == sectionHashPrefixes && len(content) == int(paymentCount)*HashPrefixBytes:
		b.hashPrefixes = content
		return nil
	default:
		return fmt.Errorf("a section of type %d with %d bytes follows type %d", section, len(content), previous)
	}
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
