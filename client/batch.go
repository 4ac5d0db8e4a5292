package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// batchCall is one call of a JSON-RPC batch. callBatch decodes its answer into result, or sets err.
type batchCall struct {
	method string
	params []any
	result any
	err    error
}

// errRequestTooLarge means that a request exceeded a limit of the gateway or of a proxy, and that none of its calls ran.
var errRequestTooLarge = errors.New("the request exceeds a limit")

// callBatch makes calls in one request, so that one node behind a load balancer answers all of them. If that request
// is too large, it sends smaller ones in order, and lowers maxBatchCalls. The rpc package hides such a refusal.
func (g *gateway) callBatch(ctx context.Context, calls []*batchCall) {
	for len(calls) > 0 {
		count := min(len(calls), int(g.maxBatchCalls.Load()))
		err := g.postBatch(ctx, calls[:count])
		if errors.Is(err, errRequestTooLarge) && count > 1 {
			g.maxBatchCalls.Store(int64(count / 2))
			continue
		}
		if err != nil {
			for _, call := range calls {
				call.err = err
			}
			return
		}
		calls = calls[count:]
	}
}

type batchResponse struct {
	ID     int
	Result json.RawMessage
	Error  *Error
}

// postBatch returns an error that concerns the whole request.
func (g *gateway) postBatch(ctx context.Context, calls []*batchCall) error {
	requests := make([]any, len(calls))
	for index, call := range calls {
		requests[index] = map[string]any{"jsonrpc": "2.0", "id": index + 1, "method": call.method, "params": append([]any{}, call.params...)}
		call.err = errors.New("the batch response lacks this call")
	}
	body, err := g.postJSON(ctx, requests)
	if err != nil {
		return err
	}
	var responses []batchResponse
	if err := json.Unmarshal(body, &responses); err != nil {
		var refusal batchResponse
		if json.Unmarshal(body, &refusal) != nil || refusal.Error == nil {
			return err
		}
		if refusal.Error.Code == codeInvalidRequest {
			return fmt.Errorf("%w: %w", errRequestTooLarge, refusal.Error)
		}
		return refusal.Error
	}
	for _, response := range responses {
		if response.ID < 1 || response.ID > len(calls) {
			continue
		}
		if call := calls[response.ID-1]; response.Error != nil {
			call.err = response.Error
		} else {
			call.err = json.Unmarshal(response.Result, call.result)
		}
	}
	return nil
}

func (g *gateway) postJSON(ctx context.Context, value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, g.endpoint.String(), bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := g.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	switch {
	case response.StatusCode == http.StatusRequestEntityTooLarge:
		return nil, fmt.Errorf("%w: %s", errRequestTooLarge, response.Status)
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("%s: %.200s", response.Status, body)
	}
	return body, err
}
