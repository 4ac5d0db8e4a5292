package client

// A journal of versions 1 to 3 holds transactions with the account's own nonce. A run sends those, and signs no more of
// that kind. A payout whose transaction can never execute is paid like an added one, on the journal's nonce key.
//
// Another copy may have signed a replacement for it with an earlier SDK, which always began at the account's final
// nonce and sent the rest only after that one. So before its first envelope, the run spends the next nonce, which
// cancels any such replacement that has not begun. If one has, the run fails with ErrJournalOutdated.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
)

// tagMask selects the bits of the tip in which all transactions of one such journal agree. They are 0 in the oldest.
const tagMask = 1<<24 - 1

func getTag(tip *big.Int) uint64 { return new(big.Int).And(tip, big.NewInt(tagMask)).Uint64() }

// convertReleased gives a journal of an earlier release the fields of this version, with equal values in all copies
// but for the case of encodeClosingMemo.
func (j *journalContents) convertReleased() {
	first := *cmp.Or(j.FirstNonce, j.AccountedNonce, new(uint64(math.MaxUint64)))
	oldest := j.Records[0]
	j.Tag = getTag(oldest.Transaction.GasTipCap())
	for _, record := range j.Records {
		first = min(first, record.Transaction.Nonce())
		if record.Transaction.Nonce() < oldest.Transaction.Nonce() {
			oldest = record
		}
		if getTag(record.Transaction.GasTipCap()) != j.Tag {
			j.Tag = 0
		}
	}
	j.AccountedNonce = cmp.Or(j.AccountedNonce, new(first))
	// Versions 1 and 2 lack the nonces of replaced payments.
	hasReplaced := slices.ContainsFunc(j.Records, func(record *journalRecord) bool { return len(record.Replaced) > 0 })
	if j.FirstNonce == nil && hasReplaced {
		first = 0
	}
	j.FirstNonce = &first
	var firstHash common.Hash
	if j.Tag == 0 {
		firstHash = append(slices.Clone(oldest.Replaced), oldest.Transaction.Hash())[0]
	}
	j.NonceKey = (*hexutil.Big)(new(big.Int).SetBytes(deriveNonceKey(j.Tag, firstHash)))
}

func deriveNonceKey(tag uint64, firstHash common.Hash) []byte {
	seed := sha256.Sum256(chain.MustEncodeRLP([]any{tag, firstHash}))
	return seed[:nonceKeyBytes]
}

// encodeClosingMemo returns the memo of the transfers that close the journal. Copies without a tag derive different
// nonce keys if only one has replaced its first payment, so the first that closes names its key to the others.
func (j *journalContents) encodeClosingMemo() []byte {
	if j.Tag != 0 {
		return nil
	}
	return j.NonceKey.ToInt().FillBytes(make([]byte, nonceKeyBytes))
}

// isClosingMemoOfOtherKey reports whether memo may be the encodeClosingMemo of a copy without a tag and with another
// key. A copy that has replaced every transaction of this one may derive its key from a payout that this one lacks.
func (r *releasedRun) isClosingMemoOfOtherKey(memo []byte) bool {
	if len(memo) != nonceKeyBytes || bytes.Equal(memo, r.journal.encodeClosingMemo()) {
		return false
	}
	isPaidOrLive := func(payout *payoutState) bool {
		return payout.Transaction != nil && !payout.isDead && payout.err == nil
	}
	if !slices.ContainsFunc(r.payouts, isPaidOrLive) {
		return true
	}
	isSeed := func(hash common.Hash) bool { return bytes.Equal(memo, deriveNonceKey(0, hash)) }
	return slices.ContainsFunc(r.journal.Records, func(record *journalRecord) bool {
		return slices.ContainsFunc(record.Replaced, isSeed) ||
			record.Transaction != nil && isSeed(record.Transaction.Hash())
	})
}

// releasedRun is the part of a run that concerns the account's own nonces.
type releasedRun struct {
	*payoutRun
	account *accountView
	// mayBeRestored is set unless the chain has the block at which the journal was last checked.
	mayBeRestored bool
}

func (p *payoutState) hasLiveTransaction() bool {
	return p.isUnresolved() && p.Transaction != nil && !p.isDead
}

