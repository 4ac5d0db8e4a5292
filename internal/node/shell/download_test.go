package shell

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

func TestBlockThatDoesNotDecodeIsLoggedOnce(t *testing.T) {
	var log strings.Builder
	p := &Process{Context: t.Context(), Logger: slog.New(slog.NewTextHandler(&log, nil))}
	for number, err := range []error{chainview.ErrUnavailable, chain.ErrMalformedEntry, chain.ErrMalformedEntry} {
		download := func(context.Context, uint64) (*chain.Block, error) { return nil, err }
		require.Nil(t, p.TryDownloadBlock(download, uint64(number)))
	}
	require.Regexp(t, `^time=\S+ level=ERROR .* block=1 error="malformed entry"\n$`, log.String())
}
