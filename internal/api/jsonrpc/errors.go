package jsonrpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
)

// The error codes of JSON-RPC 2.0 and EIP-1474.
const (
	CodeParseError     = -32700
	CodeInvalidRequest = -32600
	CodeMethodNotFound = -32601
	CodeInvalidParams  = -32602
	CodeInternalError  = -32603
	// CodeInvalidInput is a validation error of well-formed parameters.
	CodeInvalidInput = -32000
	// CodeNotFound reports data that has expired or was pruned.
	CodeNotFound = -32001
	// CodeOutcomeUnknown means that a payment was forwarded and got no answer.
	CodeOutcomeUnknown = -32002
	// CodeUnavailable means "not taken, try again or elsewhere".
	CodeUnavailable = -32005
	// CodeNotConfirmed, from EIP-7966, means that a payment is accepted, and was not confirmed in time.
	CodeNotConfirmed = 4
	// CodeUnauthorized, from EIP-1193, means that the caller's token does not permit the call.
	CodeUnauthorized = 4100
)

// Error is a JSON-RPC error object. A handler's error of any other type is sent as CodeInternalError,
// or as CodeUnavailable if it is a cancellation.
type Error struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
	Data    any    `json:"data,omitempty"`
	// DataIfRetried replaces Data if the refusal of a payment becomes CodeOutcomeUnknown behind a balancer.
	DataIfRetried any `json:"-"`
	// encoded is set by Preencode.
	encoded []byte
}

// Preencode returns e with its encoding stored, for an error that many calls get. A copy may change only DataIfRetried.
func (e Error) Preencode() Error {
	e.encoded = e.encode()
	return e
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an Error with a formatted message.
func Errorf(code int, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

var errShuttingDown = Errorf(CodeUnavailable, "the node is shutting down")

func convertError(err error) *Error {
	if rpcError, ok := errors.AsType[*Error](err); ok {
		return rpcError
	}
	if errors.Is(err, context.Canceled) {
		return &Error{Code: CodeUnavailable, Message: err.Error()}
	}
	return &Error{Code: CodeInternalError, Message: err.Error()}
}

// encode truncates a message that quotes a long parameter, because an error needs no room in the response budget.
func (e *Error) encode() []byte {
	if e.encoded != nil {
		return e.encoded
	}
	truncated := *e
	for maxBytes := batchResultBytes; ; maxBytes /= 2 {
		if len(e.Message) > maxBytes {
			truncated.Message = strings.ToValidUTF8(e.Message[:maxBytes], "") + "..."
		}
		encoded, _ := json.Marshal(&truncated) // Data holds only strings and integers.
		if len(encoded) <= batchResultBytes || maxBytes == 0 {
			return encoded
		}
	}
}
