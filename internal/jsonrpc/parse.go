package jsonrpc

import (
	"strings"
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
	// err is set if the request is not valid. Its id is then never empty.
	err *Error
}

// splitMessage validates a message and returns the JSON text of each request in it.
func splitMessage(message string, limits *Limits, elements []string) (_ []string, isBatch bool, _ *Error) {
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
	root := gjson.Parse(message)
	if !root.IsArray() {
		return append(elements, message), false, nil
	}
	root.ForEach(func(_, element gjson.Result) bool {
		elements = append(elements, element.Raw)
		return len(elements) <= limits.MaxBatchCalls
	})
	if len(elements) == 0 {
		return nil, false, Errorf(CodeInvalidRequest, "empty batch")
	}
	if len(elements) > limits.MaxBatchCalls {
		return nil, false, Errorf(CodeInvalidRequest, "batch too large: max_batch_calls is %d", limits.MaxBatchCalls)
	}
	return elements, true, nil
}

// exceedsDepth reports whether arrays and objects in text are nested more than maxDepth deep.
func exceedsDepth(text string, maxDepth int) bool {
	depth := 0
	for index := 0; index < len(text); index++ {
		switch text[index] {
		case '[', '{':
			if depth++; depth > maxDepth {
				return true
			}
		case ']', '}':
			depth--
		case '"':
			index = findClosingQuote(text, index)
		}
	}
	return false
}

// findClosingQuote returns the index of the quote that ends the string opened at index, or len(text).
func findClosingQuote(text string, index int) int {
	for {
		distance := strings.IndexByte(text[index+1:], '"')
		if distance < 0 {
			return len(text)
		}
		index += 1 + distance
		if backslashCount := index - len(strings.TrimRight(text[:index], `\`)); backslashCount%2 == 0 {
			return index
		}
	}
}

// parseRequest parses one element of a valid message.
func parseRequest(element string) request {
	var version, id, method, params gjson.Result
	if object := gjson.Parse(element); object.IsObject() {
		object.ForEach(func(key, value gjson.Result) bool {
			switch key.Str {
			case "jsonrpc":
				version = value
			case "id":
				id = value
			case "method":
				method = value
			case "params":
				params = value
			}
			return true
		})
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
