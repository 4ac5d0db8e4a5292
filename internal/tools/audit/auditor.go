// Package audit replays a chain from its genesis and checks everything that the producers signed.
package audit

import (
	"bytes"
	"errors"
	"fmt"
	"math/big"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// ErrInvalidChain is wrapped by every finding of an audit.
var ErrInvalidChain = errors.New("invalid chain")

// paymentsPerTask is the number of signatures that one goroutine recovers at a time.
const paymentsPerTask = 64

// Report describes the blocks that have passed.
type Report struct {
	Height        uint64 `json:"height"`
	BlockHash     string `json:"blockHash"`
	PaymentCount  uint64 `json:"paymentCount"`
	VoidMarkCount uint64 `json:"voidMarkCount"`
	AccountCount  int    `json:"accountCount"`
}

// Auditor checks consecutive blocks. After a finding it must not be used again.
type Auditor struct {
	genesis    *chain.Genesis
	signatures *chain.Verifier
	accounts   *ledger.Ledger
	roots      *commitment.Builder
	// parentSeal is the seal entry of the last block that passed.
	parentSeal    *chain.Entry
	paymentCount  uint64
	voidMarkCount uint64
}

// NewAuditor checks that accounts are the opening balances of genesis. It changes them as it replays blocks.
func NewAuditor(genesis *chain.Genesis, accounts *ledger.Ledger) (*Auditor, error) {
	return NewAuditorAt(genesis, accounts, genesis.BuildSeal())
}

// NewAuditorAt is NewAuditor for the accounts after seal, which the caller trusts.
func NewAuditorAt(genesis *chain.Genesis, accounts *ledger.Ledger, seal *chain.Entry) (*Auditor, error) {
	signatures, err := chain.NewVerifier(genesis)
	if err != nil {
		return nil, err
	}
	signatures.SetChanges(accounts.GetSchedule().Changes)
	auditor := &Auditor{
		genesis: genesis, signatures: signatures, accounts: accounts, roots: commitment.NewBuilder(), parentSeal: seal,
	}
	return auditor, auditor.CheckState()
}

// GetReport returns the summary so far.
func (a *Auditor) GetReport() Report {
	return Report{
		Height: a.parentSeal.Block, BlockHash: a.parentSeal.Seal().BlockHash.Hex(),
		PaymentCount: a.paymentCount, VoidMarkCount: a.voidMarkCount, AccountCount: a.accounts.AccountCount(),
	}
}

// CheckState recomputes the state root and the supply of each asset from every account and record. CheckBlock derives
// both from a block's changes alone.
func (a *Auditor) CheckState() error {
	if commitment.ComputeLattice(a.accounts) != a.parentSeal.Seal().State {
		return fmt.Errorf("%w: the accounts do not give the state root of block %d", ErrInvalidChain, a.parentSeal.Block)
	}
	total := new(big.Int)
	for index := range a.accounts.AccountCount() {
		_, account := a.accounts.GetAccountByIndex(index)
		total.Add(total, account.Balance.ToBig())
	}
	if total.Cmp(a.genesis.TotalSupply.ToBig()) != 0 {
		return fmt.Errorf("%w: the balances after block %d add up to %s, expected the total supply of %s",
			ErrInvalidChain, a.parentSeal.Block, total, a.genesis.TotalSupply.Dec())
	}
	held, _ := a.accounts.GetAccount(contract.HoldsAddress, a.accounts.Checkpoint())
	if err := rule.CheckSupplies(a.accounts.Records(), held.Balance); err != nil {
		return fmt.Errorf("%w: after block %d, %w", ErrInvalidChain, a.parentSeal.Block, err)
	}
	return nil
}

// CheckBlock checks and applies the RLP encoding of the next block.
func (a *Auditor) CheckBlock(encoded []byte) error {
	block, err := chain.DecodeBlock(encoded)
	if err != nil {
		return a.wrapFinding(err)
	}
	return a.CheckDecodedBlock(block)
}

func (a *Auditor) wrapFinding(err error) error {
	return fmt.Errorf("%w: block %d: %w", ErrInvalidChain, a.parentSeal.Block+1, err)
}

// CheckOpenBlock checks and applies the entries after the last seal, and returns the roots that their seal must have.
// The Auditor must not be used afterwards.
func (a *Auditor) CheckOpenBlock(entries []*chain.Entry) (chain.Roots, error) {
	if err := a.replay(&chain.Block{Entries: entries}); err != nil {
		return chain.Roots{}, a.wrapFinding(err)
	}
	return a.roots.Finish(), nil
}

// CheckDecodedBlock is CheckBlock for a block whose bodies are decoded.
func (a *Auditor) CheckDecodedBlock(block *chain.Block) error {
	err := a.replay(block)
	if err == nil {
		err = a.checkSeal(block)
	}
	if err != nil {
		return a.wrapFinding(err)
	}
	a.parentSeal = block.SealEntry()
	a.paymentCount += uint64(a.parentSeal.Count)
	if _, hasMark := chain.GetVoidMark(a.parentSeal.Seal().Header); hasMark {
		a.voidMarkCount++
	}
	return nil
}

func (a *Auditor) replay(block *chain.Block) error {
	if err := a.checkEntries(block); err != nil {
		return err
	}
	if err := a.checkSignatures(block); err != nil {
		return err
	}
	a.roots.Reset(&a.parentSeal.Seal().State)
	blockStart := a.accounts.Checkpoint()
	for _, entry := range block.Entries {
		before := a.accounts.Checkpoint()
		after, err := a.accounts.ExecuteEntry(entry)
		if err != nil {
			return fmt.Errorf("entry %d cannot be executed: %w", entry.Offset, err)
		}
		if entry.Kind == chain.KindBatch {
			a.roots.Add(entry, a.accounts.GetChanges(before, after))
		}
	}
	blockEnd := a.accounts.Checkpoint()
	if err := checkConservation(a.accounts.GetChanges(blockStart, blockEnd)); err != nil {
		return err
	}
	a.accounts.Release(blockEnd)
	a.signatures.SetChanges(a.accounts.GetSchedule().Changes)
	return nil
}

// checkConservation checks that the changes of a block create and destroy no asset, except by its issuer's orders.
func checkConservation(changes []ledger.Change) error {
	var supplies rule.SupplyChanges
	netChange := new(big.Int)
	for index := range changes {
		change := &changes[index]
		if key, isRecord := change.GetKey(); isRecord {
			supplies.AddChange(&key, &change.Before.Balance, &change.After.Balance)
		} else {
			netChange.Add(netChange, change.After.Balance.ToBig()).Sub(netChange, change.Before.Balance.ToBig())
		}
	}
	if netChange.Sign() != 0 {
		return fmt.Errorf("the sum of all balances changes by %s", netChange)
	}
	return supplies.Check()
}

// checkEntries checks the links, epochs, totals and sizes in the entry headers.
func (a *Auditor) checkEntries(block *chain.Block) error {
	var accumulator chain.Accumulator
	parent, blockBytes := a.parentSeal, 0
	schedule := a.accounts.GetSchedule()
	for offset, entry := range block.Entries {
		expected := schedule.NewChildHeader(parent, entry.Kind, func() uint64 { return entry.Timestamp })
		if entry.Kind == chain.KindOpen {
			expected.Solo, expected.Producer = entry.Solo, entry.Producer
			if !entry.Solo {
				expected.Epoch = max(entry.Epoch, parent.Epoch)
				expected.Producer = schedule.GetMembers(expected.Block).GetEpochOwner(expected.Epoch)
			}
		}
		for _, payment := range chain.IteratePayments(block.Entries[offset : offset+1]) {
			accumulator.Add(payment.ComputeLeaf())
			expected.Count++
			expected.GasUsed += payment.GasUsed
			blockBytes += chain.GetBatchRecordBytes(payment)
		}
		if expected.PaymentsRoot = accumulator.Root(); entry.EntryHeader != expected {
			return fmt.Errorf("entry %d has the header %+v, expected %+v", offset, entry.EntryHeader, expected)
		}
		if uint64(len(entry.Encoded)) > a.genesis.RecordByteLimit {
			return fmt.Errorf("entry %d has %d bytes, the limit is %d", offset, len(entry.Encoded), a.genesis.RecordByteLimit)
		}
		parent = entry
	}
	byteLimit, gasLimit := schedule.GetBlockByteLimit(parent.Block), schedule.GetBlockGasLimit(parent.Block)
	if uint64(blockBytes) > byteLimit || parent.GasUsed > gasLimit {
		return fmt.Errorf("it has %d bytes and %d gas, the limits are %d and %d",
			blockBytes, parent.GasUsed, byteLimit, gasLimit)
	}
	return nil
}

func (a *Auditor) checkSignatures(block *chain.Block) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, entry := range block.Entries {
		group.Go(func() error {
			if !a.signatures.VerifyEntry(entry) {
				return fmt.Errorf("producer %d did not sign entry %d", entry.Producer, entry.Offset)
			}
			return nil
		})
		for payments := range slices.Chunk(entry.Payments(), paymentsPerTask) {
			group.Go(func() error { return CheckSenders(a.genesis, payments) })
		}
	}
	return group.Wait()
}

