package sequencer

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func TestLargestEntryOfRejectionsFitsTheLeastRecordLimit(t *testing.T) {
	header := chain.EntryHeader{Kind: chain.KindNotice, ProtocolVersion: chain.ProtocolVersion2, Members: 7}
	payment := &chain.Payment{Sender: common.Address{1}, Envelope: &chain.SignedEnvelope{IntentID: common.Hash{1}}}
	cause := &rule.RefusalError{Reason: errors.New(strings.Repeat("x", math.MaxUint8))}
	notice := newRejection(&Request{Submission: wire.Submission{Payment: payment}}, cause, &header)
	require.Equal(t, payment.Envelope.IntentID, notice.IntentID)
	notices := slices.Repeat([]chain.Notice{notice}, chain.MaxNoticesPerEntry)
	require.LessOrEqual(t, len(chain.NewNoticeEntry(header, notices, chain.NullSigner{}).Encoded), chain.MinRecordByteLimit)
}
