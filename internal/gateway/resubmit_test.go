package gateway

import (
	"bytes"
	"log/slog"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// leaderInbox is an Environment that keeps the messages to producer 0, and the requests to the history.
type leaderInbox struct {
	messages     []wire.Message
	lookups      []common.Hash
	blockReads   []uint64
	oldestHeight uint64
}

func (l *leaderInbox) Send(to wire.Address, message wire.Message) {
	if to.Node == wire.Producer(0) {
		l.messages = append(l.messages, message)
	}
}
func (*leaderInbox) RequestBlock(uint64)                        {}
func (l *leaderInbox) RequestLookup(hash common.Hash, _ uint64) { l.lookups = append(l.lookups, hash) }
func (l *leaderInbox) RequestFinalBlock(number uint64)          { l.blockReads = append(l.blockReads, number) }

func (l *leaderInbox) GetOldestHeight() uint64 { return l.oldestHeight }

// answerProbe reports producer 0 as the live leader at the seal final.
func answerProbe(machine *Machine, now monotime.Time, probe *wire.Probe, final *chain.Entry) {
	heartbeat := &wire.Heartbeat{Counter: probe.Nonce, Live: true, Final: final.Position(), Sealed: final.Position()}
	machine.HandleMessage(now, getClientAddress(wire.Producer(0)), &wire.ProducerReport{Nonce: probe.Nonce, Confirmed: true, Heartbeat: heartbeat})
}

// measureRejectDelay resubmits two payments of one sender to a leader that refuses the first with
// predecessorCode and the second for its nonce. It returns when the gateway of node id asks to reject the
// second, or has stopped tracking both.
func measureRejectDelay(t *testing.T, id wire.NodeID, predecessorCode wire.RefusalCode) time.Duration {
	genesis, inbox, leader := chain.NewDefaultGenesis(), new(leaderInbox), getClientAddress(wire.Producer(0))
	genesis.ProducerKeys = make([]chain.PublicKey, membership.DefaultSize)
	final := genesis.BuildSeal()
	machine := New(Options{
		Genesis: genesis, ID: id, Environment: inbox, Logger: slog.New(slog.DiscardHandler), Ledger: ledger.New(genesis), Final: final,
	})
	payments := []*chain.Payment{{Raw: []byte{0}, Hash: common.Hash{1}}, {Raw: []byte{1}, Hash: common.Hash{2}, Nonce: 1}}
	machine.Resubmit([]*chain.Entry{chain.NewBatch(chain.NewChildHeader(final, chain.KindBatch), payments, new(chain.Accumulator), chain.NullSigner{})}, 1)

	for elapsed := time.Duration(0); elapsed < 30*time.Second; elapsed += 10 * time.Millisecond {
		now := monotime.Origin + elapsed
		if machine.Step(now); machine.GetResubmittedCount() > 0 {
			require.Equal(t, wire.RoleGateway, id.Role, "a producer dropped an abandoned payment without a rejection")
			return elapsed
		}
		for _, message := range inbox.messages {
			switch message := message.(type) {
			case *wire.Probe:
				answerProbe(machine, now, message, final)
			case *wire.Submit:
				for _, submission := range message.Payments {
					index := submission.Raw[0]
					if index == 1 && submission.RejectIf != 0 {
						require.Equal(t, wire.RoleProducer, id.Role, "a gateway process set RejectIf")
						return elapsed
					}
					code := []wire.RefusalCode{predecessorCode, wire.RefusalNonceTooHigh}[index]
					machine.HandleMessage(now, leader, &wire.Refusals{Refusals: []wire.Refusal{{Hash: payments[index].Hash, Code: code, At: final.Position()}}})
				}
			}
		}
		inbox.messages = nil
	}
	require.Fail(t, "the payment had no outcome within 30 s")
	return 0
}

func TestSuccessorOfAnInvalidPaymentIsRejectedPromptly(t *testing.T) {
	require.Less(t, measureRejectDelay(t, wire.Producer(1), wire.RefusalInsufficientFunds), abandonedRejectDelay+time.Second)
}

func TestSuccessorIsNotRejectedWhileItsPredecessorWaitsForTheLeader(t *testing.T) {
	require.GreaterOrEqual(t, measureRejectDelay(t, wire.Producer(1), wire.RefusalUnavailable), maxRejectDelay)
}

func TestGatewayProcessStopsTrackingAPaymentThatNoProducerRejects(t *testing.T) {
	require.GreaterOrEqual(t, measureRejectDelay(t, wire.Gateway(0), wire.RefusalInsufficientFunds), abandonedRejectDelay)
}

// resubmission is an embedded gateway whose window is empty, after one final block of several batches.
type resubmission struct {
	*Machine
	leaderInbox
	network *chainfixture.Network
	block   *chain.Block
	batches []*chain.Entry
	now     monotime.Time
	// refusalCode is the leader's answer to a used nonce.
	refusalCode       wire.RefusalCode
	isBlockUnreadable bool
	// lookupError is the error of every lookup.
	lookupError error

	lookupCount, blockReadCount int
	submits                     []*wire.Submit
}

func newResubmission(t *testing.T, batchCount, paymentsPerBatch int) *resubmission {
	r := &resubmission{network: chainfixture.NewNetwork(1), now: monotime.Origin, refusalCode: wire.RefusalNonceTooLow}
	branch, state := r.network.NewBranch(), r.network.CloneAccounts()
	for range batchCount {
		r.batches = append(r.batches, branch.AddTransfers(slices.Repeat([]chainfixture.Transfer{{Receiver: 1, Value: 1}}, paymentsPerBatch)...))
	}
	branch.Seal()
	r.block = branch.Blocks[1]
	for _, entry := range r.block.Entries {
		_, err := state.ApplyEntry(entry)
		require.NoError(t, err)
	}
	state.Release(state.Checkpoint())
	r.Machine = New(Options{
		Genesis: r.network.Genesis, ID: wire.Producer(1), Environment: &r.leaderInbox, Logger: slog.New(slog.DiscardHandler), Ledger: state, Final: r.block.SealEntry(),
	})
	return r
}

// newBatch returns an abandoned batch of block 1 with one payment.
func (r *resubmission) newBatch(sender, nonce uint64) (*chain.Entry, *chain.Payment) {
	payment := r.network.SignPayment(sender, nonce, common.Address{1}, 2, nil)
	return chain.NewBatch(chain.NewChildHeader(r.block.Entries[0], chain.KindBatch), []*chain.Payment{payment}, new(chain.Accumulator), chain.NullSigner{}), payment
}

// advance runs the machine with a history that answers at once, and a leader that sequences nothing and refuses used nonces.
func (r *resubmission) advance(duration time.Duration) {
	final := r.block.SealEntry()
	for end := r.now + duration; r.now < end; r.now += 10 * time.Millisecond {
		r.Step(r.now)
		requests := r.leaderInbox
		r.messages, r.lookups, r.blockReads = nil, nil, nil
		for _, message := range requests.messages {
			switch message := message.(type) {
			case *wire.Probe:
				answerProbe(r.Machine, r.now, message, final)
			case *wire.Submit:
				r.submits = append(r.submits, message)
				r.refuseUsedNonces(message)
			}
		}
		for _, hash := range requests.lookups {
			var record *chainview.PaymentRecord
			for index, payment := range chain.IteratePayments(r.batches) {
				if payment.Hash == hash {
					record = &chainview.PaymentRecord{Status: chainview.StatusFinal, Payment: payment, Slot: chain.Slot{Block: 1, Index: index}}
				}
			}
			r.lookupCount++
			r.HandleLookup(r.now, hash, record, r.lookupError)
		}
		for range requests.blockReads {
			r.blockReadCount++
			if r.isBlockUnreadable {
				r.HandleFinalBlock(r.now, nil)
			} else {
				r.HandleFinalBlock(r.now, r.block)
			}
		}
	}
}

// refuseUsedNonces refuses the payments of the sender of the final block.
func (r *resubmission) refuseUsedNonces(submit *wire.Submit) {
	for _, submission := range submit.Payments {
		if submission.Sender == r.batches[0].Payments()[0].Sender && submission.RejectIf != r.refusalCode {
			refusal := wire.Refusal{Hash: chain.ComputeKeccak(submission.Raw), Code: r.refusalCode, At: r.block.SealEntry().Position()}
			r.HandleMessage(r.now, getClientAddress(wire.Producer(0)), &wire.Refusals{Refusals: []wire.Refusal{refusal}})
		}
	}
}

func TestAbandonedPaymentsThatAreFinalNeedNoLeaderAndNoLookup(t *testing.T) {
	const batchCount, paymentsPerBatch = 4, 500
	r := newResubmission(t, batchCount, paymentsPerBatch)
	missing, payment := r.newBatch(2, 0)
	r.Resubmit(append(slices.Clone(r.batches), missing), 1)
	r.advance(200 * time.Millisecond)
	require.Len(t, r.submits, 1)
	require.Len(t, r.submits[0].Payments, 1)
	require.Equal(t, payment.Raw, r.submits[0].Payments[0].Raw)
	require.Zero(t, r.lookupCount)
	require.Equal(t, 1, r.blockReadCount)
	require.EqualValues(t, batchCount, r.GetResubmittedCount(), "the batches before the unresolved one")
}

func TestResolvedBatchDoesNotCountBeforeAnUnresolvedOne(t *testing.T) {
	r := newResubmission(t, 1, 1)
	missing, _ := r.newBatch(2, 0)
	r.Resubmit([]*chain.Entry{missing, r.batches[0]}, 1)
	r.advance(200 * time.Millisecond)
	require.Equal(t, 1, r.lookupCount)
	require.Zero(t, r.GetResubmittedCount())
}

func TestAbandonedPaymentWhoseNonceAnotherTookIsRejected(t *testing.T) {
	r := newResubmission(t, 1, 1)
	conflicting, _ := r.newBatch(0, 0)
	r.Resubmit([]*chain.Entry{conflicting}, 1)
	r.advance(time.Second)
	require.Equal(t, wire.RefusalNonceTooLow, r.submits[len(r.submits)-1].Payments[0].RejectIf)
}

// newTwins returns an abandoned batch with another payment for each of the first count nonces of the final block's sender.
func (r *resubmission) newTwins(count int) *chain.Entry {
	twins := make([]*chain.Payment, count)
	for nonce := range twins {
		_, twins[nonce] = r.newBatch(0, uint64(nonce))
	}
	return chain.NewBatch(chain.NewChildHeader(r.block.Entries[0], chain.KindBatch), twins, new(chain.Accumulator), chain.NullSigner{})
}

func (r *resubmission) listSubmissions() (submissions []wire.Submission) {
	for _, submit := range r.submits {
		submissions = append(submissions, submit.Payments...)
	}
	return submissions
}

func TestConflictingTwinsAreRejectedWithOneSubmissionAndNoLookup(t *testing.T) {
	const twinCount = 300
	r := newResubmission(t, 1, twinCount)
	r.Resubmit([]*chain.Entry{r.newTwins(twinCount)}, 1)
	r.advance(100 * time.Millisecond)
	require.Zero(t, r.lookupCount)
	require.Len(t, r.listSubmissions(), twinCount)
	for _, submission := range r.listSubmissions() {
		require.Equal(t, wire.RefusalNonceTooLow, submission.RejectIf)
	}
}

func TestOverloadedLeaderDoesNotRestartARejection(t *testing.T) {
	r := newResubmission(t, 1, 1)
	r.refusalCode = wire.RefusalUnavailable
	r.Resubmit([]*chain.Entry{r.newTwins(1)}, 1)
	r.advance(time.Second)
	require.Greater(t, len(r.listSubmissions()), 1)
	for _, submission := range r.listSubmissions() {
		require.Equal(t, wire.RefusalNonceTooLow, submission.RejectIf)
	}
}

func TestSearchThatMissesABlockFallsBackToLookups(t *testing.T) {
	const paymentCount = 100
	r := newResubmission(t, 1, paymentCount)
	r.isBlockUnreadable = true
	r.Resubmit(r.batches, 1)
	r.advance(time.Second)
	require.Equal(t, 1, r.blockReadCount)
	require.Equal(t, paymentCount, r.lookupCount)
	require.Empty(t, r.submits)
	require.EqualValues(t, 1, r.GetResubmittedCount())
}

func TestAbandonedPaymentMayWaitForItsPredecessor(t *testing.T) {
	r := newResubmission(t, 1, 1)
	missing, _ := r.newBatch(2, 1)
	r.Resubmit([]*chain.Entry{missing}, 1)
	r.advance(100 * time.Millisecond)
	require.Equal(t, reorderWait, monotime.FromMicroseconds(r.listSubmissions()[0].MaxWait))
}

func TestPaymentIsSentAgainWhenItsLinkIsReplaced(t *testing.T) {
	r := newResubmission(t, 1, 1)
	unanswered, _ := r.newBatch(2, 1)
	r.Resubmit([]*chain.Entry{unanswered}, 1)
	r.advance(100 * time.Millisecond)
	checker := r.tracker.active[0].checker
	r.HandleLinkUp(wire.Producer(uint8(checker.Index+1) % membership.DefaultSize))
	r.advance(20 * time.Millisecond)
	require.Len(t, r.listSubmissions(), 1, "another link was replaced")
	r.HandleLinkUp(checker)
	r.advance(20 * time.Millisecond)
	require.Len(t, r.listSubmissions(), 2)
}

func TestSlowStepsDoNotLowerTheRateOfResubmission(t *testing.T) {
	r := newResubmission(t, 1, 1)
	r.advance(100 * time.Millisecond)
	for batchIndex := range byte(2 * maxAdmittedPeriodCount) {
		payments := make([]*chain.Payment, maxAdmittedPerPeriod)
		for index := range payments {
			payments[index] = &chain.Payment{Raw: []byte{0}, Hash: common.Hash{1, batchIndex, byte(index), byte(index >> 8)}}
		}
		r.Resubmit([]*chain.Entry{chain.NewBatch(chain.NewChildHeader(r.block.Entries[0], chain.KindBatch), payments, new(chain.Accumulator), chain.NullSigner{})}, 1)
	}
	r.now += 10 * admissionPeriod
	r.advance(admissionPeriod)
	require.Len(t, r.listSubmissions(), maxAdmittedPeriodCount*maxAdmittedPerPeriod)
}

// A step's work is bounded by the number of payments that it sends and forgets.
func TestLargeRevertIsSpreadOverSteps(t *testing.T) {
	const paymentCount = 2 * maxForgottenPerStep
	r := newResubmission(t, 1, 1)
	r.advance(100 * time.Millisecond)
	trackInChain := func(block uint64) {
		for index := range uint32(paymentCount) {
			hash := common.BigToHash(big.NewInt(int64(block)<<32 | int64(index)))
			p := &payment{Payment: &chain.Payment{Raw: hash[:], Hash: hash}, stage: stageDone}
			r.tracker.byHash[hash] = p
			r.tracker.enterChain(r.now, p, chain.Slot{Block: block, Index: index})
		}
	}
	trackInChain(1)
	trackInChain(2)
	reverted := chain.NewOpen(chain.NewChildHeader(r.block.SealEntry(), chain.KindOpen), chain.NullSigner{})
	r.tracker.trackUpdate(r.now, &replica.Update{Reverted: []*chain.Entry{reverted}, Finalized: []*chain.Block{r.block}})
	r.advance(10 * time.Millisecond)
	require.Len(t, r.listSubmissions(), maxRequeuedPerPeriod)
	require.Equal(t, 2*paymentCount-maxForgottenPerStep, r.GetStatus(r.now).TrackedCount)

	r.advance((paymentCount/maxRequeuedPerPeriod - 1) * admissionPeriod)
	require.Equal(t, paymentCount, r.GetStatus(r.now).TrackedCount)
	submissions := r.listSubmissions()
	require.Len(t, submissions, paymentCount)
	require.True(t, slices.IsSortedFunc(submissions, func(left, right wire.Submission) int { return bytes.Compare(left.Raw, right.Raw) }))
}

func TestAbandonedPaymentThatMayBeInAPrunedBlockIsNotRejected(t *testing.T) {
	r := newResubmission(t, 1, 1)
	pruned, _ := r.newBatch(0, 0)
	r.oldestHeight, r.lookupError = pruned.Block+1, chainview.ErrPaymentMaybePruned
	r.Resubmit([]*chain.Entry{pruned}, 1)
	r.advance(maxRejectDelay)
	for _, submit := range r.submits {
		require.Zero(t, submit.Payments[0].RejectIf)
	}
	require.EqualValues(t, 1, r.GetResubmittedCount())
}

func TestAbandonedPaymentThatThePrunedIndexLacksIsRejected(t *testing.T) {
	r := newResubmission(t, 1, 1)
	twin, _ := r.newBatch(0, 0)
	// The index is out of reach at first.
	r.oldestHeight, r.lookupError = twin.Block+1, chainview.ErrPaymentMaybePruned
	r.Resubmit([]*chain.Entry{twin}, 1)
	r.advance(time.Second)
	r.lookupError = nil
	r.advance(time.Second)
	require.Zero(t, r.GetResubmittedCount(), "the payment was dropped")
	require.Equal(t, wire.RefusalNonceTooLow, r.submits[len(r.submits)-1].Payments[0].RejectIf)
}

func TestAbandonedPaymentsShareNoSubmitWithUncheckedOnes(t *testing.T) {
	r := newResubmission(t, 1, 1)
	r.advance(100 * time.Millisecond)
	missing, _ := r.newBatch(2, 0)
	_, taken := r.newBatch(3, 0)
	r.Resubmit([]*chain.Entry{missing}, 1)
	r.Submit(r.now, &chainview.Submission{Payment: taken, Timeout: time.Second})
	r.advance(10 * time.Millisecond)
	require.Len(t, r.submits, 2)
}

// releasedAccounts is a reader whose executor has released the state of the view.
type releasedAccounts struct {
	replica.AccountReader
	isReleased bool
}

func (a *releasedAccounts) GetAccount(address common.Address, after chain.Position) (ledger.Account, bool) {
	account, isReadable := a.AccountReader.GetAccount(address, after)
	return account, isReadable && !a.isReleased
}

func TestAbandonedPaymentWaitsWhileItsNonceIsUnreadable(t *testing.T) {
	r := newResubmission(t, 1, 1)
	state := r.network.CloneAccounts()
	_, err := state.ApplyEntry(r.batches[0])
	require.NoError(t, err)
	final := r.block.SealEntry()
	accounts := &releasedAccounts{AccountReader: execution.NewChain(state, final).Share(), isReleased: true}
	r.Machine = New(Options{
		Genesis: r.network.Genesis, ID: wire.Producer(1), Environment: &r.leaderInbox, Logger: slog.New(slog.DiscardHandler),
		Ledger: state.CloneWithoutAccounts(), Final: final, Accounts: accounts,
	})
	r.Resubmit(r.batches, 1)
	r.advance(time.Second)
	require.Empty(t, r.submits)
	require.Zero(t, r.GetResubmittedCount())

	accounts.isReleased = false
	r.advance(time.Second)
	require.Empty(t, r.submits, "the payment is final")
	require.EqualValues(t, 1, r.GetResubmittedCount())
}
