package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// leader is a sequencer in an open quorum epoch, with a clock.
type leader struct {
	*Sequencer
	network *chainfixture.Network
	now     monotime.Time
}

func newLeader() *leader {
	network := chainfixture.NewNetwork(1)
	network.Genesis.RecordByteLimit = chain.MinRecordByteLimit
	final := network.Genesis.BuildSeal()
	l := &leader{network: network, now: monotime.Origin}
	l.Sequencer = New(network.Genesis, 0, network.Producers[0], execution.NewChain(network.CloneAccounts(), final), commitment.NewBuilder(), getFixedUnixTime)
	l.Open(3, false, nil)
	return l
}

func (l *leader) submit(payment *chain.Payment, rejectIf wire.RefusalCode) common.Hash {
	submission := wire.Submission{Raw: payment.Raw, Sender: payment.Sender, Payment: payment, MaxWait: monotime.ToMicroseconds(wire.MaxActiveWait), RejectIf: rejectIf}
	l.Add(&Request{Submission: submission, ArrivedAt: l.now})
	return payment.Hash
}

func (l *leader) submitTransfer(sender, nonce uint64, memoBytes int) common.Hash {
	return l.submit(l.network.SignPayment(sender, nonce, common.Address{1}, 1, make([]byte, memoBytes)), 0)
}

// CutBatch executes and builds the next batch.
func (s *Sequencer) CutBatch(now monotime.Time) (*chain.Entry, []*Request) {
	if s.ExecuteBatch(now, UnlimitedRoom) == 0 {
		return nil, nil
	}
	return s.TakeBatch()
}

// cutHashes returns the payments of the next batch.
func (l *leader) cutHashes() (hashes []common.Hash) {
	if batch, _ := l.CutBatch(l.now); batch != nil {
		for _, payment := range chain.IteratePayments([]*chain.Entry{batch}) {
			hashes = append(hashes, payment.Hash)
		}
	}
	return hashes
}

func (l *leader) requireBatch(t *testing.T, expected ...common.Hash) {
	t.Helper()
	if hashes := l.cutHashes(); !slices.Equal(hashes, expected) {
		t.Fatalf("the batch holds %x, expected %x", hashes, expected)
	}
}

func (l *leader) requireRefusal(t *testing.T, hash common.Hash, code wire.RefusalCode) {
	t.Helper()
	refused := l.TakeRefused(l.now)
	if len(refused) != 1 || refused[0].Refusal.Hash != hash || refused[0].Refusal.Code != code || refused[0].Refusal.At != l.chain.Head().Position() {
		t.Fatalf("the refusals are %+v, expected code %d for %x at the head", refused, code, hash)
	}
}

func TestArrivalOrderAndDuplicates(t *testing.T) {
	l := newLeader()
	first, second := l.submitTransfer(5, 0, 0), l.submitTransfer(2, 0, 0)
	l.submitTransfer(5, 0, 0)
	l.requireBatch(t, first, second)
	l.requireRefusal(t, first, wire.RefusalNonceTooLow)
}

func TestPaymentWaitsForItsNonceAndItsFunds(t *testing.T) {
	const unfunded = chainfixture.WalletCount
	l := newLeader()
	third, second := l.submitTransfer(0, 2, 0), l.submitTransfer(0, 1, 0)
	l.requireBatch(t)
	l.now += wire.MaxWait - time.Millisecond
	first := l.submitTransfer(0, 0, 0)
	l.requireBatch(t, first, second, third)
	spend := l.submitTransfer(unfunded, 0, 0)
	l.requireBatch(t)
	l.now += maxFundsWait - time.Millisecond
	funding := l.submit(l.network.SignPayment(1, 0, allocation.DeriveDevnetAddress(unfunded), 1e18, nil), 0)
	l.requireBatch(t, funding, spend)
}

func TestWaitEndsWithTheValidationError(t *testing.T) {
	l := newLeader()
	gap := l.submitTransfer(0, 1, 0)
	l.requireBatch(t)
	l.now += wire.MaxWait
	l.requireBatch(t)
	l.requireRefusal(t, gap, wire.RefusalNonceTooHigh)
}

func TestUnfundedPaymentIsRefusedAfterMaxFundsWait(t *testing.T) {
	l := newLeader()
	spend := l.submitTransfer(chainfixture.WalletCount, 0, 0)
	l.requireBatch(t)
	l.now += maxFundsWait
	l.requireBatch(t)
	l.requireRefusal(t, spend, wire.RefusalInsufficientFunds)
}

