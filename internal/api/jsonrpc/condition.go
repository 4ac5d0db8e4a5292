package jsonrpc

import (
	"strings"

	"github.com/tidwall/gjson"
)

// ConditionHandler returns the error of a call whose condition does not hold. It obeys Call.Stage, as the handler of HandleStaged does.
type ConditionHandler func(call *Call, condition gjson.Result) error

// HandleCondition lets any call have one more parameter, at the end: an object whose only member is named key. The
// method's handler does not see it. That of a read runs only if handler accepts that member's value.
func (s *Server) HandleCondition(key string, handler ConditionHandler) {
	s.conditionKey, s.conditionHandler = `"`+key+`"`, handler
}

// cutCondition moves the condition of parsed, if it has one, out of its parameters. It refuses a condition that shares its
// object with other members, because either they or the condition would be ignored.
func (s *Server) cutCondition(parsed *request) *Error {
	if s.conditionHandler == nil || !strings.HasPrefix(parsed.params, "[") || !strings.HasSuffix(strings.TrimRight(parsed.params, "] \t\r\n"), "}") {
		return nil
	}
	var last, afterLast string
	for value, rest := cutValue(parsed.params[1:]); value != ""; value, rest = cutValue(rest) {
		last, afterLast = value, rest
	}
	if last[0] != '{' {
		return nil
	}
	condition, memberCount := "", 0
	for key, rest := cutValue(last[1:]); key != ""; key, rest = cutValue(rest) {
		var value string
		if value, rest = cutValue(rest); key == s.conditionKey {
			condition = value
		}
		memberCount++
	}
	if condition == "" {
		return nil
	}
	if memberCount > 1 {
		return Errorf(CodeInvalidParams, "invalid argument %s: expected it as the only field of a separate, last parameter", s.conditionKey)
	}
	parsed.condition, parsed.params = condition, parsed.params[:len(parsed.params)-len(afterLast)-len(last)]+"]"
	return nil
}
