package sequencer

import (
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

const (
	// requestWallet has no holds that are due.
	requestWallet = chainfixture.WalletCount - 1
	dueHoldCount  = requestWallet * rule.MaxOpenHoldCount
	stepsPerBlock = 20
)

func (l *leader) submitHold(t *testing.T, payer, nonce, expiresAt uint64, suffixBytes int) common.Hash {
	input, err := contract.Holds.Pack("authorize",
		common.BigToHash(new(big.Int).SetUint64(nonce)), common.Address{1}, common.Address{}, big.NewInt(1), expiresAt)
	require.NoError(t, err)
	input = append(input, make([]byte, suffixBytes)...)
	return l.submit(l.network.SignPayment(payer, nonce, contract.HoldsAddress, 0, input), 0)
}

// newLeaderWithDueHolds returns a leader with the least byte limits, at the start of the first block in which
// dueHoldCount holds are due.
func newLeaderWithDueHolds(t *testing.T) *leader {
	const expiresAt = 100
	l := newLeader()
	for payer := range uint64(requestWallet) {
		for nonce := range uint64(rule.MaxOpenHoldCount) {
			l.submitHold(t, payer, nonce, expiresAt, 0)
		}
	}
	for len(l.cutHashes()) > 0 {
	}
	require.Empty(t, l.TakeRefused(l.now))
	l.getUnixTime = func() uint64 { return expiresAt }
	l.Seal(l.chain.Head().Position())
	l.genesis.BlockByteLimit = chain.MinRecordByteLimit
	l.chain.Ledger().GetSchedule().Genesis.BlockByteLimit = chain.MinRecordByteLimit
	return l
}

// runBlock calls submit and cuts a batch in each step of one interval, and returns the number of expiries.
func (l *leader) runBlock(t *testing.T, submit func(step int)) (expiryCount int) {
	for step := range stepsPerBlock {
		submit(step)
		if batch, _ := l.CutBatch(l.now); batch != nil {
			require.LessOrEqual(t, len(batch.Encoded), chain.MinRecordByteLimit)
			for _, payment := range chain.IteratePayments([]*chain.Entry{batch}) {
				if rule.IsExpiry(payment) {
					expiryCount++
				}
			}
		}
		l.now += l.genesis.Interval() / stepsPerBlock
	}
	require.LessOrEqual(t, l.block.byteCount, chain.MinRecordByteLimit)
	l.Seal(l.chain.Head().Position())
	return expiryCount
}

func TestExpiriesDelayNoRequestAndTakeTheUnusedRoom(t *testing.T) {
	l := newLeaderWithDueHolds(t)
	var nonce uint64
	expiryCount, blockCount := 0, 0
	for ; expiryCount < dueHoldCount && blockCount < 100; blockCount++ {
		expiryCount += l.runBlock(t, func(step int) {
			require.Zero(t, l.CountQueued(), "a request has waited for a later batch")
			require.False(t, l.HasLargeRequests(), "the largest request has waited for a later batch")
			if step == 0 && blockCount == 1 {
				l.submitHold(t, requestWallet, nonce, 200, chain.MaxPaymentBytes-400)
			} else if step%2 == 0 {
				l.submitHold(t, requestWallet, nonce, 200, 0)
			} else {
				l.submitTransfer(requestWallet, nonce, 0)
			}
			nonce++
		})
	}
	require.Empty(t, l.TakeRefused(l.now+time.Minute))
	require.Equal(t, dueHoldCount, expiryCount)
	require.LessOrEqual(t, blockCount, 2*dueHoldCount*maxExpiryRecordBytes/chain.MinRecordByteLimit)
}

func TestRequestsThatFillEachBlockStarveNoExpiry(t *testing.T) {
	l := newLeaderWithDueHolds(t)
	for nonce := range uint64(1200) {
		l.submitTransfer(requestWallet, nonce, 700)
	}
	for range 3 {
		expiryCount := l.runBlock(t, func(int) {})
		require.NotZero(t, l.CountQueued())
		require.GreaterOrEqual(t, expiryCount, chain.MinRecordByteLimit/expiryShareDivisor/maxExpiryRecordBytes)
	}
}
