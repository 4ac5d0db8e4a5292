package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestChangeListRefusesAFrozenGateway(t *testing.T) {
	genesisJSON, err := json.Marshal(chainfixture.NewNetwork(1).Genesis)
	require.NoError(t, err)
	genesisPath := filepath.Join(t.TempDir(), "genesis.json")
	require.NoError(t, os.WriteFile(genesisPath, genesisJSON, 0o600))
	results := map[string]string{"zanzibar_getGenesis": string(genesisJSON), "zanzibar_getConfigChanges": "[]", "eth_getHeaderByNumber": `{"number":"0x5","timestamp":"0x5"}`}
	frozen := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var call struct{ Method string }
		_ = json.NewDecoder(request.Body).Decode(&call) // The command may have timed out.
		fmt.Fprintf(writer, `{"jsonrpc":"2.0","id":1,"result":%s}`, results[call.Method])
	}))
	defer frozen.Close()
	command := newRootCommand()
	command.SetOut(io.Discard)
	command.SetArgs([]string{"change", "list", "--url", frozen.URL, "--genesis", genesisPath, "--timeout", "2s"})
	assert.ErrorIs(t, command.ExecuteContext(t.Context()), context.DeadlineExceeded)
}
