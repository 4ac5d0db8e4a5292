package archiveserver_test

import (
	"net/http"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/testing/archivetest"
)

func TestUploadOfTooManyBlocksIsRefusedBeforeItIsDecoded(t *testing.T) {
	producer := archivetest.NewChain(t, 1).Serve(t, 1, 1)
	encoded := chain.MustEncodeRLP(make([]chain.BlockCertificates, 1<<20))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.Equal(t, http.StatusBadRequest, archivetest.PostUpload(producer.Handler, encoded).Code)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(encoded)))
}
