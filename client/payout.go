package client

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"math/big"
	"unicode/utf8"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"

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
)

// Payout is a transfer that must be executed exactly once.
type Payout struct {
	// ID identifies the debt within its journal, such as an invoice number. It is not sent to the chain.
	ID string
	Transfer
}

// PayoutOptions configures RunPayouts.
type PayoutOptions struct {
	// ChainID is as in WalletOptions.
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

// RunPayouts pays each payout from key exactly once, however often the program is killed and
// calls it again with the same journalPath. It returns nil once all payments are final.
//
// A later call may reorder and add payouts. If it changes or omits one, it fails with
// ErrJournalMismatch. The results are in the order of payouts, and nil after an error that precedes
// any payment of this call.
func (c *Client) RunPayouts(ctx context.Context, key *ecdsa.PrivateKey, journalPath string, payouts []Payout, options PayoutOptions) ([]PayoutResult, error) {
	file, err := lockJournal(journalPath)
	if err != nil {
		return nil, err
	}
	defer file.lock.Close()
	stored, err := file.read()
	if err != nil {
		return nil, err
	}
	genesis, err := c.getGenesisOfChain(ctx, options.ChainID)
	if err != nil {
		return nil, err
	}
	run := &payoutRun{client: c, key: key, payer: crypto.PubkeyToAddress(key.PublicKey), genesis: genesis, file: file}
	if err := run.loadPayouts(payouts, stored); err != nil {
		return nil, err
	}
	if err := run.checkPaidPayouts(ctx); err != nil {
		return nil, err
	}
	if err := run.checkFunds(ctx); err != nil {
		return nil, err
	}
	err = run.payAll(ctx)
	results := make([]PayoutResult, len(payouts))
	for index, payout := range run.payouts {
		results[index] = PayoutResult{ID: payout.ID, IsPaid: payout.IsPaid, WasPaidEarlier: payout.wasPaidEarlier, Position: payout.Position, Err: payout.err}
		if payout.Transaction != nil {
			results[index].Hash = payout.Transaction.Hash()
		}
	}
	return results, err
}

// loadPayouts joins payouts with the records of stored, which is nil for a new journal.
func (r *payoutRun) loadPayouts(payouts []Payout, stored *journalContents) error {
	states := make(map[string]*payoutState, len(payouts))
	for _, payout := range payouts {
		// JSON would store an ID that is not UTF-8 as another string.
		if payout.ID == "" || !utf8.ValidString(payout.ID) || states[payout.ID] != nil {
			return fmt.Errorf("payout ID %q is empty, repeated or not UTF-8", payout.ID)
		}
		if err := payout.validate(); err != nil {
			return fmt.Errorf("payout %q: %w", payout.ID, err)
		}
		states[payout.ID] = &payoutState{journalRecord: journalRecord{ID: payout.ID}, transfer: payout.Transfer}
		r.payouts = append(r.payouts, states[payout.ID])
	}
	if stored == nil {
		return nil
	}
	if genesisHash := r.genesis.ComputeHash(); stored.GenesisHash != genesisHash || stored.Payer != r.payer {
		return fmt.Errorf("%w: %s has payer %s on the chain %s, expected %s on %s",
			ErrJournalMismatch, r.file.path, stored.Payer, stored.GenesisHash, r.payer, genesisHash)
	}
	for _, record := range stored.Records {
		state, signed := states[record.ID], record.Transaction
		if state == nil || *signed.To() != state.transfer.To || signed.Value().Cmp(state.transfer.Value) != 0 || !bytes.Equal(signed.Data(), state.transfer.Memo) {
			return fmt.Errorf("%w: %s has signed payout %q, of %s to %s, which is now changed or missing",
				ErrJournalMismatch, r.file.path, record.ID, signed.Value(), signed.To())
		}
		state.journalRecord, state.wasPaidEarlier = *record, record.IsPaid
	}
	return nil
}

// checkPaidPayouts fails if a restore has removed paid payouts. It removes the newest first.
func (r *payoutRun) checkPaidPayouts(ctx context.Context) error {
	var newest *payoutState
	for _, payout := range r.payouts {
		if payout.IsPaid && (newest == nil || payout.Transaction.Nonce() > newest.Transaction.Nonce()) {
			newest = payout
		}
	}
	if newest == nil {
		return nil
	}
	status, err := r.client.GetPaymentStatus(ctx, newest.Transaction.Hash())
	switch {
	case errors.Is(err, ErrPaymentPruned) || errors.Is(err, ErrOutcomeUnknown):
		return nil
	case err == nil && status.Status == StatusUnknown && status.HasQuorum:
		return fmt.Errorf("%w: payout %q was final, and its payment %s is now unknown", ErrChainReplaced, newest.ID, newest.Transaction.Hash())
	}
	return err
}

// checkFunds refuses to sign payouts that the balance cannot cover, because a signed one can no longer be changed.
func (r *payoutRun) checkFunds(ctx context.Context) error {
	if len(r.selectPayouts(func(payout *payoutState) bool { return payout.Transaction == nil })) == 0 {
		return nil
	}
	// The balance is read first, so that no payment counts both as spent and as due.
	balance, err := r.client.GetBalance(ctx, r.payer)
	if err != nil {
		return err
	}
	nonce, err := r.client.GetNonce(ctx, r.payer)
	if err != nil {
		return err
	}
	// The price of getGasPrice is a fee cap. After a cut of the base fee it stays above what is charged.
	var gasPrice hexutil.Big
	if err := r.client.Call(ctx, &gasPrice, "eth_gasPrice"); err != nil {
		return err
	}
	due := new(big.Int)
	for _, payout := range r.selectPayouts(func(payout *payoutState) bool {
		return payout.Transaction == nil || payout.Transaction.Nonce() >= nonce
	}) {
		fee := new(big.Int).SetUint64(chain.ComputeGasUsed(payout.transfer.Memo, 0, 0))
		due.Add(due, payout.transfer.Value).Add(due, fee.Mul(fee, gasPrice.ToInt()))
	}
	if balance.Cmp(due) < 0 {
		return fmt.Errorf("insufficient funds: %s has %s, and the payouts need %s with their fees", r.payer, balance, due)
	}
	return nil
}
