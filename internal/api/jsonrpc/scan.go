package jsonrpc

import (
	"strings"

	"github.com/tidwall/gjson"
)

// Most of a payment request is one long string. These functions skip a string with one vectorized
// search, where gjson would visit each of its bytes again at every level of nesting.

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

func trimSpace(text string) string {
	for text != "" && text[0] <= ' ' {
		text = text[1:]
	}
	return text
}

// cutValue returns the next element, key or member value of an array or object, or "" at its end. text
// is a part of valid JSON that starts after the opening bracket, or is the rest of the previous call.
func cutValue(text string) (value, rest string) {
	if text = trimSpace(text); text[0] == ',' || text[0] == ':' {
		text = trimSpace(text[1:])
	}
	for index, depth := 0, 0; ; index++ {
		switch text[index] {
		case '"':
			index = findClosingQuote(text, index)
		case '[', '{':
			depth++
		case ']', '}':
			if depth == 0 {
				return text[:index], text[index:]
			}
			depth--
		case ',', ':', ' ', '\t', '\r', '\n':
			if depth == 0 {
				return text[:index], text[index:]
			}
		}
	}
}

// parseValue is gjson.Parse for a result of cutValue.
func parseValue(value string) gjson.Result {
	if value[0] == '"' && strings.IndexByte(value, '\\') < 0 {
		return gjson.Result{Type: gjson.String, Raw: value, Str: value[1 : len(value)-1]}
	}
	return gjson.Parse(value)
}
