package monitoring

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

func TestRunOfVoidMarksIsLoggedOnce(t *testing.T) {
	var log bytes.Buffer
	observer := voidObserver{logger: slog.New(slog.NewTextHandler(&log, nil))}
	var marks []chainview.Void
	for _, mark := range []chain.VoidMark{{Block: 5, Index: 7}, {Block: 6}, {Block: 7}, {Block: 8}, {Block: 12}, {Block: 13}} {
		marks = append(marks, chainview.Void{Mark: mark})
		observer.addMarks(marks)
	}
	_, markCount := observer.getVoids()
	require.EqualValues(t, len(marks), markCount)
	require.Equal(t, 2, strings.Count(log.String(), "void mark sealed"), log.String())
}