func TestWaitLastsWhileTheSenderFillsTheGap(t *testing.T) {
	l := newLeader()
	for nonce := uint64(4); nonce > 0; nonce-- {
		l.submitTransfer(0, nonce, 0)
		l.requireBatch(t)
		l.now += wire.MaxWait - time.Millisecond
	}
	l.StepDown(l.now)
	if refused := l.TakeRefused(l.now); len(refused) > 0 {
		t.Fatalf("got the refusal %q, expected none", refused[0].Refusal.Message)
	}
}

func TestDuplicateDoesNotExtendTheWait(t *testing.T) {
	l := newLeader()
	gap := l.submitTransfer(0, 1, 0)
	l.requireBatch(t)
	l.now += wire.MaxWait / 2
	l.submitTransfer(0, 1, 0)
	l.requireBatch(t)
	l.now += wire.MaxWait / 2
	l.requireBatch(t)
	l.requireRefusal(t, gap, wire.RefusalNonceTooHigh)
}

func TestFullParkingGivesNoValidationError(t *testing.T) {
	l := newLeader()
	for nonce := range uint64(2 * maxParkedUnknownBytes / (2 << 10)) {
		l.submitTransfer(chainfixture.WalletCount, nonce, 2<<10)
	}
	l.requireBatch(t)
	refused := l.TakeRefused(l.now)
	if len(refused) == 0 {
		t.Fatal("the parking of unknown senders did not overflow")
	}
	for _, overflow := range refused {
		if overflow.Refusal.Code != wire.RefusalUnavailable {
			t.Fatalf("a payment that has not waited got %q", overflow.Refusal.Message)
		}
	}
}

// parkTransfers parks the nonces from 1 to count of one sender, and returns the hash of the last.
func (l *leader) parkTransfers(t *testing.T, count int) (last common.Hash) {
	template := *l.network.SignPayment(0, 1, common.Address{1}, 1, nil)
	for index := range count {
		payment := template
		payment.Nonce, payment.Hash = uint64(index)+1, common.Hash{byte(index), byte(index >> 8)}
		last = l.submit(&payment, 0)
		// One origin may park fewer than one sender.
		l.inbox.small.peek().Origin = wire.Gateway(uint16(index % 4))
		l.requireBatch(t)
	}
	return last
}

func TestFullParkingEvictsTheHighestNonce(t *testing.T) {
	l := newLeader()
	highest := l.parkTransfers(t, maxParkedPerSender)
	l.submitTransfer(0, 2, 0)
	l.requireBatch(t)
	if refused := l.TakeRefused(l.now); len(refused) != 1 || refused[0].Refusal.Hash != highest || refused[0].Refusal.Code != wire.RefusalUnavailable {
		t.Fatalf("the refusals are %+v, expected only %x as unavailable", refused, highest)
	}
}

func TestEvictionByLargerRequestsKeepsTheByteBound(t *testing.T) {
	table := newParking()
	for nonce, raw := range slices.Backward([][]byte{make([]byte, 4000), make([]byte, 100)}) {
		for range maxParkedPerSender {
			table.add(&Request{Submission: wire.Submission{Raw: raw, Payment: &chain.Payment{Nonce: uint64(nonce)}}, isUnknownSender: true})
		}
	}
	if limit := maxParkedUnknownBytes + 2*evictionSlackBytes; table.small.unknownBytes > limit {
		t.Fatalf("unknown senders hold %d bytes, expected at most %d", table.small.unknownBytes, limit)
	}
}

func TestParkedRequestsAreForwardedGraduallyAndDelayNoNewOne(t *testing.T) {
	l := newLeader()
	l.parkTransfers(t, maxParkedPerSender)
	l.StepDown(l.now)
	arrival, forwardedCount := l.submitTransfer(1, 0, 0), 0
	var last common.Hash
	takeAll := func() {
		for request := l.TakeForForwarding(l.now); request != nil; request = l.TakeForForwarding(l.now) {
			last, forwardedCount = request.Payment.Hash, forwardedCount+1
		}
	}
	if takeAll(); last != arrival || forwardedCount > maxParkedPerSender/2 {
		t.Fatalf("the first step forwarded %d requests up to %x, expected under half of the table and then %x", forwardedCount, last, arrival)
	}
	for range maxParkedPerSender * resumedForwardSpacing / resumedForwardBurst {
		l.now += resumedForwardBurst
		takeAll()
	}
	if forwardedCount != maxParkedPerSender+1 {
		t.Fatalf("all steps forwarded %d requests, expected %d", forwardedCount, maxParkedPerSender+1)
	}
}

