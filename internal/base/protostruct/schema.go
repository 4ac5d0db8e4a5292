package protostruct

import (
	"fmt"
	"path"
	"reflect"
	"regexp"
	"slices"
	"strings"
)

var wordBoundary = regexp.MustCompile(`([a-z0-9])([A-Z])|([A-Z])([A-Z][a-z])`)

// FormatSchema returns the proto3 definitions of structTypes and of all types that they contain. The name of a
// type from another package than the first starts with the name of its package.
func FormatSchema(structTypes []reflect.Type) string {
	var pending []*layout
	for _, structType := range structTypes {
		pending = append(pending, getLayout(structType))
	}
	homePackage := pending[0].packagePath
	var schema strings.Builder
	for index := 0; index < len(pending); index++ {
		fmt.Fprintf(&schema, "\nmessage %s {\n", pending[index].formatName(homePackage))
		for _, f := range pending[index].fields {
			if f.message != nil && !slices.Contains(pending, f.message) {
				pending = append(pending, f.message)
			}
			name := strings.ToLower(wordBoundary.ReplaceAllString(f.name, "${1}${3}_${2}${4}"))
			fmt.Fprintf(&schema, "  %s %s = %d;%s\n", f.formatType(homePackage), name, f.number,
				f.formatComment(homePackage))
		}
		schema.WriteString("}\n")
	}
	return schema.String()
}

func (l *layout) formatName(homePackage string) string {
	if l.packagePath == homePackage {
		return l.name
	}
	packageName := path.Base(l.packagePath)
	return strings.ToUpper(packageName[:1]) + packageName[1:] + l.name
}

func (f *field) formatType(homePackage string) string {
	var name string
	switch f.kind {
	case kindBool, kindString:
		name = f.valueType.Kind().String()
	case kindUint:
		name = fmt.Sprintf("uint%d", max(f.valueType.Bits(), 32))
	case kindPacked:
		name = fmt.Sprintf("repeated uint%d", max(f.valueType.Elem().Bits(), 32))
	case kindMessage:
		name = f.message.formatName(homePackage)
	default:
		name = "bytes"
	}
	if f.isRepeated {
		return "repeated " + name
	}
	return name
}

func (f *field) formatComment(homePackage string) string {
	switch {
	case f.kind == kindStatement:
		return fmt.Sprintf(" // a version byte and a %s", f.message.formatName(homePackage))
	case f.kind == kindByteArray:
		return fmt.Sprintf(" // %d bytes", f.valueType.Len())
	case f.isRequired:
		return " // required"
	}
	return ""
}
