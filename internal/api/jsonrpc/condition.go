package jsonrpc

import (
	"strings"

	"github.com/tidwall/gjson"
)

// ConditionHandler returns the error of a call whose condition does not hold. It obeys Call.Stage, as the handler of HandleStaged does.
type ConditionHandler func(call *Call, condition gjson.Result) error

// HandleCondition lets any read have one more parameter, at the end: an object whose first member is named key. The
// method's handler runs only if handler accepts that member's value, and does not see the parameter.
func (s *Server) HandleCondition(key string, handler ConditionHandler) {
	s.conditionKey, s.conditionHandler = `"`+key+`"`, handler
}

// cutCondition moves the condition of parsed, if it has one, out of its parameters.
func (s *Server) cutCondition(parsed *request) {
	if s.conditionHandler == nil || !strings.HasPrefix(parsed.params, "[") || !strings.Contains(parsed.params, s.conditionKey) {
		return
	}
	var last, afterLast string
	for value, rest := cutValue(parsed.params[1:]); value != ""; value, rest = cutValue(rest) {
		last, afterLast = value, rest
	}
	if last[0] != '{' {
		return
	}
	if key, rest := cutValue(last[1:]); key == s.conditionKey {
		parsed.condition, _ = cutValue(rest)
		parsed.params = parsed.params[:len(parsed.params)-len(afterLast)-len(last)] + "]"
	}
}
