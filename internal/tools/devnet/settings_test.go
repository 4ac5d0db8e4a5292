package devnet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func TestRetentionReachesOnlyTheProducersAndLastsUntilItIsChanged(t *testing.T) {
	saved, err := resolveSettings(&Options{RetentionBlocks: new(uint64(60))}, nil, nil)
	require.NoError(t, err)
	resumed, err := resolveSettings(&Options{}, &saved, nil)
	require.NoError(t, err)
	layout, err := newLayout(resumed, false)
	require.NoError(t, err)
	require.EqualValues(t, 60, layout.buildConfiguration(wire.Producer(1)).RetentionBlocks)
	require.Zero(t, layout.buildConfiguration(wire.NodeID{Role: wire.RoleGateway}).RetentionBlocks)

	changed, err := resolveSettings(&Options{RetentionBlocks: new(uint64(0))}, &saved, nil)
	require.NoError(t, err)
	require.Zero(t, changed.RetentionBlocks)
}