// prepareReleased compares the transactions with the chain, and sends nothing.
func (r *payoutRun) prepareReleased(ctx context.Context, view *FinalView) (*releasedRun, error) {
	account, err := view.readSequence(ctx, r.key.address, new(big.Int))
	if err != nil {
		return nil, err
	}
	released := &releasedRun{payoutRun: r, account: account}
	released.mayBeRestored = !released.hasAccountedBlock(ctx)
	if err := released.lookUpOutcomes(ctx, func(*payoutState) bool { return true }); err != nil {
		return nil, err
	}
	if seen := *r.journal.AccountedNonce; account.nonce < seen {
		return nil, fmt.Errorf("%w: the final nonce of %s was %d, and is %d after block %d; "+
			"send its lost payments again, "+
			"or use their nonces, and run again with the same journal",
			ErrChainReplaced, r.key.address, seen, account.nonce, account.BlockNumber())
	}
	return released, released.checkForOtherCopy(ctx)
}

// hasAccountedBlock returns false, which is always safe, if that block is unknown, pruned or out of reach.
func (r *releasedRun) hasAccountedBlock(ctx context.Context) bool {
	block := r.journal.AccountedBlock
	if block == nil || block.Number > r.account.block.Number {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, 2*r.client.options.AttemptTimeout)
	defer cancel()
	var header *blockHeader
	return r.account.Call(ctx, &header, headerMethod, block.Number) == nil && header != nil && header.Hash == block.Hash
}

// lookUpOutcomes marks the matching payouts whose transaction has a permanent outcome.
func (r *releasedRun) lookUpOutcomes(ctx context.Context, isMatch func(*payoutState) bool) error {
	payouts := r.selectPayouts(func(payout *payoutState) bool { return payout.Transaction != nil && isMatch(payout) })
	err := runLookups(ctx, payouts, func(ctx context.Context, payout *payoutState) error {
		outcome, err := r.account.getOutcome(ctx, payout.Transaction)
		switch {
		case err != nil:
			return err
		case outcome.isFinal:
			markPaid([]*payoutState{payout}, outcome.position)
		case !payout.IsPaid:
			payout.isDead = outcome.isDead
			payout.err = outcome.undecidable
		case outcome.undecidable == nil:
			return describeLostPayout(payout, r.account, payout.Transaction.Hash())
		}
		return nil
	})
	if err == nil {
		r.resolvePrerequisites()
	}
	return err
}

// resolvePrerequisites applies the outcome of the first transaction of each replacement to those that wait for it.
func (r *releasedRun) resolvePrerequisites() {
	byHash := map[common.Hash]*payoutState{}
	for _, payout := range r.payouts {
		if payout.Transaction != nil {
			byHash[payout.Transaction.Hash()] = payout
		}
	}
	for _, payout := range r.selectPayouts((*payoutState).hasLiveTransaction) {
		switch first := byHash[payout.Prerequisite]; {
		case payout.Prerequisite == common.Hash{}:
		case first == nil || first.isDead:
			payout.isDead = true
		case first.IsPaid:
			payout.Prerequisite = common.Hash{}
			r.isDurable = false
		default:
			payout.err = first.err
		}
	}
}

