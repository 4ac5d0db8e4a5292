package config

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// DecodeTOML decodes contents into target. It refuses unknown fields, and its errors name the line and the field.
func DecodeTOML(contents []byte, target any) error {
	err := toml.NewDecoder(bytes.NewReader(contents)).DisallowUnknownFields().Decode(target)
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
