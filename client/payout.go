package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// The errors of RunPayouts that precede any payment.
var (
	// ErrJournalLocked means that another run is using the journal.
	ErrJournalLocked = errors.New("another run is using the payout journal")
	// ErrJournalDamaged means that the journal cannot be read, so it is unknown who was paid.
	ErrJournalDamaged = errors.New("the payout journal is damaged")
	// ErrJournalMismatch means that the journal was written for other payouts, another key or another chain.
	ErrJournalMismatch = errors.New("the payout journal belongs to another run")
	// ErrJournalOutdated means that the chain holds payments that a newer copy of the journal has made, or may have made.
	ErrJournalOutdated = errors.New("the payout journal may be an older copy")
)

// Payout is a transfer that must be executed exactly once.
type Payout struct {
	// ID identifies the debt within its journal, such as an invoice number. It is not sent to the chain.
	// An ID that is the receiver's checksummed address, alone or followed by "#" and a counter, identifies nothing
	// more, so the payouts of one receiver may exchange such IDs.
	ID string
	Transfer
}

// PayoutOptions configures RunPayouts.
type PayoutOptions struct {
	// ChainID is as in WalletOptions. A journal that exists needs none, because it names its chain.
	ChainID uint64
}

// PayoutResult is the state of one payout when RunPayouts returns.
type PayoutResult struct {
	ID string
	// Hash is that of the payout's current payment, or zero if it has none. Added payouts may share one.
	Hash common.Hash
	// IsPaid means that the payment is final. Otherwise it may still be executed: only another run with the same journal may pay it.
	IsPaid bool
	// WasPaidEarlier is set if the journal already had the payout as paid.
	WasPaidEarlier bool
	// Position is zero unless IsPaid is set, and also if the block was pruned before a run saw it.
	Position
	// Err wraps ErrPayoutRefused if the receiver is refused, and ErrOutcomeUnknown if pruning has made it impossible to
	// tell whether the payment was executed.
	Err error
}

// RunPayouts pays each payout from the account of signer exactly once, however often the program is killed and
// calls it again with the same journalPath. It returns nil once all payments are final. It pays the others if the
// receiver of one is refused, and then returns ErrPayoutRefused.
//
// A later call may reorder and add payouts. If it changes or omits one that is signed, it fails with
// ErrJournalMismatch. The results are in the order of payouts, and nil after an error that precedes
// any payment of this call, except for an ErrJournalOutdated that pruning has caused.
func (c *Client) RunPayouts(
	ctx context.Context, signer Signer, journalPath string, payouts []Payout, options PayoutOptions,
) ([]PayoutResult, error) {
	key, err := newSecp256k1Key(signer)
	if err != nil {
		return nil, err
	}
	file, err := lockJournal(journalPath)
	if err != nil {
		return nil, err
	}
	defer file.lock.Close()
	stored, err := file.read()
	if err != nil {
		return nil, err
	}
	var genesis *chain.Genesis
	if stored != nil && options.ChainID == 0 {
		// loadPayouts compares it with the genesis hash of the journal.
		genesis, err = c.getGenesis(ctx)
	} else {
		genesis, err = c.getGenesisForSigning(ctx, options.ChainID)
	}
	if err != nil {
		return nil, err
	}
	run := &payoutRun{client: c, key: key, genesis: genesis, file: file}
	if err := run.loadPayouts(payouts, stored); err != nil {
		return nil, err
	}
	released, err := run.prepare(ctx)
	if err == nil {
		err = run.finishPayouts(ctx, released)
	} else if !errors.Is(err, errPaymentsPruned) {
		return nil, markInterruption(ctx, err)
	}
	// After errPaymentsPruned, only the results can tell which payouts are known to be paid.
	return run.listResults(errors.Is(err, errPaymentsPruned)), err
}

// prepare compares the journal with the chain, and sends nothing. released is nil unless the journal is an earlier
// release's.
func (r *payoutRun) prepare(ctx context.Context) (released *releasedRun, _ error) {
	view, err := r.client.WaitForFinalView(ctx)
	if err != nil {
		return nil, err
	}
	if r.journal.isReleased() {
		released, err = r.prepareReleased(ctx, view)
		if err != nil {
			return nil, err
		}
		view = released.account.FinalView
	}
	if !r.usesNonceKey() {
		return released, nil
	}
	if err := r.readNonceKey(ctx, view); err != nil {
		return nil, err
	}
	// A refusal must not keep the journal of an earlier release from being closed.
	if released == nil || r.journal.IsClosed {
		if err := r.checkReceivers(ctx); err != nil {
			return nil, err
		}
	}
	return released, quoteError(r.checkFunds(ctx))
}

