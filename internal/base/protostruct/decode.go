package protostruct

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"

	"google.golang.org/protobuf/encoding/protowire"
)

// An empty element of a list has two bytes, whatever its size in memory. So the lists and the structs behind pointers
// may take only baseAllocationBytes, and maxExpansionFactor bytes for each byte of the input.
const (
	baseAllocationBytes = 1 << 20
	maxExpansionFactor  = 12
)

var (
	// ErrUnknownStatementVersion reports a statement that a later release has written.
	ErrUnknownStatementVersion = errors.New("unknown statement version")

	errAllocationLimit = fmt.Errorf("the decoded value exceeds %d times the size of the input", maxExpansionFactor)
)

// maxArenaBytes bounds the allocation that short byte slices share, and so the memory that one of them retains.
const maxArenaBytes = 8 << 10

type decoder struct {
	remainingAllocationBytes int
	// arena is the free memory for byte slices, which can take at most uncopiedBytes more.
	arena         []byte
	uncopiedBytes int
}

// Decode fills the zero struct to which message points. The result holds no reference to encoded, unless an
// UnmarshalBinary method keeps one.
func Decode(encoded []byte, message any) error {
	value := reflect.ValueOf(message).Elem()
	d := decoder{remainingAllocationBytes: baseAllocationBytes + maxExpansionFactor*len(encoded), uncopiedBytes: len(encoded)}
	return d.decodeFields(encoded, getLayout(value.Type()), value)
}

func (d *decoder) reserveMemory(elementType reflect.Type, count int) error {
	d.remainingAllocationBytes -= int(elementType.Size()) * count
	if d.remainingAllocationBytes < 0 {
		return errAllocationLimit
	}
	return nil
}

func (d *decoder) decodeFields(encoded []byte, l *layout, parent reflect.Value) error {
	for len(encoded) > 0 {
		number, wireType, tagBytes := protowire.ConsumeTag(encoded)
		if tagBytes < 0 {
			return protowire.ParseError(tagBytes)
		}
		var valueBytes int
		var err error
		switch {
		case wireType == protowire.StartGroupType:
			return fmt.Errorf("field %d of %s is a group, which is not supported", number, l.name)
		case int(number) >= len(l.byNumber) || l.byNumber[number] == nil:
			valueBytes = protowire.ConsumeFieldValue(number, wireType, encoded[tagBytes:])
			err = protowire.ParseError(valueBytes)
		case wireType != l.byNumber[number].getWireType():
			err = fmt.Errorf("wire type is %d, expected %d", wireType, l.byNumber[number].getWireType())
		default:
			valueBytes, err = d.decodeField(encoded, tagBytes, l.byNumber[number], parent)
		}
		if err != nil {
			return fmt.Errorf("field %d of %s: %w", number, l.name, err)
		}
		encoded = encoded[tagBytes+valueBytes:]
	}
	return l.checkRequired(parent)
}

func (l *layout) checkRequired(parent reflect.Value) error {
	for _, f := range l.required {
		if parent.Field(f.index).IsZero() {
			return fmt.Errorf("field %s of %s is missing", f.name, l.name)
		}
	}
	return nil
}

// decodeField decodes the first field of encoded, whose tag has tagBytes, and returns the size of its value.
func (d *decoder) decodeField(encoded []byte, tagBytes int, f *field, parent reflect.Value) (int, error) {
	value := parent.Field(f.index)
	if f.getWireType() == protowire.VarintType {
		return decodeVarint(encoded[tagBytes:], value)
	}
	content, valueBytes := protowire.ConsumeBytes(encoded[tagBytes:])
	if valueBytes < 0 {
		return 0, protowire.ParseError(valueBytes)
	}
	if f.kind == kindStatement {
		return valueBytes, d.decodeStatement(content, f, parent)
	}
	if f.isRepeated {
		length := value.Len()
		if length == value.Cap() {
			if err := d.growSlice(value, countFields(encoded, f.number)); err != nil {
				return 0, err
			}
		}
		value.SetLen(length + 1)
		value = value.Index(length)
	} else if (f.kind == kindMessage || f.kind == kindPacked) && !value.IsZero() {
		// Protocol Buffers would merge the two. No encoder of this package writes that.
		return 0, errors.New("the field occurs twice")
	}
	if f.isPointer {
		if err := d.reserveMemory(f.valueType, 1); err != nil {
			return 0, err
		}
		value.Set(reflect.New(f.valueType))
		value = value.Elem()
	}
	return valueBytes, d.decodeContent(content, f, value)
}

