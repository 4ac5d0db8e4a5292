package audit_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

// alteredBlockOffsets is the number of evenly spaced digits of a raw block that are altered, one at a time.
const alteredBlockOffsets = 64

// substitution is the result that a proxy gives to the calls of one method whose first parameter is parameter.
type substitution struct {
	method, parameter string
	result            any
}

// requireRefusal runs `zanzibar verify` through a proxy that applies s. It returns an error unless the command
// received the substituted result and exited with 1.
func (c *devnetCluster) requireRefusal(s substitution, arguments ...string) error {
	var isDelivered atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if call := gjson.ParseBytes(body); call.Get("method").Str == s.method && call.Get("params.0").Str == s.parameter {
			isDelivered.Store(true)
			body, err = json.Marshal(map[string]any{"jsonrpc": "2.0", "id": call.Get("id").Value(), "result": s.result})
		} else if err == nil {
			body, err = postJSON(c.urls["gateway-0"], body)
		}
		if err != nil {
			writer.WriteHeader(http.StatusBadGateway)
		}
		_, _ = writer.Write(body) // The command may have exited.
	}))
	defer proxy.Close()
	output, err := c.runZanzibar(append([]string{"verify", "--url", proxy.URL}, arguments...)...)
	var exit *exec.ExitError
	switch {
	case !isDelivered.Load():
		return fmt.Errorf("the command did not call %s(%s): %w", s.method, s.parameter, err)
	case err == nil:
		return fmt.Errorf("%w: %s", errAccepted, output)
	case errors.As(err, &exit) && exit.ExitCode() == 1 && !strings.Contains(output, "valid:"):
		return nil
	}
	return err
}

var errAccepted = errors.New("the answer was accepted")

// alterDigit returns text with another hexadecimal digit at index.
func alterDigit(text string, index int) string {
	digit, _ := strconv.ParseUint(text[index:index+1], 16, 4) // Any other character becomes 1.
	return text[:index] + strconv.FormatUint(digit^1, 16) + text[index+1:]
}

// listAlterations returns, by JSON path, every copy of value in which one string is altered, or one element of a list
// is missing or replaced by its predecessor.
func listAlterations(value any) map[string]any {
	alterations := map[string]any{}
	switch value := value.(type) {
	case string:
		alterations[""] = alterDigit(value, len(value)-1)
	case map[string]any:
		for key, field := range value {
			for path, altered := range listAlterations(field) {
				object := maps.Clone(value)
				object[key], alterations["."+key+path] = altered, object
			}
		}
	case []any:
		for index, element := range value {
			replacements := listAlterations(element)
			if index > 0 {
				replacements[" is a repeat"] = value[index-1]
			}
			for path, altered := range replacements {
				alterations[fmt.Sprintf("[%d]%s", index, path)] = slices.Replace(slices.Clone(value), index, index+1, altered)
			}
			alterations[fmt.Sprintf("[%d] is missing", index)] = slices.Delete(slices.Clone(value), index, index+1)
		}
	}
	return alterations
}

// checkAlterations requires a refusal of each alteration. The true answer must be accepted, which shows that the check can fail.
func (c *devnetCluster) checkAlterations(t *testing.T, original substitution, alterations map[string]any, arguments ...string) {
	require.ErrorIs(t, c.requireRefusal(original, arguments...), errAccepted)
	var group errgroup.Group
	group.SetLimit(min(runtime.NumCPU(), 8))
	for path, result := range alterations {
		group.Go(func() error {
			assert.NoError(t, c.requireRefusal(substitution{original.method, original.parameter, result}, arguments...), "%s: %s", original.method, path)
			return nil
		})
	}
	require.NoError(t, group.Wait())
	t.Logf("%d alterations of %s", len(alterations), original.method)
}

// checkAlteredProofs needs at least two final payments.
func (c *devnetCluster) checkAlteredProofs(t *testing.T, payments []payment) {
	url := c.urls["gateway-0"]
	for _, method := range []string{record.MethodPreconfirmation, record.MethodPaymentProof} {
		// A payment can become final without a preconfirmation.
		proofs := map[string]any{}
		for _, p := range payments {
			if result := callMethod(t, url, method, p.hash).Get("result"); result.IsObject() {
				proofs[p.hash] = result.Value()
			}
		}
		hashes := slices.Sorted(maps.Keys(proofs))
		require.GreaterOrEqual(t, len(hashes), 2, "payments for which %s gave a proof", method)
		alterations := listAlterations(proofs[hashes[0]])
		// Without the newest of its two changes, a proof stays valid unless that key signed it. checkReplacedKey covers that omission.
		delete(alterations, ".configChanges[1] is missing")
		alterations["the proof of another payment"] = proofs[hashes[1]]
		c.checkAlterations(t, substitution{record.MethodPaymentProof, hashes[0], proofs[hashes[0]]}, alterations, hashes[0])
	}
}

// checkAlteredBlock audits the chain up to the block number, once for each alteration of that block.
func (c *devnetCluster) checkAlteredBlock(t *testing.T, number string) {
	const method = "zanzibar_getRawBlock"
	url := c.urls["gateway-0"]
	block := callMethod(t, url, method, number).Get("result").Str
	alterations := map[string]any{"the next block": callMethod(t, url, method, hexutil.Uint64(hexutil.MustDecodeUint64(number)+1)).Get("result").Str, "no entry": "0xc0"}
	for step := range alteredBlockOffsets {
		index := len(block) - 1 - step*(len(block)-2)/alteredBlockOffsets
		alterations[fmt.Sprint("digit ", index)] = alterDigit(block, index)
	}
	c.checkAlterations(t, substitution{method, number, block}, alterations, "--to-block", number)
}