func (r *payoutRun) finishPayouts(ctx context.Context, released *releasedRun) (err error) {
	if released != nil {
		err = released.finishTransactions(ctx)
		if err == nil && r.usesNonceKey() {
			err = r.readNonceKey(ctx, released.account.FinalView)
		}
	}
	if err == nil {
		err = r.payAll(ctx)
	}
	err = markInterruption(ctx, err)
	for _, payout := range r.payouts {
		failure := cmp.Or(payout.err, payout.refusal)
		if err == nil && failure != nil {
			err = fmt.Errorf("payout %q: %w", payout.ID, failure)
		}
	}
	if len(r.journal.Records) > 0 || len(r.payments) > 0 {
		err = errors.Join(err, r.writeJournal())
	}
	return err
}

// markInterruption adds ErrOutcomeUnknown to the error of a run whose context has ended.
func markInterruption(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("%w: run again with the same journal: %w", ErrOutcomeUnknown, err)
	}
	return err
}

func (r *payoutRun) listResults(isHistoryPruned bool) []PayoutResult {
	results := make([]PayoutResult, len(r.payouts))
	for index, payout := range r.payouts {
		result := &results[index]
		*result = PayoutResult{
			ID: payout.ID, IsPaid: payout.IsPaid, WasPaidEarlier: payout.wasPaidEarlier,
			Position: payout.Position, Err: cmp.Or(payout.err, payout.refusal),
		}
		if payout.isUnresolved() && isHistoryPruned {
			result.Err = fmt.Errorf("%w: another copy of the journal may have paid it in a pruned block",
				ErrOutcomeUnknown)
		}
		if payout.Nonce != nil && !isCancellation(r.payments[*payout.Nonce].content) {
			result.Hash = r.payments[*payout.Nonce].hash
		} else if payout.Transaction != nil {
			result.Hash = payout.Transaction.Hash()
		}
	}
	return results
}

// loadPayouts joins payouts with the records of stored, which is nil for a new journal.
func (r *payoutRun) loadPayouts(payouts []Payout, stored *journalContents) (err error) {
	isUsedID, unmatched := make(map[string]bool, len(payouts)), make(map[debtKey][]*payoutState, len(payouts))
	for _, payout := range payouts {
		// JSON would store an ID that is not UTF-8 as another string.
		if payout.ID == "" || !utf8.ValidString(payout.ID) || isUsedID[payout.ID] {
			return fmt.Errorf("payout ID %q is empty, repeated or not UTF-8", payout.ID)
		}
		if err := payout.validate(); err != nil {
			return fmt.Errorf("payout %q: %w", payout.ID, err)
		}
		state, key := &payoutState{journalRecord: journalRecord{ID: payout.ID}, transfer: payout.Transfer}, newDebtKey(payout.ID, payout.Transfer)
		isUsedID[payout.ID], unmatched[key], r.payouts = true, append(unmatched[key], state), append(r.payouts, state)
	}
	genesisHash := r.genesis.ComputeHash()
	if stored == nil {
		nonceKey := make([]byte, nonceKeyBytes)
		rand.Read(nonceKey)
		r.journal = &journalContents{GenesisHash: genesisHash, Payer: r.key.address}
		r.journal.NonceKey = (*hexutil.Big)(new(big.Int).SetBytes(nonceKey))
		return nil
	}
	if stored.GenesisHash != genesisHash || stored.Payer != r.key.address {
		return fmt.Errorf("%w: %s has payer %s on the chain %s, expected %s on %s",
			ErrJournalMismatch, r.file.path, stored.Payer, stored.GenesisHash, r.key.address, genesisHash)
	}
	for _, record := range stored.Records {
		signed := record.getTransfer()
		key := newDebtKey(record.ID, signed)
		if len(unmatched[key]) == 0 {
			return fmt.Errorf("%w: %s has signed payout %q, of %s to %s with the memo %.80q, which is now changed or missing",
				ErrJournalMismatch, r.file.path, record.ID, signed.Value, signed.To, signed.Memo)
		}
		state := unmatched[key][0]
		record.ID, unmatched[key] = state.ID, unmatched[key][1:]
		state.journalRecord, state.wasPaidEarlier = *record, record.IsPaid
	}
	r.journal = stored
	r.payments, err = stored.decodePayments()
	return err
}

