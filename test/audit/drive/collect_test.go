package drive

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

func TestPaymentThatOnlyAReaderSawIsAccepted(t *testing.T) {
	directory := t.TempDir()
	writer, err := record.CreateWriter(filepath.Join(directory, "shard-0"))
	require.NoError(t, err)
	record.AppendRows(writer, record.CallsFile,
		record.Call{ID: 1, Outcome: record.OutcomeAccepted}, record.Call{ID: 2, Outcome: record.OutcomeUnknown}, record.Call{ID: 3, Outcome: record.OutcomeUnknown})
	writer.AppendJSON(record.ReadersFile, record.ReaderEvent{Type: "void", IDs: []record.PaymentID{3}})
	require.NoError(t, writer.Close())

	var ids []record.PaymentID
	require.NoError(t, scanAcceptedCalls(directory, func(call *record.Call) { ids = append(ids, call.ID) }))
	assert.Equal(t, []record.PaymentID{1, 3}, ids)
}
