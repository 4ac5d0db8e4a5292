package rotation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

func TestShortSilenceRaisesTheTimeoutForAWhile(t *testing.T) {
	d, l := failureDetector{timing: new(NewTiming(chain.NewDefaultGenesis()))}, &link{}
	d.admitStatus(at(0), l, true)
	require.True(t, d.isReachable(at(149), l))
	require.False(t, d.isReachable(at(150), l))

	d.admitStatus(at(200), l, true)
	require.Equal(t, 250*time.Millisecond, d.getTimeout())
	d.expireBackoff(at(5201))
	d.admitStatus(at(5201), l, true)
	require.Equal(t, 150*time.Millisecond, d.getTimeout(), "a long silence was a real failure")
}

func TestWithheldStatusIsNotRecent(t *testing.T) {
	d, l := failureDetector{timing: new(NewTiming(chain.NewDefaultGenesis()))}, &link{}
	d.admitStatus(at(0), l, true)
	d.measureStatus(at(2000), l, at(25), at(0), false)
	require.False(t, d.isRecent(at(2000), l, at(25)))
	d.measureStatus(at(2000), l, at(1990), at(0), false)
	require.True(t, d.isRecent(at(2000), l, at(1990)))
}