func (d *decoder) growSlice(slice reflect.Value, count int) error {
	if err := d.reserveMemory(slice.Type().Elem(), count); err != nil {
		return err
	}
	slice.Grow(count)
	return nil
}

// countFields returns the number of fields with that number before the first field that is not well formed.
func countFields(encoded []byte, number protowire.Number) int {
	count := 0
	for {
		fieldNumber, _, fieldBytes := protowire.ConsumeField(encoded)
		if fieldBytes < 0 {
			return count
		}
		if fieldNumber == number {
			count++
		}
		encoded = encoded[fieldBytes:]
	}
}

func decodeVarint(encoded []byte, value reflect.Value) (int, error) {
	integer, valueBytes := protowire.ConsumeVarint(encoded)
	switch {
	case valueBytes < 0:
		return 0, protowire.ParseError(valueBytes)
	case value.Kind() == reflect.Bool:
		value.SetBool(integer != 0)
	case value.OverflowUint(integer):
		return 0, fmt.Errorf("value %d overflows %s", integer, value.Kind())
	default:
		value.SetUint(integer)
	}
	return valueBytes, nil
}

// decodeStatement refuses a second statement, whose signature would not cover the fields that the first has set.
func (d *decoder) decodeStatement(statement []byte, f *field, parent reflect.Value) error {
	signed := f.getSigned(parent)
	switch {
	case len(statement) == 0 || signed.received != nil:
		return errors.New("the statement is empty or occurs twice")
	case statement[0] != StatementVersion:
		return fmt.Errorf("%w: %d, expected %d", ErrUnknownStatementVersion, statement[0], StatementVersion)
	}
	signed.received = bytes.Clone(statement)
	return d.decodeFields(statement[1:], f.message, parent)
}

func (d *decoder) decodeContent(content []byte, f *field, value reflect.Value) error {
	switch f.kind {
	case kindString:
		value.SetString(string(content))
	case kindBytes:
		value.SetBytes(d.cloneBytes(content))
	case kindByteArray:
		if len(content) != value.Len() {
			return fmt.Errorf("value has %d bytes, expected %d", len(content), value.Len())
		}
		copy(value.Bytes(), content)
	case kindBinary:
		codec, _ := reflect.TypeAssert[binaryCodec](value.Addr())
		return codec.UnmarshalBinary(content)
	case kindPacked:
		return d.decodePacked(content, value)
	default:
		return d.decodeFields(content, f.message, value)
	}
	return nil
}

// cloneBytes returns a copy of content with no spare capacity.
func (d *decoder) cloneBytes(content []byte) []byte {
	if d.arena == nil || len(content) > len(d.arena) {
		d.arena = make([]byte, max(len(content), min(d.uncopiedBytes, maxArenaBytes)))
	}
	clone := d.arena[:len(content):len(content)]
	copy(clone, content)
	d.arena = d.arena[len(content):]
	d.uncopiedBytes -= len(content)
	return clone
}

func (d *decoder) decodePacked(content []byte, list reflect.Value) error {
	count := 0
	for _, digit := range content {
		if digit < continuationBit {
			count++
		}
	}
	if list.Kind() == reflect.Slice {
		if err := d.growSlice(list, count); err != nil {
			return err
		}
		list.SetLen(count)
	} else if count > list.Len() {
		return fmt.Errorf("list has %d elements, expected at most %d", count, list.Len())
	}
	for index := range count {
		valueBytes, err := decodeVarint(content, list.Index(index))
		if err != nil {
			return err
		}
		content = content[valueBytes:]
	}
	if len(content) > 0 {
		return errors.New("the last element of the list is truncated")
	}
	return nil
}
