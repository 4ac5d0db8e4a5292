package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"runtime"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
)

// maxAdditionBytes bounds the memos of an envelope of several added payouts.
const maxAdditionBytes = 64 << 10

// payoutRun is one call of RunPayouts. A journal has a random nonce key, which only its copies use. At most one payment
// executes with each nonce, so signing again at the same nonce is always safe, as after a rejection or a raise of the
// fee.
//
//   - The first initialCount nonces each pay one payout of the first run. Every copy of the journal has that order, so
//     those payments are all sent at once, and the final nonce alone says which are paid, unless a copy has cancelled
//     one: see payout_refusal.go.
//   - Copies may differ in the payouts that were added later. So the next such nonce is signed only when all before it
//     are final, and the run knows what they have paid. Its envelope pays up to 256 payouts, and names each by a digest
//     in its access list, from which another copy learns of them.
//
// A payment is durable in the journal before it is sent.
type payoutRun struct {
	client  *Client
	key     *accountKey
	genesis *chain.Genesis
	file    *journalFile
	payouts []*payoutState
	// journal has the fields of the stored file, or of a new one. writeJournal sets its Records and Payments.
	journal *journalContents
	// payments holds, for each nonce, the payment that has executed, or else the newest that this copy has signed.
	payments []*SignedEnvelope
	// view is the final block that all conclusions refer to. It only advances, along one chain.
	view *accountView
	// checkedNonce is the number of payments that this run has found on the chain.
	checkedNonce uint64
	// isDurable is false at first even for a stored journal: its writer may have been killed before the sync.
	isDurable bool
}

type payoutState struct {
	journalRecord
	transfer       Transfer
	wasPaidEarlier bool
	// err is set if the outcome of an earlier release's payment can never be known.
	err error
	// refusal wraps ErrPayoutRefused if this run leaves the payout unsigned. cancelledRefusal is the node's refusal of
	// a payment of this payout alone, whose cancellation is signed.
	refusal, cancelledRefusal error
	// isChecked is set once checkReceivers has asked about the payout.
	isChecked bool
	// maxGroupSize, unless it is 0, bounds the payouts of an envelope that has this one.
	maxGroupSize int
}

func (p *payoutState) isUnresolved() bool { return !p.IsPaid && p.err == nil && p.refusal == nil }

// needsSignature reports whether the payout has no payment that has executed, or still can.
func (p *payoutState) needsSignature() bool {
	return p.isUnresolved() && p.Nonce == nil && (p.Transaction == nil || p.isDead)
}

func (r *payoutRun) selectPayouts(isMatch func(*payoutState) bool) []*payoutState {
	return slices.DeleteFunc(slices.Clone(r.payouts), func(payout *payoutState) bool { return !isMatch(payout) })
}

// usesNonceKey is false for a journal of an earlier release that needs no new payment, which works on any chain.
func (r *payoutRun) usesNonceKey() bool {
	return len(r.payments) > 0 || slices.ContainsFunc(r.payouts, (*payoutState).needsSignature)
}

// readNonceKey moves to the journal's own sequence, at the block of from, and checks its used nonces.
func (r *payoutRun) readNonceKey(ctx context.Context, from *FinalView) (err error) {
	r.view, err = from.readSequence(ctx, r.key.address, r.journal.NonceKey.ToInt())
	if err != nil {
		return err
	}
	return r.checkUsedNonces(ctx)
}

func (r *payoutRun) payAll(ctx context.Context) error {
	if err := r.checkReceivers(ctx); err != nil {
		return err
	}
	var lastObstacle error
	for slices.ContainsFunc(r.payouts, (*payoutState).isUnresolved) {
		obstacle, err := r.runRound(ctx)
		if ctx.Err() == nil {
			lastObstacle = obstacle
		}
		if err == nil {
			err = r.checkUsedNonces(ctx)
		}
		if err == nil {
			err = r.checkReceivers(ctx)
		}
		if err != nil {
			return addObstacle(ctx, err, lastObstacle)
		}
	}
	return nil
}