// checkForOtherCopy fails if the account has a payment that another copy may have made. That matters before a new
// signature, and after a restore also before a send: the other copy may have paid the payout at a lower nonce.
func (r *releasedRun) checkForOtherCopy(ctx context.Context) error {
	isOpen := !r.journal.IsClosed && slices.ContainsFunc(r.payouts, (*payoutState).needsSignature)
	first := *r.journal.AccountedNonce
	if r.mayBeRestored && slices.ContainsFunc(r.payouts, (*payoutState).isUnresolved) {
		first = *r.journal.FirstNonce
	} else if !isOpen {
		return nil
	}
	if isOpen && r.journal.ReservedUntil > r.account.nonce {
		return fmt.Errorf("%w: another copy of %s has signed payments up to nonce %d; use that copy",
			ErrJournalOutdated, r.file.path, r.journal.ReservedUntil-1)
	}
	isOwnNonce, isOwnHash, isDue := map[uint64]bool{}, map[common.Hash]bool{}, map[transferKey]bool{}
	for _, payout := range r.payouts {
		if payout.isUnresolved() {
			isDue[newTransferKey(payout.transfer)] = true
		} else if payout.Transaction != nil {
			isOwnNonce[payout.Transaction.Nonce()] = true
			isOwnHash[payout.Transaction.Hash()] = true
		}
	}
	var unknown []uint64
	for nonce := first; nonce < r.account.nonce; nonce++ {
		if !isOwnNonce[nonce] {
			unknown = append(unknown, nonce)
		}
	}
	var suspect *listedPayment
	_, err := r.account.findPayments(ctx, unknown, func(payment *listedPayment) {
		if !isOwnHash[payment.Hash] && r.mayBeFromCopy(payment, isDue) {
			suspect = payment
		}
	})
	switch {
	case suspect != nil:
		return fmt.Errorf("%w: %s lacks payment %s, which another copy may have made; %s",
			ErrJournalOutdated, r.file.path, suspect.Hash, r.describeNextStep(ctx))
	case getCode(err) == CodeExpired:
		return r.describePrunedPayments(ctx, err)
	}
	return quoteError(err)
}

// mayBeFromCopy is false for an envelope on the journal's nonce key, which checkUsedNonces reads.
func (r *releasedRun) mayBeFromCopy(payment *listedPayment, isDue map[transferKey]bool) bool {
	if content := payment.Envelope; content != nil {
		// Copies without a tag may have derived different nonce keys.
		return r.journal.Tag == 0 && content.NonceKey.ToBig().Cmp(r.journal.NonceKey.ToInt()) != 0 &&
			slices.ContainsFunc(content.Calls, func(call envelope.Call) bool {
				return isDue[newTransferKey(Transfer{To: call.To, Value: call.Value.ToBig(), Memo: call.Input})]
			})
	}
	if r.journal.Tag == 0 {
		transfer := Transfer{To: payment.To, Value: payment.Value.ToBig(), Memo: payment.GetMemo()}
		return isDue[newTransferKey(transfer)] ||
			payment.To == r.key.address && r.isClosingMemoOfOtherKey(transfer.Memo)
	}
	fields, err := payment.DecodeFields()
	return err != nil || getTag(fields.TipCap.ToBig()) == r.journal.Tag
}

// finishTransactions returns once each transaction is final or never will be, and the journal is closed if a payout
// needs an envelope.
func (r *releasedRun) finishTransactions(ctx context.Context) error {
	var lastObstacle error
	for slices.ContainsFunc(r.payouts, (*payoutState).hasLiveTransaction) {
		obstacle, err := r.runReleasedRound(ctx)
		if ctx.Err() == nil {
			lastObstacle = obstacle
		}
		if err != nil {
			return addObstacle(ctx, err, lastObstacle)
		}
	}
	if r.journal.IsClosed || !slices.ContainsFunc(r.payouts, (*payoutState).needsSignature) {
		return nil
	}
	// A chain without nonce keys fails here, and leaves the journal as an earlier SDK can read it.
	if _, err := r.account.readSequence(ctx, r.key.address, r.journal.NonceKey.ToInt()); err != nil {
		return err
	}
	// Without a tag, the sign of another copy is an equal transfer, which may be at any nonce that it has signed.
	spentCount := uint64(1)
	if r.journal.Tag == 0 {
		spentCount = uint64(len(r.selectPayouts((*payoutState).needsSignature)))
	}
	for end := r.account.nonce + spentCount; r.account.nonce < end; {
		if err := r.spendNonces(ctx, end, r.journal.encodeClosingMemo()); err != nil {
			return err
		}
	}
	if err := r.checkForOtherCopy(ctx); err != nil {
		return err
	}
	r.journal.IsClosed = true
	r.journal.AccountedNonce = new(r.account.nonce)
	r.journal.AccountedBlock = new(r.account.block)
	r.isDurable = false
	return nil
}

