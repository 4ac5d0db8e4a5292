package sequencer

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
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

// The block is not empty, as on a chain where a hold expires or a parked payment resumes at the start of each block.
func TestLargePaymentFitsABlockOfTheLeastByteLimit(t *testing.T) {
	l := newLeader()
	l.genesis.BlockByteLimit = chain.MinRecordByteLimit
	l.chain.Ledger().GetSchedule().Genesis.BlockByteLimit = chain.MinRecordByteLimit
	l.requireBatch(t, l.submitTransfer(0, 0, 0))
	input, err := contract.Authority.Pack("isFrozen", common.Address{1})
	require.NoError(t, err)
	call := l.network.SignPayment(1, 0, contract.AuthorityAddress, 0, append(input, make([]byte, 10_000)...))
	l.submit(call, 0)
	l.requireBatch(t)
	require.Len(t, l.TakeRefused(l.now), 1, "a large call must be executed, which refuses this one")

	l.requireBatch(t, l.submitTransfer(2, 0, chain.MaxPaymentBytes-130))
	l.now += time.Second
	l.submitTransfer(3, 0, 10_000)
	l.requireBatch(t, l.submitTransfer(4, 0, 0))
}