func TestLargePaymentsFitTheRecordLimitAndDoNotDelaySmallOnes(t *testing.T) {
	const largeCount = 64
	l := newLeader()
	for nonce := range uint64(largeCount) {
		l.submitTransfer(0, nonce, 120<<10)
	}
	small := l.submitTransfer(1, 0, 0)
	if !slices.Contains(l.cutHashes(), small) {
		t.Fatal("the small payment is not in the first batch")
	}
	for startedAt := l.now; l.chain.Head().Count <= largeCount; l.now += 20 * time.Millisecond {
		if l.cutHashes(); l.now-startedAt > time.Second {
			t.Fatalf("%d payments are sequenced after 1 s", l.chain.Head().Count)
		}
	}
	for _, entry := range l.chain.Tail() {
		if len(entry.Encoded) > chain.MinRecordByteLimit {
			t.Errorf("%s has %d bytes", entry.Position(), len(entry.Encoded))
		}
	}
}

func TestRejectionIsPermanent(t *testing.T) {
	l := newLeader()
	payment := l.network.SignPayment(0, 1, common.Address{1}, 1, nil)
	l.submit(payment, wire.RefusalNonceTooHigh)
	l.requireBatch(t)
	if entry := l.CutNotices(); entry == nil || entry.Notices()[0].Hash != payment.Hash || entry.Notices()[0].Rejection == "" {
		t.Fatalf("the notice entry is %+v, expected a rejection", entry)
	}
	predecessor := l.submitTransfer(0, 0, 0)
	l.submit(payment, 0)
	l.requireBatch(t, predecessor)
	l.requireRefusal(t, payment.Hash, wire.RefusalRejected)
}

func TestNoRejectionOfAPaymentThatBecameValid(t *testing.T) {
	l := newLeader()
	hash := l.submit(l.network.SignPayment(0, 1, common.Address{1}, 1, nil), wire.RefusalNonceTooHigh)
	l.requireBatch(t, l.submitTransfer(0, 0, 0))
	if entry := l.CutNotices(); entry != nil {
		t.Fatalf("the payment was rejected: %+v", entry.Notices())
	}
	l.requireBatch(t, hash)
}

func TestEveryBlockOfASoloEpochHasAVoidMark(t *testing.T) {
	l := newLeader()
	requireMark := func(expected chain.VoidMark) {
		t.Helper()
		if mark, _ := chain.GetVoidMark(l.Seal(l.chain.Head().Position()).Seal().Header); mark != expected {
			t.Errorf("the mark is %v, expected %v", mark, expected)
		}
	}
	l.requireBatch(t, l.submitTransfer(0, 0, 0))
	l.Open(3, true, nil)
	requireMark(chain.VoidMark{Block: 1, Index: 1})
	requireMark(chain.VoidMark{Block: 2})
	l.requireBatch(t, l.submitTransfer(0, 1, 0))
	l.Open(3, true, nil)
	requireMark(chain.VoidMark{Block: 3})
	l.requireBatch(t, l.submitTransfer(0, 2, 0))
	l.Open(6, false, nil)
	requireMark(chain.VoidMark{})
}

func TestVoidMarkIsTheFirstSoloOpenOfItsBlock(t *testing.T) {
	l := newLeader()
	for nonce := range uint64(2) {
		l.requireBatch(t, l.submitTransfer(0, nonce, 0))
		l.Open(3, true, nil)
	}
	l.Open(6, false, nil)
	if mark, isMarked := chain.GetVoidMark(l.Seal(l.chain.Head().Position()).Seal().Header); !isMarked || mark != (chain.VoidMark{Block: 1, Index: 1}) {
		t.Errorf("the mark is %v, present %t, expected index 1 of block 1", mark, isMarked)
	}
	if mark, isMarked := chain.GetVoidMark(l.Seal(l.chain.Head().Position()).Seal().Header); isMarked {
		t.Errorf("the next block has the mark %v", mark)
	}
}

func getFixedUnixTime() uint64 { return 1 }

func TestBlockFromBeforeAnOutageTakesNoPayment(t *testing.T) {
	l := newLeader()
	unixTime := getFixedUnixTime() + 3
	l.getUnixTime = func() uint64 { return unixTime }
	l.requireBatch(t, l.submitTransfer(1, 0, 0))

	unixTime++
	waiting := l.submitTransfer(1, 1, 0)
	l.requireBatch(t)
	if sealed := l.Seal(l.chain.Head().Position()).Seal().Header.Time; sealed != getFixedUnixTime() {
		t.Errorf("the seal has the timestamp %d, expected %d, that of the open", sealed, getFixedUnixTime())
	}
	l.requireBatch(t, waiting)
	if dated := l.chain.Head().Timestamp; dated != unixTime {
		t.Errorf("the next block has the timestamp %d, expected %d", dated, unixTime)
	}
}
