package jsonrpc

import (
	"unicode/utf8"

	"github.com/tidwall/gjson"
)

const (
	nullJSON = "null"
	// maxIDBytes and maxMethodBytes bound what a response echoes.
	maxIDBytes     = 1024
	maxMethodBytes = 128
)

// request is one parsed call. Its strings point into the message.
type request struct {
	// id is the JSON text of the id, or empty for a notification.
	id     string
	method string
	// params is the JSON text of the parameters, or empty.
	params string
	// condition is the JSON text of the value that cutCondition has found, or empty.
	condition string
	// err is set if the request is not valid. Its id is then never empty.
	err *Error
}

// splitMessage validates a message and returns the JSON text of each request in it.
func splitMessage(message string, limits *Limits, elements []string) (_ []string, isBatch bool, _ *Error) {
	if limits.MaxNestingDepth >= plainDepth {
		batch, isPlain := splitPlainBatch(message, limits.MaxBatchCalls, elements)
		if isPlain {
			return batch, true, nil
		}
	}
	return splitAnyMessage(message, limits, elements)
}

// splitAnyMessage is splitMessage without the fast path of plain requests.
func splitAnyMessage(message string, limits *Limits, elements []string) (_ []string, isBatch bool, _ *Error) {
	if exceedsDepth(message, limits.MaxNestingDepth) {
		return nil, false, Errorf(CodeInvalidRequest, "request is nested deeper than max_nesting_depth %d", limits.MaxNestingDepth)
	}
	// A response echoes the id, and a client fails a WebSocket that carries a text frame of invalid UTF-8.
	if !utf8.ValidString(message) {
		return nil, false, Errorf(CodeParseError, "parse error: the request is not valid UTF-8")
	}
	if !gjson.Valid(message) {
		return nil, false, Errorf(CodeParseError, "parse error: the request is not valid JSON")
	}
	message = trimSpace(message)
	if message[0] != '[' {
		return append(elements, message), false, nil
	}
	for element, rest := cutValue(message[1:]); element != "" && len(elements) <= limits.MaxBatchCalls; element, rest = cutValue(rest) {
		elements = append(elements, element)
	}
	if len(elements) == 0 {
		return nil, false, Errorf(CodeInvalidRequest, "empty batch")
	}
	if len(elements) > limits.MaxBatchCalls {
		return nil, false, Errorf(CodeInvalidRequest, "batch too large: max_batch_calls is %d", limits.MaxBatchCalls)
	}
	return elements, true, nil
}

// parseRequest parses one element of a valid message.
func parseRequest(element string) request {
	parsed, isPlain := parsePlainMessage(element)
	if isPlain {
		return parsed
	}
	return parseAnyRequest(element)
}

// parseAnyRequest is parseRequest without the fast path of plain requests.
func parseAnyRequest(element string) request {
	var version, id, method, params gjson.Result
	if element[0] == '{' {
		for key, rest := cutValue(element[1:]); key != ""; key, rest = cutValue(rest) {
			var value string
			value, rest = cutValue(rest)
			switch parseValue(key).Str {
			case "jsonrpc":
				version = parseValue(value)
			case "id":
				id = parseValue(value)
			case "method":
				method = parseValue(value)
			case "params":
				params = parseValue(value)
			}
		}
	}
	parsed := request{id: id.Raw, method: method.Str}
	switch {
	case id.Type == gjson.JSON || id.IsBool() || len(id.Raw) > maxIDBytes:
		parsed.id = nullJSON
		parsed.err = Errorf(CodeInvalidRequest, "invalid request: id must be a string, a number or null, of at most %d bytes", maxIDBytes)
	case version.Str != "2.0":
		parsed.err = Errorf(CodeInvalidRequest, `invalid request: expected an object whose jsonrpc member is "2.0"`)
	case method.Str == "" || len(method.Str) > maxMethodBytes:
		parsed.err = Errorf(CodeInvalidRequest, "invalid request: method must be a string of 1 to %d bytes", maxMethodBytes)
	case params.Type != gjson.Null:
		parsed.params = params.Raw
	}
	if parsed.err != nil && parsed.id == "" {
		parsed.id = nullJSON
	}
	return parsed
}