// runRound sends the payments from the final nonce on, and advances the view. It returns in obstacle why it stopped
// sending, if a later round may get further.
func (r *payoutRun) runRound(ctx context.Context) (obstacle, err error) {
	if err := r.signNextPayments(ctx); err != nil {
		return nil, err
	}
	if err := r.makeDurable(); err != nil {
		return nil, err
	}
	first := r.view.nonce
	unsent := r.payments[first:max(first+1, r.journal.InitialCount)]
	if hasCancellation(unsent) {
		// A restore may have removed the marker.
		if err := r.sendMarker(ctx); err != nil {
			return nil, err
		}
	}
	sentCount, refusal := sendInOrder(ctx, r.client, unsent)
	r.view, err = r.view.waitForNonce(ctx, first+uint64(sentCount))
	if err != nil || !isVerdict(refusal) {
		return refusal, err
	}
	blocked := unsent[sentCount]
	// The view is later than a rejection that caused the refusal.
	outcome, err := r.view.getOutcome(ctx, blocked)
	switch {
	case err != nil || blocked.Nonce() < r.view.nonce:
		return refusal, err
	case outcome.isDead:
		return refusal, r.signRejectedAgain(ctx, unsent[sentCount:])
	case r.client.learnBaseFee(refusal):
		return refusal, r.signAgain(ctx, unsent[sentCount:])
	}
	// The results must show the payments before the refused one.
	if err := r.checkUsedNonces(ctx); err != nil {
		return nil, err
	}
	switch {
	case isCancellation(blocked.content):
		return nil, describeRefusedCancellation(refusal)
	case isReceiverRefusal(refusal):
		return refusal, r.cancelPayment(ctx, blocked.Nonce(), refusal)
	}
	return nil, describeRefusal(r.selectPayoutsAt(blocked.Nonce())[0], refusal)
}

// signNextPayments signs the payouts of a new journal, or the next added ones if no payment is open.
func (r *payoutRun) signNextPayments(ctx context.Context) error {
	if r.view.nonce < uint64(len(r.payments)) {
		return nil
	}
	unsigned := r.selectPayouts((*payoutState).needsSignature)
	groups := [][]*payoutState{selectAddition(unsigned)}
	isInitial := len(r.journal.Records) == 0 && len(r.payments) == 0
	if isInitial {
		groups = slices.Collect(slices.Chunk(unsigned, 1))
	}
	contents := make([]*envelope.Envelope, len(groups))
	for index, group := range groups {
		contents[index] = r.buildContent(r.view.nonce+uint64(index), group, !isInitial)
	}
	signed, err := r.signContents(ctx, contents)
	if err != nil {
		return err
	}
	for index, group := range groups {
		for _, payout := range group {
			payout.assignNonce(signed[index].Nonce())
		}
	}
	r.payments = append(r.payments, signed...)
	if isInitial {
		r.journal.InitialCount = uint64(len(signed))
	}
	r.isDurable = false
	return nil
}

// selectAddition returns the first of unsigned that fit into one envelope.
func selectAddition(unsigned []*payoutState) []*payoutState {
	byteCount, maxCount := 0, envelope.MaxCallCount
	for index, payout := range unsigned {
		byteCount += len(payout.transfer.Memo)
		maxCount = min(maxCount, cmp.Or(payout.maxGroupSize, maxCount))
		if index >= maxCount || index > 0 && byteCount > maxAdditionBytes {
			return unsigned[:index]
		}
	}
	return unsigned
}

func (r *payoutRun) buildContent(nonce uint64, payouts []*payoutState, isAddition bool) *envelope.Envelope {
	content := &envelope.Envelope{NonceKey: *uint256.MustFromBig(r.journal.NonceKey.ToInt()), Nonce: nonce}
	var digests []common.Hash
	for _, payout := range payouts {
		transfer := payout.transfer
		call := envelope.Call{To: transfer.To, Value: *uint256.MustFromBig(transfer.Value), Input: transfer.Memo}
		content.Calls = append(content.Calls, call)
		digests = append(digests, r.computeDigest(payout))
	}
	if isAddition {
		content.AccessList = types.AccessList{{StorageKeys: digests}}
	}
	return content
}

// computeDigest is equal for payouts that are interchangeable.
func (r *payoutRun) computeDigest(payout *payoutState) common.Hash {
	debt := newDebtKey(payout.ID, payout.transfer)
	fields := []any{r.journal.NonceKey.ToInt(), debt.id, debt.to, debt.value, debt.memo}
	return sha256.Sum256(chain.MustEncodeRLP(fields))
}

func (r *payoutRun) signContents(ctx context.Context, contents []*envelope.Envelope) ([]*SignedEnvelope, error) {
	gasPrice := r.client.getGasPrice(ctx, r.genesis)
	signed := make([]*SignedEnvelope, len(contents))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, content := range contents {
		group.Go(func() (err error) {
			signed[index], err = signContent(r.key, content, r.genesis.ChainID, gasPrice)
			return err
		})
	}
	return signed, group.Wait()
}

