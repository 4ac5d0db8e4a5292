package pipeline

import (
	"bytes"
	"math"

	"github.com/valyala/fastjson"
)

const responsePrefix = `{"jsonrpc":"2.0","id":`

// Response is the answer to one call. One in the layout of a Zanzibar node is parsed only on demand.
type Response struct {
	// RawResult is the unchecked text of the result and what follows it, or nil if the layout is another.
	RawResult []byte

	value   *fastjson.Value
	message []byte
	parser  *fastjson.Parser
}

// Parse returns the whole response, or nil if it is malformed.
func (r Response) Parse() *fastjson.Value {
	if r.RawResult == nil {
		return r.value
	}
	return ParseJSON(r.parser, r.message)
}

// cutResult splits a single, successful response whose members are in the usual order. Otherwise result is nil.
func cutResult(message []byte) (id uint64, result []byte) {
	rest, isSingle := bytes.CutPrefix(message, []byte(responsePrefix))
	digitCount := 0
	for ; digitCount < len(rest) && rest[digitCount]-'0' < 10 && id <= math.MaxUint32; digitCount++ {
		id = id*10 + uint64(rest[digitCount]-'0')
	}
	result, hasResult := bytes.CutPrefix(rest[digitCount:], []byte(`,"result":`))
	if !isSingle || digitCount == 0 || !hasResult {
		return 0, nil
	}
	return id, result
}

// yieldResponses yields each response in message for whose id claim returns true.
func yieldResponses(
	parser *fastjson.Parser, message []byte, claim func(uint32) bool, yield func(uint32, Response) bool,
) {
	// No string can hold this separator, and no result has a member jsonrpc.
	const separator = "}," + responsePrefix
	if bytes.HasPrefix(message, []byte("["+responsePrefix)) && bytes.HasSuffix(message, []byte("}]")) {
		message = message[len("[") : len(message)-len("]")]
		for end := bytes.Index(message, []byte(separator)); end >= 0; end = bytes.Index(message, []byte(separator)) {
			yieldResponse(parser, message[:end+len("}")], claim, yield)
			message = message[end+len("},"):]
		}
	}
	yieldResponse(parser, message, claim, yield)
}

// yieldResponse is yieldResponses for one response, or for a batch in another layout.
func yieldResponse(
	parser *fastjson.Parser, message []byte, claim func(uint32) bool, yield func(uint32, Response) bool,
) {
	if id, result := cutResult(message); result != nil {
		if id <= math.MaxUint32 && claim(uint32(id)) {
			yield(uint32(id), Response{RawResult: result, message: message, parser: parser})
		}
		return
	}
	parsed := ParseJSON(parser, message)
	responses := parsed.GetArray()
	if responses == nil {
		responses = []*fastjson.Value{parsed}
	}
	for _, response := range responses {
		member := response.Get("id")
		if member == nil {
			continue
		}
		id, err := member.Uint64()
		if err == nil && id <= math.MaxUint32 && claim(uint32(id)) {
			yield(uint32(id), Response{value: response})
		}
	}
}
