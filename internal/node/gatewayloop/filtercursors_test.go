package gatewayloop

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// The producers answer in the order of their indexes.
func TestFilterCursorIsTheNewestOfAQuorumThatHasOne(t *testing.T) {
	const down, outdated = -1, -2
	members := chainfixture.NewNetwork(1).GetSchedule().GetMembers(1)
	for name, test := range map[string]struct {
		nextBlocks [3]int
		expected   uint64
		err        error
	}{
		"one missed the write":               {[3]int{5, 9, down}, 9, nil},
		"one missed it, and one restarted":   {[3]int{5, 0, 9}, 9, nil},
		"one restarted, and one is down":     {[3]int{0, 9, down}, 9, nil},
		"all restarted":                      {[3]int{0, 0, 0}, 0, nil},
		"no quorum":                          {[3]int{9, down, down}, 9, chainview.ErrUnavailable},
		"one runs an earlier release":        {[3]int{outdated, 9, 9}, 9, nil},
		"one does, and another is down":      {[3]int{outdated, 9, down}, 9, chainview.ErrUnavailable},
		"a majority runs an earlier release": {[3]int{outdated, 9, outdated}, 9, chainview.ErrNoFilterCursors},
	} {
		synctest.Test(t, func(t *testing.T) {
			merge := func(_ context.Context, producer wire.NodeID) (chainview.FilterCursor, error) {
				time.Sleep(time.Duration(producer.Index) * time.Millisecond)
				switch nextBlock := test.nextBlocks[producer.Index]; nextBlock {
				case down:
					return chainview.FilterCursor{}, errors.New("connection refused")
				case outdated:
					return chainview.FilterCursor{}, chainview.ErrNoFilterCursors
				default:
					return chainview.FilterCursor{NextBlock: uint64(nextBlock)}, nil
				}
			}
			cursor, err := mergeAtQuorum(t.Context(), members, merge)
			require.ErrorIs(t, err, test.err, name)
			require.Equal(t, test.expected, cursor.NextBlock, name)
			time.Sleep(time.Second)
		})
	}
}