// signRejectedAgain signs the rejected ones among payments again. A void rejects many together, so it reads on until a
// request's worth of them has none.
func (r *payoutRun) signRejectedAgain(ctx context.Context, payments []*SignedEnvelope) error {
	for chunk := range slices.Chunk(payments, maxRequestPayments) {
		first := chunk[0].Nonce()
		rejected := make([]*SignedEnvelope, len(chunk))
		err := runLookups(ctx, chunk, func(ctx context.Context, payment *SignedEnvelope) error {
			outcome, err := r.view.getOutcome(ctx, payment)
			if outcome.isDead {
				rejected[payment.Nonce()-first] = payment
			}
			return err
		})
		rejected = slices.DeleteFunc(rejected, func(payment *SignedEnvelope) bool { return payment == nil })
		if err != nil || len(rejected) == 0 {
			return err
		}
		if err := r.signAgain(ctx, rejected); err != nil {
			return err
		}
	}
	return nil
}

// signAgain gives payments a new hash and the current fee cap.
func (r *payoutRun) signAgain(ctx context.Context, payments []*SignedEnvelope) error {
	contents := make([]*envelope.Envelope, len(payments))
	for index, payment := range payments {
		contents[index] = new(*payment.content)
	}
	signed, err := r.signContents(ctx, contents)
	if err != nil {
		return err
	}
	for _, payment := range signed {
		r.payments[payment.Nonce()] = payment
	}
	r.isDurable = false
	return nil
}

// checkUsedNonces marks the payouts that the nonces below the view's have paid.
func (r *payoutRun) checkUsedNonces(ctx context.Context) error {
	byNonce := map[uint64][]*payoutState{}
	for _, payout := range r.payouts {
		if payout.Nonce != nil {
			byNonce[*payout.Nonce] = append(byNonce[*payout.Nonce], payout)
		}
	}
	unknown, err := r.lookUpOwnPayments(ctx, byNonce)
	if err == nil && len(unknown) > 0 {
		err = r.adoptPayments(ctx, unknown, byNonce)
	}
	if err != nil {
		return err
	}
	r.checkedNonce = r.view.nonce
	for _, payout := range r.payouts {
		if payout.IsPaid && payout.Nonce != nil && *payout.Nonce >= r.view.nonce {
			return describeLostPayout(payout, r.view, r.payments[*payout.Nonce].hash)
		}
	}
	return nil
}

// lookUpOwnPayments returns the used nonces at which another payment than the journal's has executed, or may have.
func (r *payoutRun) lookUpOwnPayments(
	ctx context.Context, byNonce map[uint64][]*payoutState,
) (unknown []uint64, _ error) {
	storedEnd := min(r.view.nonce, uint64(len(r.payments)))
	outcomes := make([]finalOutcome, r.view.nonce-r.checkedNonce)
	err := runLookups(ctx, r.payments[min(r.checkedNonce, storedEnd):storedEnd],
		func(ctx context.Context, payment *SignedEnvelope) (err error) {
			outcomes[payment.Nonce()-r.checkedNonce], err = r.view.getOutcome(ctx, payment)
			return err
		})
	if err != nil {
		return nil, err
	}
	mayBeCancelled := false
	if slices.ContainsFunc(outcomes, func(outcome finalOutcome) bool { return outcome.undecidable != nil }) {
		mayBeCancelled, err = r.hasMarker(ctx)
		if err != nil {
			return nil, err
		}
	}
	for index, outcome := range outcomes {
		nonce := r.checkedNonce + uint64(index)
		isImplied := nonce < r.journal.InitialCount && !mayBeCancelled || isSettled(byNonce[nonce])
		switch {
		case !outcome.isFinal && (outcome.undecidable == nil || !isImplied):
			unknown = append(unknown, nonce)
		case isCancellation(r.payments[nonce].content):
			releasePayouts(byNonce[nonce])
		default:
			markPaid(byNonce[nonce], outcome.position)
		}
	}
	return unknown, nil
}

// isSettled takes the payouts of one nonce, and reports whether a run has seen a final payment or cancellation use it.
func isSettled(payouts []*payoutState) bool { return len(payouts) == 0 || payouts[0].IsPaid }

func markPaid(payouts []*payoutState, position Position) {
	for _, payout := range payouts {
		payout.IsPaid = true
		payout.refusal = nil
		if position != (Position{}) {
			payout.Position = position
		}
	}
}

