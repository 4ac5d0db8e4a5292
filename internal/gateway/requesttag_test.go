package gateway

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func TestRetryOfTheOriginalRequestIsNoRepeatOnAnotherNode(t *testing.T) {
	const originalTag, otherTag = 77, 78
	first, second := newOrderTest(), newOrderTest()
	content := first.network.SignPayment(2, 0, common.Address{1}, 1, nil)
	submit := func(g *orderTest, tag uint32) {
		g.Submit(g.now, &chainview.Submission{Payment: content, Timeout: time.Second, RequestTag: tag})
		g.deliver(&wire.Refusals{})
	}
	submit(first, originalTag)
	sequenced := *content
	sequenced.Origin = first.tracker.byHash[content.Hash].knownOrigin
	require.Equal(t, first.id.NewOrigin(originalTag), sequenced.Origin, "a light gateway finds its payments by role and index")

	// The first node has died with its answer.
	second.sequence(&sequenced)
	for _, tag := range []uint32{otherTag, originalTag, 0, originalTag} {
		submit(second, tag)
		completions := second.TakeCompletions()
		require.Len(t, completions, 1)
		require.NoError(t, completions[0].Error)
		require.Equal(t, tag != originalTag, completions[0].Record.IsRepeat, tag)
	}
}
