package scrub

import (
	"context"
	"io"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/storage/archive/archiveapi"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

func TestUnderReplicatedCountRespectsRetention(t *testing.T) {
	all, recent := history.Coverage{{First: 1, Last: 30}}, history.Coverage{{First: 21, Last: 30}}
	require.Zero(t, countUnderReplicated([]*archiveapi.Inventory{{RetentionFloor: 1, Blocks: all}, {RetentionFloor: 21, Blocks: recent}, {RetentionFloor: 21, Blocks: recent}}, 2, nil, 30), "only one producer retains the older blocks")
	require.Equal(t, uint64(20), countUnderReplicated([]*archiveapi.Inventory{{RetentionFloor: 1, Blocks: all}, {RetentionFloor: 1, Blocks: recent}, {RetentionFloor: 21, Blocks: recent}}, 2, nil, 30))
}

func TestUnderReplicatedCountNeedsEveryCopyOfAQuorum(t *testing.T) {
	var inventories []*archiveapi.Inventory
	for _, last := range []uint64{30, 10, 25, 20, 5} {
		inventories = append(inventories, &archiveapi.Inventory{RetentionFloor: 1, Blocks: history.Coverage{{First: 1, Last: last}}})
	}
	require.Equal(t, uint64(10), countUnderReplicated(inventories, 3, nil, 30))
}

func TestFailedPassRunsEveryCheckAndKeepsItsAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		passes := Open(filepath.Join(t.TempDir(), "progress"))
		fail := func(context.Context, diskio.Pacer, history.ScrubFilter) (int, error) { return 1, io.ErrUnexpectedEOF }
		succeed := func(context.Context, diskio.Pacer, history.ScrubFilter) (int, error) { return 2, nil }
		time.Sleep(time.Minute)
		require.ErrorIs(t, passes.RunPass(t.Context(), nil, fail, succeed), io.ErrUnexpectedEOF)
		require.Equal(t, Status{Age: time.Minute, CorruptFileCount: 3}, passes.GetStatus())
		require.NoError(t, passes.RunPass(t.Context(), nil, succeed))
		require.Equal(t, Status{CorruptFileCount: 5}, passes.GetStatus())
	})
}

// runShortProcesses runs background passes in processes that live for 12.5 s, until 100 s have passed. One check has a file
// for each of readDurations. It returns the files that were read whole, in order, and the age at the end.
func runShortProcesses(t *testing.T, readDurations ...time.Duration) (readKeys []uint64, age time.Duration) {
	path := filepath.Join(t.TempDir(), "progress")
	check := func(ctx context.Context, _ diskio.Pacer, isDue history.ScrubFilter) (int, error) {
		for index, duration := range readDurations {
			if key := uint64(index + 1); isDue(key) {
				if err := ctxtime.Sleep(ctx, duration); err != nil {
					return 0, err
				}
				readKeys = append(readKeys, key)
			}
		}
		return 0, nil
	}
	for range 8 {
		ctx, cancel := context.WithTimeout(t.Context(), 12500*time.Millisecond)
		for passes := Open(path); ctx.Err() == nil; {
			_ = passes.RunBackgroundPass(ctx, 15*time.Second, nil, check)
		}
		cancel()
	}
	return readKeys, Open(path).GetStatus().Age
}

func TestBackgroundPassResumesAfterRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readKeys, age := runShortProcesses(t, 6*time.Second, 6*time.Second, 6*time.Second, 6*time.Second)
		require.Equal(t, []uint64{1, 2, 3, 4, 1, 2, 3, 4}, readKeys)
		require.Equal(t, 13*time.Second, age, "the second pass ends after 87 s")
	})
}

func TestFileThatOutlastsTwoProcessesIsSkippedAndKeepsTheAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readKeys, age := runShortProcesses(t, time.Second, time.Minute, time.Second)
		require.Equal(t, []uint64{1, 3, 1, 3, 1}, readKeys)
		require.Equal(t, 100*time.Second, age)
	})
}