// adoptPayments reads the payments with nonces, which another copy has signed, or this one before it signed again.
func (r *payoutRun) adoptPayments(ctx context.Context, nonces []uint64, byNonce map[uint64][]*payoutState) error {
	found, err := r.view.findPayments(ctx, nonces, nil)
	isPruned := getCode(err) == CodeExpired
	if err != nil && !isPruned {
		return quoteError(err)
	}
	mayBeCancelled := false
	if isPruned {
		var markerError error
		mayBeCancelled, markerError = r.hasMarker(ctx)
		if markerError != nil {
			return markerError
		}
	}
	for _, nonce := range nonces {
		executed := found[nonce]
		wasSettled := nonce < uint64(len(r.payments)) && isSettled(byNonce[nonce])
		switch {
		case executed == nil && (nonce >= r.journal.InitialCount || mayBeCancelled):
			return r.describePrunedPayments(ctx, err)
		case executed == nil:
			markPaid(byNonce[nonce], Position{})
			continue
		case wasSettled && isCancellation(executed.Envelope.Envelope) != isCancellation(r.payments[nonce].content):
			return fmt.Errorf("%w: since a restore of the chain, another copy of %s has used nonce %d for payment %s; "+
				"use that copy", ErrJournalOutdated, r.file.path, nonce, executed.Hash)
		case isCancellation(executed.Envelope.Envelope):
			releasePayouts(r.selectPayoutsAt(nonce))
		case nonce >= r.journal.InitialCount:
			if err := r.assignAddition(executed); err != nil {
				return err
			}
		default:
			markPaid(byNonce[nonce], executed.position)
		}
		signed, err := newSignedEnvelope(executed.Envelope.Envelope, r.key.address)
		if err != nil {
			return err
		}
		if nonce == uint64(len(r.payments)) {
			r.payments = append(r.payments, nil)
		}
		r.payments[nonce] = signed
		r.isDurable = false
	}
	return nil
}

// assignAddition marks the payouts that executed has paid, and frees those that this copy had signed at its nonce. It
// changes nothing if it fails.
func (r *payoutRun) assignAddition(executed *listedPayment) error {
	unpaid := map[common.Hash][]*payoutState{}
	var displaced, paid []*payoutState
	for _, payout := range r.payouts {
		isDisplaced := payout.Nonce != nil && *payout.Nonce >= executed.Nonce
		if isDisplaced && payout.IsPaid {
			return fmt.Errorf("%w: a restore of the chain has removed the payment of payout %q, "+
				"and another copy of %s "+
				"has since made payment %s; use that copy, and do not send the lost payments again",
				ErrJournalOutdated, payout.ID, r.file.path, executed.Hash)
		}
		if isDisplaced {
			displaced = append(displaced, payout)
		}
		if isDisplaced || payout.needsSignature() || payout.refusal != nil {
			digest := r.computeDigest(payout)
			unpaid[digest] = append(unpaid[digest], payout)
		}
	}
	content := executed.Envelope
	for index, call := range content.Calls {
		var digest common.Hash
		if len(content.AccessList) > 0 && index < len(content.AccessList[0].StorageKeys) {
			digest = content.AccessList[0].StorageKeys[index]
		}
		if len(unpaid[digest]) == 0 {
			return fmt.Errorf("%w: another copy of %s has paid %s to %s in payment %s; "+
				"use that copy, or add that payout to the list with the ID that it had there",
				ErrJournalOutdated, r.file.path, call.Value.Dec(), call.To, executed.Hash)
		}
		paid = append(paid, unpaid[digest][0])
		unpaid[digest] = unpaid[digest][1:]
	}
	for _, payout := range displaced {
		payout.Nonce = nil
	}
	for _, payout := range paid {
		payout.assignNonce(executed.Nonce)
		payout.wasPaidEarlier = true
	}
	markPaid(paid, executed.position)
	return nil
}

func (p *payoutState) assignNonce(nonce uint64) {
	p.Nonce = &nonce
	p.Transaction = nil
	p.Prerequisite = common.Hash{}
	p.isDead = false
}

// makeDurable writes the journal if a payment in it may be missing on disk.
func (r *payoutRun) makeDurable() error {
	if r.isDurable {
		return nil
	}
	return r.writeJournal()
}

func (r *payoutRun) writeJournal() error {
	r.journal.Records = nil
	for _, payout := range r.payouts {
		if payout.Nonce != nil {
			payout.Transfer = &journalTransfer{
				payout.transfer.To, (*hexutil.Big)(payout.transfer.Value), payout.transfer.Memo,
			}
		}
		if payout.Nonce != nil || payout.Transaction != nil {
			r.journal.Records = append(r.journal.Records, &payout.journalRecord)
		}
	}
	r.journal.Payments = make([]hexutil.Bytes, len(r.payments))
	for nonce, payment := range r.payments {
		r.journal.Payments[nonce] = payment.raw
	}
	err := r.file.write(r.journal, hasCancellation(r.payments))
	r.isDurable = err == nil
	if err != nil {
		return fmt.Errorf("write the payout journal: %w", err)
	}
	return nil
}
