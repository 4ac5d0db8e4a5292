package jsonrpc

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// ValidateOptions checks that the parameter name is absent, null, or an object that has only knownKeys, each at most
// once. A key that was ignored, or that replaced another, would give a wrong answer that looks right.
func ValidateOptions(name string, options gjson.Result, knownKeys ...string) error {
	return validateKeys(name, options, knownKeys, false)
}

// ValidateKeyCase is ValidateOptions for an object to which stock clients add keys of their own. It permits a
// key that differs from all knownKeys in more than its case.
func ValidateKeyCase(name string, object gjson.Result, knownKeys ...string) error {
	return validateKeys(name, object, knownKeys, true)
}

func validateKeys(name string, object gjson.Result, knownKeys []string, permitsOtherKeys bool) (err error) {
	if object.Type == gjson.Null {
		return nil
	}
	if !object.IsObject() {
		return Errorf(CodeInvalidParams, "invalid argument %s: expected an object", name)
	}
	isSeen := make([]bool, len(knownKeys))
	object.ForEach(func(key, _ gjson.Result) bool {
		index := slices.IndexFunc(knownKeys, func(known string) bool { return strings.EqualFold(known, key.Str) })
		switch {
		case index < 0 && permitsOtherKeys:
		case index < 0:
			err = Errorf(CodeInvalidParams, "invalid argument %s: unknown field %.40q, expected one of [%s]", name, key.Str, strings.Join(knownKeys, ", "))
		case key.Str != knownKeys[index]:
			err = Errorf(CodeInvalidParams, "invalid argument %s: unknown field %q, expected %q", name, key.Str, knownKeys[index])
		case isSeen[index]:
			err = Errorf(CodeInvalidParams, "invalid argument %s: field %q occurs twice", name, key.Str)
		default:
			isSeen[index] = true
		}
		return err == nil
	})
	return err
}