// runReleasedRound is payoutRun.runRound for the transactions.
func (r *releasedRun) runReleasedRound(ctx context.Context) (obstacle, err error) {
	if err := r.makeDurable(); err != nil {
		return nil, err
	}
	first, byNonce := r.account.nonce, map[uint64]*payoutState{}
	for _, payout := range r.payouts {
		if payout.Transaction != nil && (payout.hasLiveTransaction() || byNonce[payout.Transaction.Nonce()] == nil) {
			byNonce[payout.Transaction.Nonce()] = payout
		}
	}
	var unsent []*types.Transaction
	for next := byNonce[first]; next != nil && next.hasLiveTransaction() && next.Prerequisite == (common.Hash{}); {
		unsent = append(unsent, next.Transaction)
		next = byNonce[next.Transaction.Nonce()+1]
	}
	sentCount, refusal := sendInOrder(ctx, r.client, unsent)
	blocked := byNonce[first+uint64(sentCount)]
	r.account, err = r.account.waitForNonce(ctx, first+uint64(sentCount))
	if err == nil {
		err = r.lookUpUsedNonces(ctx, blocked)
	}
	switch {
	case err != nil || r.account.nonce != first+uint64(sentCount) || refusal != nil && !isVerdict(refusal):
		return refusal, err
	case !slices.ContainsFunc(r.payouts, (*payoutState).hasLiveTransaction) || refusal == nil && sentCount > 0:
		return nil, nil
	case blocked == nil && !r.hasLiveTransactionBelow(first):
		return nil, fmt.Errorf("%w: nonce %d of %s is unused below payments of the journal; "+
			"send its lost payments again, "+
			"or use their nonces, and run again with the same journal", ErrChainReplaced, first, r.key.address)
	case blocked == nil || !blocked.isDead && refusal == nil:
		return errors.New("the outcomes of some payments are not final yet"), nil
	case !blocked.isDead && !isReceiverRefusal(refusal) && !r.client.learnBaseFee(refusal):
		return nil, describeRefusal(blocked, refusal)
	}
	// The payment is rejected, has a refused receiver, or is signed for a lower base fee, as the later ones then are too.
	end := r.account.nonce + 1
	if !blocked.isDead && !isReceiverRefusal(refusal) {
		end = first + uint64(len(unsent))
	}
	if err := r.spendNonces(ctx, end, nil); err != nil {
		return nil, err
	}
	return refusal, r.lookUpUsedNonces(ctx, nil)
}

func (r *releasedRun) hasLiveTransactionBelow(nonce uint64) bool {
	return slices.ContainsFunc(r.payouts, func(payout *payoutState) bool {
		return payout.hasLiveTransaction() && payout.Transaction.Nonce() < nonce
	})
}

// lookUpUsedNonces resolves the transactions below the final nonce, and that of blocked, which may be nil.
func (r *releasedRun) lookUpUsedNonces(ctx context.Context, blocked *payoutState) error {
	err := r.lookUpOutcomes(ctx, func(payout *payoutState) bool {
		return payout.hasLiveTransaction() && (payout == blocked || payout.Transaction.Nonce() < r.account.nonce)
	})
	if err != nil || !r.mayBeRestored {
		return err
	}
	return r.checkForOtherCopy(ctx)
}

// spendNonces sends a transfer of zero to the account itself for each nonce below end, and advances the view.
func (r *releasedRun) spendNonces(ctx context.Context, end uint64, memo []byte) (err error) {
	gasPrice, first := r.client.getGasPrice(ctx, r.genesis), r.account.nonce
	transactions := make([]*types.Transaction, end-first)
	for index := range transactions {
		transfer := Transfer{To: r.key.address, Value: new(big.Int), Memo: memo}
		transactions[index], err = signTransfer(r.key, r.genesis, gasPrice, first+uint64(index), transfer)
		if err != nil {
			return err
		}
	}
	sentCount, refusal := sendInOrder(ctx, r.client, transactions)
	if isVerdict(refusal) && !r.client.learnBaseFee(refusal) {
		return fmt.Errorf("the cancellation of nonce %d was refused: %s", first+uint64(sentCount), refusal.Error())
	}
	r.account, err = r.account.waitForNonce(ctx, first+uint64(sentCount))
	return err
}
