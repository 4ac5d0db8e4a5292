package client

import (
	"context"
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
	// Hash is that of the payout's current payment, or zero if none was signed.
	Hash common.Hash
	// IsPaid means that the payment is final. Otherwise it may still be executed: only another run with the same journal may pay it.
	IsPaid bool
	// WasPaidEarlier is set if the journal already had the payout as paid.
	WasPaidEarlier bool
	// Position is zero unless IsPaid is set, and also if the block was pruned before a run saw it.
	Position
	// Err wraps ErrOutcomeUnknown if pruning has made it impossible to tell whether the payment was executed.
	Err error
}

// RunPayouts pays each payout from the account of signer exactly once, however often the program is killed and
// calls it again with the same journalPath. It returns nil once all payments are final.
//
// A later call may reorder and add payouts. If it changes or omits one, it fails with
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
	run := &payoutRun{client: c, key: key, payer: key.address, genesis: genesis, file: file}
	if err := run.loadPayouts(payouts, stored); err != nil {
		return nil, err
	}
	// After errPaymentsPruned, only the results can tell which payouts are known to be paid.
	if err = run.prepare(ctx); err == nil {
		err = run.payAll(ctx)
	} else if !errors.Is(err, errPaymentsPruned) {
		return nil, markInterruption(ctx, err)
	}
	results := make([]PayoutResult, len(payouts))
	for index, payout := range run.payouts {
		results[index] = PayoutResult{ID: payout.ID, IsPaid: payout.IsPaid, WasPaidEarlier: payout.wasPaidEarlier, Position: payout.Position, Err: payout.err}
		if payout.isUnresolved() && errors.Is(err, errPaymentsPruned) {
			results[index].Err = fmt.Errorf("%w: another copy of the journal may have paid it in a pruned block", ErrOutcomeUnknown)
		}
		if payout.Transaction != nil {
			results[index].Hash = payout.Transaction.Hash()
		}
	}
	return results, err
}

// loadPayouts joins payouts with the records of stored, which is nil for a new journal.
func (r *payoutRun) loadPayouts(payouts []Payout, stored *journalContents) error {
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
	r.tag = selectJournalTag(stored)
	if stored == nil {
		return nil
	}
	if genesisHash := r.genesis.ComputeHash(); stored.GenesisHash != genesisHash || stored.Payer != r.payer {
		return fmt.Errorf("%w: %s has payer %s on the chain %s, expected %s on %s",
			ErrJournalMismatch, r.file.path, stored.Payer, stored.GenesisHash, r.payer, genesisHash)
	}
	for _, record := range stored.Records {
		signed := record.Transaction
		key := newDebtKey(record.ID, Transfer{To: *signed.To(), Value: signed.Value(), Memo: signed.Data()})
		if len(unmatched[key]) == 0 {
			return fmt.Errorf("%w: %s has signed payout %q, of %s to %s with the memo %.80q, which is now changed or missing",
				ErrJournalMismatch, r.file.path, record.ID, signed.Value(), signed.To(), signed.Data())
		}
		state := unmatched[key][0]
		record.ID, unmatched[key] = state.ID, unmatched[key][1:]
		state.journalRecord, state.wasPaidEarlier = *record, record.IsPaid
	}
	r.firstNonce, r.accountedNonce = findNonceBounds(stored)
	r.accountedBlock, r.reservedUntil, r.hasStoredPayments = stored.AccountedBlock, stored.ReservedUntil, len(stored.Records) > 0
	return nil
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

// prepare compares the journal with the chain, and sends nothing.
func (r *payoutRun) prepare(ctx context.Context) (err error) {
	if r.view, err = r.client.waitForAccountView(ctx, r.payer); err != nil {
		return err
	}
	if err := r.checkForRestore(ctx); err != nil || !slices.ContainsFunc(r.payouts, (*payoutState).isUnresolved) {
		return err
	}
	if err := r.resolveUsedNonces(ctx); err != nil {
		return err
	}
	return quoteError(r.checkFunds(ctx))
}

// checkFunds refuses to sign payouts that the balance cannot cover, because a signed one can no longer be changed.
func (r *payoutRun) checkFunds(ctx context.Context) error {
	if len(r.selectPayouts((*payoutState).needsSignature)) == 0 {
		return nil
	}
	// The balance is read first, so that no payment counts both as spent and as due.
	var balance, gasPrice hexutil.Big
	if err := r.view.Call(ctx, &balance, "eth_getBalance", r.payer, "pending"); err != nil {
		return err
	}
	nonce, err := r.getPendingNonce(ctx)
	if err != nil {
		return err
	}
	// The price of getGasPrice is a fee cap. After a cut of the base fee it stays above what is charged.
	if err := r.view.Call(ctx, &gasPrice, "eth_gasPrice"); err != nil {
		return err
	}
	due := new(big.Int)
	for _, payout := range r.selectPayouts(func(payout *payoutState) bool { return payout.needsSignature() || payout.Transaction.Nonce() >= nonce }) {
		due.Add(due, payout.computeCost(gasPrice.ToInt()))
	}
	if balance.ToInt().Cmp(due) < 0 {
		return fmt.Errorf("insufficient funds: %s has %s, and the payouts need %s with their fees", r.payer, balance.ToInt(), due)
	}
	return nil
}
