package config

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"

	"github.com/zamora-pay/zanzibar/internal/base/textfile"
)

// DecodeTOML decodes contents into target, all of whose keys are in lower case. It refuses any other key,
// and its errors name the line and the field.
func DecodeTOML(contents []byte, target any) error {
	contents, err := textfile.ConvertToUTF8(contents)
	if err != nil {
		return err
	}
	// The decoder matches keys in any case, so Chain_ID would silently replace chain_id. It reports the syntax errors.
	var parser unstable.Parser
	for parser.Reset(contents); parser.NextExpression(); {
		if err := validateKeyCase(&parser, parser.Expression()); err != nil {
			return err
		}
	}
	err = toml.NewDecoder(bytes.NewReader(contents)).DisallowUnknownFields().Decode(target)
	var unknownFields *toml.StrictMissingError
	var decodeError *toml.DecodeError
	switch {
	case errors.As(err, &unknownFields):
		first := &unknownFields.Errors[0]
		line, _ := first.Position()
		return fmt.Errorf("line %d: unknown field %s", line, strings.Join(first.Key(), "."))
	case errors.As(err, &decodeError):
		line, _ := decodeError.Position()
		if key := decodeError.Key(); len(key) > 0 {
			return fmt.Errorf("line %d: field %s: %w", line, strings.Join(key, "."), err)
		}
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

// validateKeyCase refuses the first key in or below node that is not in lower case.
func validateKeyCase(parser *unstable.Parser, node *unstable.Node) error {
	if key := string(node.Data); node.Kind == unstable.Key && key != strings.ToLower(key) {
		return fmt.Errorf("line %d: unknown field %s; field names are in lower case", parser.Shape(node.Raw).Start.Line, key)
	}
	for children := node.Children(); children.Next(); {
		if err := validateKeyCase(parser, children.Node()); err != nil {
			return err
		}
	}
	return nil
}

// validateHostPort checks that value is host:port. An empty host is valid only for listening.
func validateHostPort(field, value string, needsHost bool) error {
	if value == "" {
		return fmt.Errorf("field %s is missing", field)
	}
	host, portText, err := net.SplitHostPort(value)
	port, portError := strconv.ParseUint(portText, 10, 16)
	if err != nil || portError != nil || needsHost && (host == "" || port == 0) {
		return fmt.Errorf("field %s is %q, expected host:port", field, value)
	}
	return nil
}