// transferKey is equal for equal transfers.
type transferKey struct {
	to    common.Address
	value common.Hash
	memo  string
}

func newTransferKey(transfer Transfer) transferKey {
	return transferKey{to: transfer.To, value: common.BigToHash(transfer.Value), memo: string(transfer.Memo)}
}

// debtKey is equal for payouts that are interchangeable.
type debtKey struct {
	id string
	transferKey
}

func newDebtKey(id string, transfer Transfer) debtKey {
	if prefix, counter, _ := strings.Cut(id, "#"); prefix == transfer.To.Hex() && strings.Trim(counter, "0123456789") == "" {
		id = prefix
	}
	return debtKey{id, newTransferKey(transfer)}
}

// checkFunds refuses to sign payouts that the balance cannot cover, because a signed one can no longer be changed.
func (r *payoutRun) checkFunds(ctx context.Context) error {
	if !slices.ContainsFunc(r.payouts, (*payoutState).needsSignature) {
		return nil
	}
	// The balance is read first, so that no payment counts both as spent and as due.
	var balance, gasPrice hexutil.Big
	if err := r.view.Call(ctx, &balance, "eth_getBalance", r.key.address, pendingTag); err != nil {
		return err
	}
	nonce, err := readKeyedNonce(ctx, r.view.Call, r.key.address, r.view.nonceKey, pendingTag)
	if err != nil {
		return err
	}
	// The price of getGasPrice is a fee cap. After a cut of the base fee it stays above what is charged.
	if err := r.view.Call(ctx, &gasPrice, "eth_gasPrice"); err != nil {
		return err
	}
	due := new(big.Int)
	for _, payout := range r.selectPayouts((*payoutState).isUnresolved) {
		// Another copy's addition that is not final yet may have paid any of the others.
		if payout.Nonce == nil && nonce <= uint64(len(r.payments)) || payout.Nonce != nil && *payout.Nonce >= nonce {
			due.Add(due, payout.computeCost(gasPrice.ToInt()))
		}
	}
	if balance.ToInt().Cmp(due) < 0 {
		return fmt.Errorf("insufficient funds: %s has %s, and the payouts need %s with their fees",
			r.key.address, balance.ToInt(), due)
	}
	return nil
}

// computeCost returns the value of the payout plus the fee of a payment of its own.
func (p *payoutState) computeCost(gasPrice *big.Int) *big.Int {
	cost := new(big.Int).SetUint64(chain.ComputeGasUsed(p.transfer.Memo, 0, 0))
	return cost.Mul(cost, gasPrice).Add(cost, p.transfer.Value)
}

var errPaymentsPruned = errors.New("their blocks are pruned")

func (r *payoutRun) describePrunedPayments(ctx context.Context, pruned error) error {
	return fmt.Errorf("%w: %s lacks payments that another copy may have made, and %w (%s); %s",
		ErrJournalOutdated, r.file.path, errPaymentsPruned, pruned.Error(), r.describeNextStep(ctx))
}

// describeNextStep tells the payer how to give up a journal that cannot account for the key's payments. Anybody who has
// a signed payment of another copy can send it, so only an account that cannot cover it makes it safe to pay otherwise.
func (r *payoutRun) describeNextStep(ctx context.Context) string {
	if r.mayCoverUnresolvedPayout(ctx) {
		return "use the newest copy if you have it; " +
			"otherwise payments that were signed for later nonces can still be " +
			"executed, so pay nobody in another way, move the whole balance of the key to a new key, " +
			"and then run again with the same journal"
	}
	return "the key now covers none of the payouts, so never let it receive money again, and never run this journal " +
		"or a copy of it again; for each payout that is not marked as paid, ask its receiver or another copy, " +
		"and if it is due, pay it from the new key with a new journal"
}

// mayCoverUnresolvedPayout reports whether the payer's final balance covers an unresolved payout, or cannot be read.
func (r *payoutRun) mayCoverUnresolvedPayout(ctx context.Context) bool {
	view, err := r.client.WaitForFinalView(ctx)
	var balance, gasPrice hexutil.Big
	if err != nil || view.Call(ctx, &balance, "eth_getBalance", r.key.address, finalizedTag) != nil {
		return true
	}
	if view.Call(ctx, &gasPrice, "eth_gasPrice") != nil {
		return true
	}
	return slices.ContainsFunc(r.payouts, func(payout *payoutState) bool {
		return payout.isUnresolved() && balance.ToInt().Cmp(payout.computeCost(gasPrice.ToInt())) >= 0
	})
}
