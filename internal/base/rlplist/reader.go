// Package rlplist reads the elements of a canonical RLP list in place, without allocating.
package rlplist

import (
	"errors"

	"github.com/ethereum/go-ethereum/rlp"
)

const (
	// stringTag and listTag are the first bytes of an empty string and an empty list.
	stringTag, listTag = 0x80, 0xc0
	// maxShortBytes is the longest content whose length is part of the first byte.
	maxShortBytes   = 55
	maxIntegerBytes = 32
)

var (
	errTooFewElements  = errors.New("rlp: too few elements")
	errTooManyElements = errors.New("rlp: input list has too many elements")
	errIntegerTooLarge = errors.New("rlp: value too large for uint256")
)

// Reader reads the elements of an RLP list. It keeps the first error and is empty after it.
type Reader struct {
	elements []byte
	offset   int
	err      error
}

// NewReader returns a reader of elements, the content of a list.
func NewReader(elements []byte) Reader { return Reader{elements: elements} }

// GetConsumed returns the encoding of the elements that have been read.
func (r *Reader) GetConsumed() []byte { return r.elements[:r.offset] }

// CountRemainingBytes returns the length of the encoding of the elements that have not been read.
func (r *Reader) CountRemainingBytes() int { return len(r.elements) - r.offset }

// IsAtList reports whether the next element is a list.
func (r *Reader) IsAtList() bool { return r.HasMore() && r.elements[r.offset] >= listTag }

// HasMore reports whether an element is left.
func (r *Reader) HasMore() bool { return r.offset < len(r.elements) }

// RecordError keeps err, unless that is nil or not the first.
func (r *Reader) RecordError(err error) {
	if err != nil && r.err == nil {
		r.offset, r.err = len(r.elements), err
	}
}

// advance moves to rest, or records the error of reading an element.
func (r *Reader) advance(rest []byte, err error) {
	if err == nil {
		r.offset = len(r.elements) - len(rest)
		return
	}
	if !r.HasMore() {
		err = errTooFewElements
	}
	r.RecordError(err)
}

// ReadString reads a short string, which nearly every field is, without the library's three calls.
func (r *Reader) ReadString() []byte {
	remaining := r.elements[r.offset:]
	if len(remaining) > 0 {
		length := int(remaining[0]) - stringTag
		if length < 0 {
			r.offset++
			return remaining[:1]
		}
		// A single byte below stringTag must not have a header.
		if length <= maxShortBytes && length < len(remaining) && (length != 1 || remaining[1] >= stringTag) {
			r.offset += 1 + length
			return remaining[1 : 1+length]
		}
	}
	content, rest, err := rlp.SplitString(remaining)
	r.advance(rest, err)
	return content
}

// ReadList returns a reader of the next element, which is a list.
func (r *Reader) ReadList() Reader {
	content, rest, err := rlp.SplitList(r.elements[r.offset:])
	r.advance(rest, err)
	return Reader{elements: content}
}

// ReadUint64 reads a canonical integer of at most 8 bytes.
func (r *Reader) ReadUint64() uint64 {
	value, rest, err := rlp.SplitUint64(r.elements[r.offset:])
	r.advance(rest, err)
	return value
}

// ReadInteger returns the big-endian bytes of a canonical integer of at most 32 bytes.
func (r *Reader) ReadInteger() []byte {
	content := r.ReadString()
	if len(content) > maxIntegerBytes {
		r.RecordError(errIntegerTooLarge)
	} else if len(content) > 0 && content[0] == 0 {
		r.RecordError(rlp.ErrCanonInt)
	}
	return content
}

// CheckEnd returns the first error, or one for elements that are left.
func (r *Reader) CheckEnd() error {
	if r.HasMore() {
		return errTooManyElements
	}
	return r.err
}
