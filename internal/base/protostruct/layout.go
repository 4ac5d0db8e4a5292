// Package protostruct encodes ordinary Go structs as Protocol Buffers, so that one declaration is both the type that
// the code uses and the schema. Generated types have no small integers, no byte arrays and no structs by value.
//
// Each exported field has a tag: `proto:"3"` gives its number, and `proto:"-"` leaves it out. Options follow a comma:
//
//   - optional: the pointer may be nil. Any other pointer is required.
//   - unsigned: the field is outside the statement of a struct that has a Signed field.
//
// A field is a bool, an unsigned integer, a string, a byte slice, a byte array, a struct, a pointer to a struct, a
// type with MarshalBinary and UnmarshalBinary, or a slice of one of those. An array of integers is a repeated field
// without its trailing zeros, so the array can grow in a later release. Zero values take no bytes, and the decoder
// skips unknown fields. An unsupported declaration is a programming error, and panics on first use.
package protostruct

import (
	"encoding"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

// StatementVersion is the first byte of a statement. It changes only if a reader must not ignore a new field.
const StatementVersion = 1

// Signed is a field that holds the statement of its struct: StatementVersion and the encoding of all fields that are
// not unsigned. A decoded struct keeps the statement that it arrived with, unknown fields included. So its signature
// stays valid through any relay, and a change to its signed fields does not change its encoding.
type Signed struct{ received []byte }

// continuationBit is set in every byte of a varint but the last.
const continuationBit = 0x80

// kind is the representation of one value.
type kind uint8

const (
	kindBool kind = iota
	kindUint
	kindString
	kindBytes
	kindByteArray
	kindBinary
	kindMessage
	// kindPacked is a slice or an array of unsigned integers.
	kindPacked
	kindStatement
)

type field struct {
	name   string
	index  int
	number protowire.Number
	tag    uint64
	kind   kind
	// valueType is the type of one value, without the slice and the pointer around it.
	valueType                         reflect.Type
	isRepeated, isPointer, isRequired bool
	// message is set for kindMessage and kindStatement.
	message *layout
}

// layout lists the encoded fields of a struct, or of its statement.
type layout struct {
	name        string
	packagePath string
	fields      []*field
	byNumber    []*field
	// required holds the fields that an encoding must have.
	required []*field
}

type binaryCodec interface {
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

// layouts maps a reflect.Type to its *layout.
var layouts sync.Map

// getLayout returns the layout of a struct type, which must not be recursive. That bounds the depth of the decoder.
func getLayout(structType reflect.Type) *layout {
	cached, isCached := layouts.Load(structType)
	if !isCached {
		cached, _ = layouts.LoadOrStore(structType, buildLayout(structType))
	}
	return cached.(*layout)
}

func buildLayout(structType reflect.Type) *layout {
	outer := &layout{name: structType.Name(), packagePath: structType.PkgPath()}
	signed := outer
	for declared := range structType.Fields() {
		if declared.Type == reflect.TypeFor[Signed]() {
			signed = &layout{name: outer.name + "Statement", packagePath: outer.packagePath}
		}
	}
	for declared := range structType.Fields() {
		options := strings.Split(declared.Tag.Get("proto"), ",")
		if !declared.IsExported() || options[0] == "-" {
			continue
		}
		number, err := strconv.ParseUint(options[0], 10, 8)
		if err != nil || number == 0 {
			panic(fmt.Sprintf("field %s.%s has the proto tag %q, expected 1 to 255 or -", structType, declared.Name,
				options))
		}
		added := &field{name: declared.Name, index: declared.Index[0], number: protowire.Number(number)}
		added.setType(declared.Type)
		added.tag = protowire.EncodeTag(added.number, added.getWireType())
		added.isRequired = added.isPointer && !added.isRepeated && !slices.Contains(options, "optional")
		switch {
		case added.kind == kindStatement:
			added.message = signed
			outer.addField(added)
		case slices.Contains(options, "unsigned"):
			outer.addField(added)
		default:
			signed.addField(added)
		}
	}
	return outer
}

func (l *layout) addField(added *field) {
	for len(l.byNumber) <= int(added.number) {
		l.byNumber = append(l.byNumber, nil)
	}
	if l.byNumber[added.number] != nil {
		panic(fmt.Sprintf("message %s has two fields with the number %d", l.name, added.number))
	}
	l.byNumber[added.number] = added
	l.fields = append(l.fields, added)
	if added.isRequired || added.kind == kindStatement {
		l.required = append(l.required, added)
	}
}

func isUint(valueType reflect.Type) bool {
	return valueType.Kind() >= reflect.Uint8 && valueType.Kind() <= reflect.Uint64
}

func (f *field) setType(valueType reflect.Type) {
	if valueType.Kind() == reflect.Slice && !isUint(valueType.Elem()) {
		f.isRepeated = true
		valueType = valueType.Elem()
	}
	if valueType.Kind() == reflect.Pointer && valueType.Elem().Kind() == reflect.Struct {
		f.isPointer = true
		valueType = valueType.Elem()
	}
	f.valueType = valueType
	isSlice, isArray := valueType.Kind() == reflect.Slice, valueType.Kind() == reflect.Array
	switch {
	case valueType == reflect.TypeFor[Signed]():
		f.kind = kindStatement
	case reflect.PointerTo(valueType).Implements(reflect.TypeFor[binaryCodec]()):
		f.kind = kindBinary
	case valueType.Kind() == reflect.Bool && !f.isRepeated:
		f.kind = kindBool
	case isUint(valueType):
		f.kind = kindUint
	case valueType.Kind() == reflect.String:
		f.kind = kindString
	case isSlice && valueType.Elem().Kind() == reflect.Uint8:
		f.kind = kindBytes
	case isArray && valueType.Elem().Kind() == reflect.Uint8:
		f.kind = kindByteArray
	case (isSlice || isArray) && isUint(valueType.Elem()) && !f.isRepeated:
		f.kind = kindPacked
	case valueType.Kind() == reflect.Struct:
		f.kind = kindMessage
		f.message = getLayout(valueType)
	default:
		panic(fmt.Sprintf("field %s has the unsupported type %s", f.name, valueType))
	}
}

func (f *field) getWireType() protowire.Type {
	if f.kind == kindBool || f.kind == kindUint {
		return protowire.VarintType
	}
	return protowire.BytesType
}

// getSigned returns the field of kindStatement in parent.
func (f *field) getSigned(parent reflect.Value) *Signed {
	signed, _ := reflect.TypeAssert[*Signed](parent.Field(f.index).Addr())
	return signed
}
