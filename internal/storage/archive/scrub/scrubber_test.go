package scrub

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

func TestUnderReplicatedCountRespectsRetention(t *testing.T) {
	all, recent := history.Coverage{{First: 1, Last: 30}}, history.Coverage{{First: 21, Last: 30}}
	require.Zero(t, countUnderReplicated([]*archiveapi.Inventory{{RetentionFloor: 1, Blocks: all}, {RetentionFloor: 21, Blocks: recent}, {RetentionFloor: 21, Blocks: recent}}, 1, 30), "only one producer retains the older blocks")
	require.Equal(t, uint64(20), countUnderReplicated([]*archiveapi.Inventory{{RetentionFloor: 1, Blocks: all}, {RetentionFloor: 1, Blocks: recent}, {RetentionFloor: 21, Blocks: recent}}, 1, 30))
}

func TestFailedPassRunsEveryCheckAndKeepsItsAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		passes := New()
		fail := func(context.Context, diskio.Pacer) (int, error) { return 1, io.ErrUnexpectedEOF }
		succeed := func(context.Context, diskio.Pacer) (int, error) { return 2, nil }
		time.Sleep(time.Minute)
		require.ErrorIs(t, passes.RunPass(t.Context(), nil, fail, succeed), io.ErrUnexpectedEOF)
		require.Equal(t, Status{Age: time.Minute, CorruptFileCount: 3}, passes.GetStatus())
		require.NoError(t, passes.RunPass(t.Context(), nil, succeed))
		require.Equal(t, Status{CorruptFileCount: 5}, passes.GetStatus())
	})
}
