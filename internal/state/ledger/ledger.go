// Package ledger holds the accounts, records and notices of a chain, and executes payments on them.
//
// The newest state is a dense table that payments change in place. Before the first change of an
// account after a checkpoint, its value is appended to an undo journal. A Version is a position in
// that journal, so the state at a version is the table with all later undo records applied. Reads of
// old versions, Revert and snapshots all use that, and finalizing an entry copies nothing.
//
// A leader and an audit run the rule of a payment, which yields its effects (rule.go). Every node applies effects with
// one function (apply.go).
//
// A Ledger has one writer, and uses no clock or file. Only a load, Clone and a Replayer use goroutines, which
// end before they return and do not affect the result. Check, Clone, AccountCount and the
// Get methods may run concurrently while no other method does. A Reader may run at any time.
package ledger

import (
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

// Errors of Fund.
var (
	ErrDuplicateAccount = errors.New("duplicate account")
	ErrSupplyOverflow   = errors.New("total supply exceeds 2^256-1")
)

// Version names the state at a checkpoint. A new or loaded ledger is at version 0. Checkpoints with no
// change between them have the same version. Revert invalidates all later versions, whose values are reused.
type Version uint64

// Account is the state of one address. An address that was never used has the zero value.
type Account struct {
	Balance uint256.Int
	Nonce   uint64
}

// Change is the value of one account at two versions. The change of a record has the form that recordTable describes,
// with the zero Account for a missing record, so the state root treats both alike.
type Change struct {
	Address       common.Address
	Before, After Account
}

// Ledger is the state of a chain at every version from the last Release to the last Checkpoint.
//
// The tables are unmapped when the Ledger becomes unreachable, so each exported method that touches
// them keeps it alive until it returns.
type Ledger struct {
	genesis  *chain.Genesis
	accounts accountTable
	records  recordState
	notices  noticeTable
	journal  undoJournal
	// checkpoint is the newest readable version. Later undo records belong to the open group of changes.
	checkpoint Version
	// revertedEnd is the greatest end that the journal had before a Revert.
	revertedEnd uint64
	// origin describes the state at version 0. No two ledgers share one, so it also identifies the ledger in a Delta.
	origin *deltaBase
	// deltaChecksum is the checksum of the state in the last delta that was applied.
	deltaChecksum uint64
	// totalSupply is the sum of all balances. Payments conserve it, so no balance can overflow.
	totalSupply uint256.Int
	// block is the result of the last SelectBlock.
	block rule.Block
	fees  blockFees
	// isReplaying is set while a Replayer changes accounts without undo records.
	isReplaying bool
	// omitsAccounts is set by CloneWithoutAccounts.
	omitsAccounts bool
	isClosed      bool

	// reader and sharedJournalEnd are nil until Share.
	reader           *Reader
	sharedJournalEnd *atomic.Uint64

	prefetchQueue prefetchQueue
	effectsBuffer effects.Effects
	// groupEffects is the result of decodeRows.
	groupEffects []effects.Effects
	executor     rule.Executor
}

// New returns a ledger with no accounts. It keeps a reference to genesis.
func New(genesis *chain.Genesis) *Ledger {
	return &Ledger{
		genesis: genesis,
		origin:  new(deltaBase),
		block:   rule.NewBlock(chain.Schedule{Genesis: genesis}, 0, genesis.Timestamp),
		fees:    blockFees{account: genesis.FeeAccount, accountIndex: noAccountIndex},
	}
}

func (l *Ledger) getGrowthMode() growthMode {
	if l.isReplaying {
		return forThroughput
	}
	return forLatency
}

// Fund creates an account with an opening balance. It must precede all other changes.
func (l *Ledger) Fund(address common.Address, balance *uint256.Int) error {
	defer runtime.KeepAlive(l)
	if l.journal.end != 0 {
		return fmt.Errorf("fund %s: the ledger is past its genesis state", address)
	}
	if _, exists := l.accounts.findAccount(&address); exists {
		return fmt.Errorf("%w: %s", ErrDuplicateAccount, address)
	}
	var totalSupply uint256.Int
	if _, overflow := totalSupply.AddOverflow(&l.totalSupply, balance); overflow {
		return fmt.Errorf("%w: balance %s of %s", ErrSupplyOverflow, balance.Dec(), address)
	}
	l.totalSupply = totalSupply
	l.accounts.getRecord(l.accounts.createAccount(&address, forThroughput)).Balance = *balance
	return nil
}

// Clone returns an independent copy with the same readable versions. It is not shared.
func (l *Ledger) Clone() *Ledger {
	defer runtime.KeepAlive(l)
	return &Ledger{
		genesis:       l.genesis,
		accounts:      l.accounts.clone(),
		records:       l.records.clone(),
		block:         l.block,
		notices:       l.notices.clone(),
		journal:       undoJournal{l.journal.clone()},
		checkpoint:    l.checkpoint,
		revertedEnd:   l.revertedEnd,
		origin:        new(*l.origin),
		totalSupply:   l.totalSupply,
		fees:          l.fees,
		omitsAccounts: l.omitsAccounts,
		isClosed:      l.isClosed,
	}
}

// CloneWithoutAccounts returns a ledger with the notices and the configuration changes of the newest state. It has no
// account, and its ApplyEntry skips payments.
func (l *Ledger) CloneWithoutAccounts() *Ledger {
	clone := New(l.genesis)
	clone.omitsAccounts = true
	clone.notices = l.notices.clone()
	clone.journal.start, clone.journal.end = l.journal.end, l.journal.end
	clone.checkpoint = Version(l.journal.end)
	return clone
}

// Close frees the tables at once. No version is readable afterwards, and the ledger must not be changed.
func (l *Ledger) Close() {
	l.accounts.free()
	l.records.table.free()
	*l = Ledger{genesis: l.genesis, origin: new(deltaBase), isClosed: true}
}

// AccountCount returns the number of accounts in the newest state.
func (l *Ledger) AccountCount() int { return int(l.accounts.count) }

// GetTotalSupply returns the sum of all balances.
func (l *Ledger) GetTotalSupply() *uint256.Int { return l.totalSupply.Clone() }

// GetAccountByIndex returns the newest state of an account. Accounts are numbered in creation order,
// and index must be less than AccountCount.
func (l *Ledger) GetAccountByIndex(index int) (common.Address, Account) {
	defer runtime.KeepAlive(l)
	var account Account
	l.readNewestAccount(uint32(index), &account)
	return l.accounts.getRecord(uint32(index)).address, account
}

// GetAccount returns the state of address at a version, or false if that version is released or in the future.
func (l *Ledger) GetAccount(address common.Address, at Version) (Account, bool) {
	defer runtime.KeepAlive(l)
	if !l.isReadable(at) {
		return Account{}, false
	}
	index, exists := l.accounts.findAccount(&address)
	if !exists {
		return Account{}, true
	}
	return *l.readAccount(index, at), true
}

func (l *Ledger) isReadable(version Version) bool {
	return !l.isClosed && uint64(version) >= l.journal.start && version <= l.checkpoint
}