// CheckSenders checks that each of the payments of a batch is valid, and signed by the sender and the fee payer
// that the batch names. Nobody signs the expiry of a hold, whose every byte the rule checks.
func CheckSenders(genesis *chain.Genesis, payments []chain.Payment) error {
	for _, recorded := range payments {
		if rule.IsExpiry(&recorded) {
			continue
		}
		_, err := chain.ParsePayment(genesis, recorded.Raw)
		if err == nil {
			err = recorded.CheckSigners(genesis.ChainID)
		}
		if err != nil {
			return fmt.Errorf("payment %s: %w", recorded.Hash, err)
		}
	}
	return nil
}

// checkSeal builds the seal that the block's entries call for, and compares it.
func (a *Auditor) checkSeal(block *chain.Block) error {
	sealed := block.SealEntry().Seal()
	parameters := &chain.SealParameters{Genesis: a.genesis, Parent: a.parentSeal.Seal(), Roots: a.roots.Finish(), UnixTime: sealed.Header.Time}
	parameters.ConfigChanges = a.accounts.GetSchedule().Changes
	parameters.VoidIndex = chain.FindVoidIndex(block.Entries[:len(block.Entries)-1], block.SealEntry().Solo)
	if mark, isMarked := chain.GetVoidMark(sealed.Header); isMarked {
		// Only the producer knew what was committed. An earlier mark voids no payment that the block honors.
		parameters.UncommittedIndex = &mark.Index
	}
	expected := chain.NewSeal(block.SealEntry().EntryHeader, parameters, chain.NullSigner{}).Seal()
	for _, field := range []struct {
		name             string
		actual, expected []byte
	}{
		{"parentHash", sealed.Header.ParentHash[:], expected.Header.ParentHash[:]},
		{"transactionsRoot", sealed.Header.TxHash[:], expected.Header.TxHash[:]},
		{"receiptsRoot", sealed.Header.ReceiptHash[:], expected.Header.ReceiptHash[:]},
		{"logsBloom", sealed.Header.Bloom[:], expected.Header.Bloom[:]},
		{"stateRoot", sealed.Header.Root[:], expected.Header.Root[:]},
		{"state lattice hash", sealed.State.StateRoot().Bytes(), expected.Header.Root[:]},
		{"extraData (producer and void mark)", sealed.Header.Extra, expected.Header.Extra},
		{"block hash", sealed.BlockHash[:], expected.BlockHash[:]},
	} {
		if !bytes.Equal(field.actual, field.expected) {
			return fmt.Errorf("%s is %#x, expected %#x", field.name, field.actual, field.expected)
		}
	}
	return nil
}
