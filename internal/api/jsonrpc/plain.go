package jsonrpc

import (
	"math/bits"
	"strings"
)

// Nearly every request is plain: an object with the four standard members, whose values are scalars or, for params, an
// array of scalars. Its strings are printable ASCII without escapes, and its numbers are unsigned integers.
// The functions of this file validate and parse such a request in one pass. They decline any other text, valid or not,
// which then takes the general parser, so no error is decided here.
//
// Each skip function takes the index at which a value starts, and returns the index after it, or notPlain.

const (
	notPlain = -1
	// plainDepth is the nesting depth of a batch of plain requests.
	plainDepth = 3
)

// splitPlainBatch appends the requests of message to elements, if it is an array of at most maxCount plain requests.
func splitPlainBatch(message string, maxCount int, elements []string) (_ []string, isPlain bool) {
	for separator, rest := byte('['), message; getByte(rest, 0) == separator && len(elements) < maxCount; {
		rest = rest[skipSpaces(rest, 1):]
		_, length := scanPlainRequest(rest)
		if length == notPlain {
			break
		}
		elements = append(elements, rest[:length])
		separator, rest = ',', rest[length:]
		if isLastText(rest, "]") {
			return elements, true
		}
	}
	return nil, false
}

// parsePlainMessage parses a message that is one plain request.
func parsePlainMessage(message string) (_ request, isPlain bool) {
	parsed, length := scanPlainRequest(message)
	return parsed, length != notPlain && isLastText(message[length:], "")
}

// isLastText permits the newline that json.Encoder appends.
func isLastText(rest, expected string) bool { return strings.TrimSuffix(rest, "\n") == expected }

// scanPlainRequest parses the valid, plain request at the start of text. It returns its length, or notPlain.
func scanPlainRequest(text string) (parsed request, length int) {
	hasVersion, index := false, 0
	for separator := byte('{'); getByte(text, index) == separator; separator = ',' {
		keyStart := skipSpaces(text, index+1)
		keyEnd := skipPlainString(text, keyStart)
		if keyEnd == notPlain || getByte(text, keyEnd) != ':' {
			return request{}, notPlain
		}
		key, start := text[keyStart:keyEnd], skipSpaces(text, keyEnd+1)
		if key == `"params"` {
			index = skipPlainArray(text, start)
		} else {
			index = skipPlainScalar(text, start)
		}
		if index == notPlain {
			return request{}, notPlain
		}
		value := text[start:index]
		switch {
		case key == `"params"`:
			parsed.params = value
		case key == `"jsonrpc"`:
			hasVersion = value == `"2.0"`
		case key == `"method"` && value[0] == '"':
			parsed.method = value[1 : len(value)-1]
		case key == `"id"` && value != "true" && value != "false":
			parsed.id = value
		default:
			return request{}, notPlain
		}
	}
	isValid := hasVersion && parsed.method != "" && len(parsed.method) <= maxMethodBytes && len(parsed.id) <= maxIDBytes
	if !isValid || getByte(text, index) != '}' {
		return request{}, notPlain
	}
	return parsed, index + 1
}

// getByte returns 0 past the end of text.
func getByte(text string, index int) byte {
	if index < len(text) {
		return text[index]
	}
	return 0
}

func skipSpaces(text string, index int) int {
	for getByte(text, index) == ' ' {
		index++
	}
	return index
}

func skipPlainArray(text string, index int) int {
	if strings.HasPrefix(text[index:], "[]") {
		return index + len("[]")
	}
	for separator := byte('['); getByte(text, index) == separator; separator = ',' {
		index = skipPlainScalar(text, skipSpaces(text, index+1))
		if index == notPlain {
			return notPlain
		}
		if getByte(text, index) == ']' {
			return index + 1
		}
	}
	return notPlain
}

// skipPlainScalar leaves it to the caller to check the byte after the value.
func skipPlainScalar(text string, index int) int {
	switch first := getByte(text, index); {
	case first == '"':
		return skipPlainString(text, index)
	case first == '0':
		return index + 1
	case isDigit(first):
		for isDigit(getByte(text, index)) {
			index++
		}
		return index
	}
	for _, literal := range [...]string{nullJSON, "true", "false"} {
		if strings.HasPrefix(text[index:], literal) {
			return index + len(literal)
		}
	}
	return notPlain
}

func isDigit(character byte) bool { return character >= '0' && character <= '9' }

func skipPlainString(text string, index int) int {
	const wordBytes = 8
	if getByte(text, index) != '"' {
		return notPlain
	}
	index++
	for ; index+wordBytes <= len(text); index += wordBytes {
		marks := markSpecialBytes(loadWord(text[index : index+wordBytes]))
		if marks != 0 {
			index += bits.TrailingZeros64(marks) / wordBytes
			break
		}
	}
	for isPlainCharacter(getByte(text, index)) {
		index++
	}
	if getByte(text, index) != '"' {
		return notPlain
	}
	return index + 1
}

func isPlainCharacter(character byte) bool {
	return character >= ' ' && character < 0x80 && character != '"' && character != '\\'
}

// loadWord returns the first eight bytes of text, in little-endian order. The compiler makes it one load.
func loadWord(text string) uint64 {
	_ = text[7]
	return uint64(text[0]) | uint64(text[1])<<8 | uint64(text[2])<<16 | uint64(text[3])<<24 |
		uint64(text[4])<<32 | uint64(text[5])<<40 | uint64(text[6])<<48 | uint64(text[7])<<56
}

// markSpecialBytes returns a word whose lowest set bit lies in the first byte of word that is no plain character, or 0.
// Only such a byte borrows in a subtraction, so the bytes before it stay unmarked.
func markSpecialBytes(word uint64) uint64 {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	controls := word - ones*' '
	quotes := (word ^ ones*'"') - ones
	backslashes := (word ^ ones*'\\') - ones
	return (word | controls | quotes | backslashes) & highBits
}
