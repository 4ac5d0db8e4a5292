package protostruct

import (
	"fmt"
	"reflect"

	"google.golang.org/protobuf/encoding/protowire"
)

// Append appends the encoding of the struct to which message points. Equal structs have equal encodings.
func Append(buffer []byte, message any) []byte {
	value := reflect.ValueOf(message).Elem()
	return getLayout(value.Type()).appendFields(buffer, value)
}

// AppendStatement appends the statement of the struct to which message points, which must have a Signed field.
func AppendStatement(buffer []byte, message any) []byte {
	value := reflect.ValueOf(message).Elem()
	for _, f := range getLayout(value.Type()).fields {
		if f.kind == kindStatement {
			return f.appendStatement(buffer, value)
		}
	}
	panic(fmt.Sprintf("%T has no Signed field", message))
}

func (f *field) appendStatement(buffer []byte, parent reflect.Value) []byte {
	if received := f.getSigned(parent).received; received != nil {
		return append(buffer, received...)
	}
	return f.message.appendFields(append(buffer, StatementVersion), parent)
}

func (l *layout) appendFields(buffer []byte, parent reflect.Value) []byte {
	for _, f := range l.fields {
		value := parent.Field(f.index)
		switch {
		case f.kind == kindUint:
			if integer := value.Uint(); integer != 0 {
				buffer = protowire.AppendVarint(f.appendTag(buffer), integer)
			}
		case f.kind == kindStatement:
			buffer = f.appendValue(buffer, parent)
		case f.isRepeated:
			for index := range value.Len() {
				buffer = f.appendValue(buffer, value.Index(index))
			}
		case !isEmpty(value):
			buffer = f.appendValue(buffer, value)
		}
	}
	return buffer
}

// isEmpty is IsZero, which is slower for the kinds that have a case, and also holds for an empty slice.
func isEmpty(value reflect.Value) bool {
	switch value.Kind() {
	case reflect.Bool:
		return !value.Bool()
	case reflect.Slice:
		return value.Len() == 0
	default:
		return value.IsZero()
	}
}

// appendTag is protowire.AppendTag, which the compiler cannot inline for the usual tag of one byte.
func (f *field) appendTag(buffer []byte) []byte {
	if f.tag < continuationBit {
		return append(buffer, byte(f.tag))
	}
	return protowire.AppendVarint(buffer, f.tag)
}

// appendValue appends the tag and one value. For kindStatement, value is the whole struct.
func (f *field) appendValue(buffer []byte, value reflect.Value) []byte {
	if f.isPointer {
		value = value.Elem()
	}
	buffer = f.appendTag(buffer)
	switch f.kind {
	case kindBool:
		return protowire.AppendVarint(buffer, protowire.EncodeBool(value.Bool()))
	case kindString:
		return protowire.AppendString(buffer, value.String())
	case kindBytes, kindByteArray:
		return protowire.AppendBytes(buffer, value.Bytes())
	case kindBinary:
		codec, _ := reflect.TypeAssert[binaryCodec](value.Addr())
		encoded, err := codec.MarshalBinary()
		if err != nil {
			panic(fmt.Sprintf("MarshalBinary of field %s failed: %v", f.name, err))
		}
		return protowire.AppendBytes(buffer, encoded)
	case kindStatement:
		return insertLength(f.appendStatement(append(buffer, 0), value), len(buffer))
	case kindPacked:
		return insertLength(appendPacked(append(buffer, 0), value), len(buffer))
	default:
		return insertLength(f.message.appendFields(append(buffer, 0), value), len(buffer))
	}
}

func appendPacked(buffer []byte, list reflect.Value) []byte {
	count := list.Len()
	for list.Kind() == reflect.Array && count > 0 && list.Index(count-1).IsZero() {
		count--
	}
	for index := range count {
		buffer = protowire.AppendVarint(buffer, list.Index(index).Uint())
	}
	return buffer
}

// insertLength replaces the placeholder byte at offset by the length of the bytes that follow it.
func insertLength(buffer []byte, offset int) []byte {
	length := len(buffer) - offset - 1
	if extraCount := protowire.SizeVarint(uint64(length)) - 1; extraCount > 0 {
		buffer = append(buffer, make([]byte, extraCount)...)
		copy(buffer[offset+1+extraCount:], buffer[offset+1:])
	}
	protowire.AppendVarint(buffer[:offset], uint64(length))
	return buffer
}
