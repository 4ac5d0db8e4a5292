// Package replica is the copy of the chain that serves clients: account state, a window of recent
// blocks and an index of their payments. It applies an entry only once it is committed or in a
// provisional block, so it reverts only when a solo chain replaces or loses to another.
//
// A Replica is deterministic. It is safe for concurrent readers while no writer runs.
package replica

import (
	"math"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/state/entrytree"
	"github.com/zamora-pay/zanzibar/internal/state/execution"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

const (
	// maxWindowBlockCount bounds the window of an idle chain.
	maxWindowBlockCount = 1024
	// maxUnappliedCount bounds View.Unapplied. Gateways that keep up differ by a few entries.
	maxUnappliedCount = 64
	// maxRevertedCount bounds View.Reverted. It exceeds the entries of one block.
	maxRevertedCount = 4096
)

// Archiver receives what the producers store permanently. Neither method blocks.
type Archiver interface {
	Append(block *chain.Block)
	PutCertificates(certificates chain.BlockCertificates)
}

// Update is the change that one Advance made.
type Update struct {
	// Reverted and Applied are oldest first. Applied includes the entries of Finalized that are new.
	Reverted, Applied []*chain.Entry
	Finalized         []*chain.Block
	// IsChanged is set if the view is a new one.
	IsChanged bool
	// IsStoredChanged is set if IsStored or IsAccepted has new answers.
	IsStoredChanged bool
	// IsPartial is set if the next Advance will apply more.
	IsPartial bool
	// IsWaiting is set if the view could advance further once the AccountReader has.
	IsWaiting bool
}

// Limits bound the memory of a replica and the work of one Advance.
type Limits struct {
	// WindowBytes bounds the estimated memory of the recent final blocks.
	WindowBytes int
	// CacheBytes bounds the batches before the window that GetCachedPayment searches.
	CacheBytes int
	// StepPaymentCount is the argument of execution.Chain.FindStop.
	StepPaymentCount int
}

// DefaultLimits are the limits of a node.
var DefaultLimits = Limits{WindowBytes: 32 << 20, StepPaymentCount: execution.DefaultStepPaymentCount}

// Replica follows one chain.
type Replica struct {
	tree     *entrytree.Tree
	chain    *execution.Chain
	archiver Archiver
	limits   Limits
	// accounts is nil if the ledger of chain has the accounts.
	accounts AccountReader
	// awaitedFinal is the newest final seal of the tree if accounts has not finalized it, and otherwise nil.
	awaitedFinal *chain.Entry

	// known and sealed are the newest positions heard of. The tree may lack them.
	known  chain.KnownPositions
	sealed chain.Position
	// committedEntry and sealedEntry are the newest entries in the tree that are known to be such.
	committedEntry, sealedEntry *chain.Entry
	// acceptedEntry is the newest entry of the view that is known to be committed.
	acceptedEntry *chain.Entry
	// provisional holds the newest provisional seal that each of provisionalProducers has reported.
	provisional          [membership.IndexLimit]chain.Position
	provisionalProducers membership.Set
	// storedHeight and entryStoredHeight are the newest blocks of the chains of sealed and sealedEntry that are on their
	// leader's disk. viewStoredHeight is the same for the view, or math.MaxUint64 if the view ends at a committed entry.
	storedHeight, entryStoredHeight, viewStoredHeight uint64

	window      []*chain.Block
	windowBytes int
	index       paymentIndex

	certificates certificateSet
	// unapplied and reverted are described at chainview.View.
	unapplied, reverted []*chain.Entry
	view                *chainview.View
}

// New returns the replica whose state after the seal final is state. archiver may be nil.
func New(state *ledger.Ledger, final *chain.Entry, limits Limits, archiver Archiver) *Replica {
	applied, changes := execution.NewChain(state, final), state.GetSchedule().Changes
	return &Replica{
		tree: entrytree.NewRooted(final), chain: applied, archiver: archiver,
		known: chain.KnownPositions{Final: final.Position()}, committedEntry: final, sealedEntry: final, acceptedEntry: final, limits: limits,
		index: newPaymentIndex(), certificates: newCertificateSet(applied, archiver),
		view: &chainview.View{Final: final, ConfigChanges: changes, FinalConfigChangeCount: len(changes)},
	}
}

// NewWithAccountReader is New for a state without accounts. accounts has the same final seal, and has not begun to
// advance.
func NewWithAccountReader(state *ledger.Ledger, accounts AccountReader, limits Limits, archiver Archiver) *Replica {
	r := New(state, accounts.GetFinal(), limits, archiver)
	r.accounts = accounts
	accounts.Retain(r.chain.Final().Sequence)
	return r
}

// Tree returns the entries, into which the owner inserts.
func (r *Replica) Tree() *entrytree.Tree { return r.tree }

// View returns the view after the last Advance.
func (r *Replica) View() *chainview.View { return r.view }

// Committed returns the newest position heard to be committed.
func (r *Replica) Committed() chain.Position { return r.known.Committed }

// KnownFinal returns the newest position heard to be final.
func (r *Replica) KnownFinal() chain.Position { return r.known.Final }

// HasApplied reports whether the view contains the entry at position, or is final past its block.
// An entry of a later generation than the final seal is not on its chain, whatever its block.
func (r *Replica) HasApplied(position chain.Position) bool {
	final := r.chain.Final()
	return position.Block <= final.Block && chain.GetGeneration(position.Epoch) <= chain.GetGeneration(final.Epoch) || r.chain.Contains(position)
}

// Contains reports whether the entry at position is a recent entry of the view.
func (r *Replica) Contains(position chain.Position) bool { return r.chain.Contains(position) }

// IsCommitted reports whether a recent entry of the view is known to be committed. Sequence numbers cannot
// tell, because Committed may lie on a fork that the tree still lacks.
func (r *Replica) IsCommitted(position chain.Position) bool {
	return position.Block <= r.chain.Final().Block || r.tree.Contains(r.getCommitted(), position)
}

// ObservePositions records a committed and a final position that a producer has vouched for.
func (r *Replica) ObservePositions(committed, final chain.Position) {
	r.known.Observe(committed, final)
}

// SetSealed records the newest seal that the current leader shows, and the newest of its blocks that it has on disk.
func (r *Replica) SetSealed(sealed chain.Position, storedHeight uint64) {
	r.sealed, r.storedHeight = sealed, storedHeight
}

// SetProvisional records the newest provisional seal of any producer. The view shows it if it only extends
// what the leader has shown, so that a leader which stops right after a seal does not hide it.
func (r *Replica) SetProvisional(producer uint8, seal chain.Position) {
	r.provisional[producer] = seal
	r.provisionalProducers = r.provisionalProducers.With(producer)
}

// IsStored reports whether the payment at a slot of the view is known to be on the disk of at least one producer.
func (r *Replica) IsStored(slot chain.Slot) bool { return slot.Block <= r.viewStoredHeight }

// IsAccepted reports whether the payment at a slot of the view is known to be committed,
// and so on the disks of a quorum.
func (r *Replica) IsAccepted(slot chain.Slot) bool { return slot.Compare(r.getAcceptedEnd()) < 0 }

// getAcceptedEnd returns the slot after the last accepted payment of the view.
func (r *Replica) getAcceptedEnd() chain.Slot {
	if r.acceptedEntry.Kind == chain.KindSeal {
		return chain.Slot{Block: r.acceptedEntry.Block + 1}
	}
	return chain.Slot{Block: r.acceptedEntry.Block, Index: r.acceptedEntry.Count}
}

// GetMissing returns a position that the view should contain and that the tree lacks, if there is one.
// Consecutive values of selector cycle through all of them.
func (r *Replica) GetMissing(selector int) (chain.Position, bool) {
	missing := make([]chain.Position, 0, 3)
	for _, position := range [...]chain.Position{r.known.Final, r.known.Committed, r.sealed} {
		if r.tree.Lacks(position) {
			missing = append(missing, position)
		}
	}
	if len(missing) == 0 {
		return chain.Position{}, false
	}
	return missing[selector%len(missing)], true
}

// Advance applies what the observed positions and the tree permit, up to Limits.StepPaymentCount. finalSeal, if
// not nil, is a seal of the tree that the caller knows to be final.
func (r *Replica) Advance(finalSeal *chain.Entry) Update {
	var update Update
	if entry := r.tree.Get(r.known.Committed.Hash); entry != nil {
		r.committedEntry = entry
	} else if best := r.tree.Best(); !best.Solo && best.Epoch == r.known.Committed.Epoch && best.Sequence < r.known.Committed.Sequence {
		// An epoch is linear, so its earlier entries are ancestors of the committed one.
		r.committedEntry = best
	}
	if entry := r.tree.Get(r.sealed.Hash); entry != nil {
		r.sealedEntry, r.entryStoredHeight = entry, r.storedHeight
	}
	r.advanceFinal(finalSeal, &update)
	r.advanceHead(&update)
	accepted := r.tree.FindCommonAncestor(r.getCommitted(), r.chain.Head())
	isAcceptedChanged := accepted != r.acceptedEntry
	// A commit that only extends the view says nothing new about the payments that the view held.
	update.IsStoredChanged = update.IsStoredChanged || isAcceptedChanged && r.acceptedEntry != r.view.Head()
	r.acceptedEntry = accepted
	r.index.slots.markAccepted(r.getAcceptedEnd())
	if isCertified := r.certificates.promote(); isCertified || isAcceptedChanged || len(update.Reverted)+len(update.Applied)+len(update.Finalized) > 0 {
		update.IsChanged = true
		r.view = r.buildView()
	}
	return update
}

func (r *Replica) advanceFinal(finalSeal *chain.Entry, update *Update) {
	executedSeal, maxHeight := r.observeExecutedFinal()
	r.awaitedFinal = nil
	committedSeal := r.tree.GetLastSeal(r.getCommitted())
	for _, seal := range [...]*chain.Entry{finalSeal, executedSeal, r.tree.Get(r.known.Final.Hash), committedSeal} {
		switch {
		case seal == nil || seal.Kind != chain.KindSeal || !r.isAfterFinal(seal) || update.IsPartial:
		case seal.Block <= maxHeight:
			if !r.chain.Contains(seal.Position()) {
				seal = r.moveToward(seal, update)
			}
			r.finalize(seal, update)
		case r.awaitedFinal == nil || seal.Block > r.awaitedFinal.Block:
			r.awaitedFinal = seal
		}
	}
}

func (r *Replica) advanceHead(update *Update) {
	target, storedHeight := r.selectHead()
	switch {
	case update.IsPartial:
	case r.awaitedFinal != nil:
		// The tail must not show that block as provisional, nor a fork that conflicts with it.
		update.IsWaiting = true
	default:
		reachable := r.limitToExecuted(target)
		update.IsWaiting = reachable != target
		r.moveToward(reachable, update)
	}
	// storedHeight describes the chain of target, which a view that waits may not have joined.
	if !update.IsWaiting || r.tree.Contains(target, r.chain.Head().Position()) {
		update.IsStoredChanged = storedHeight != r.viewStoredHeight
		r.viewStoredHeight = storedHeight
	}
}

// selectHead returns the entry at which the view must end, and its value of viewStoredHeight.
func (r *Replica) selectHead() (head *chain.Entry, storedHeight uint64) {
	head, storedHeight = r.getCommitted(), math.MaxUint64
	if r.isAfterFinal(r.sealedEntry) && !r.tree.Contains(head, r.sealedEntry.Position()) {
		head, storedHeight = r.sealedEntry, max(r.entryStoredHeight, r.chain.Final().Block)
	}
	for producer := range r.provisionalProducers.All() {
		position := r.provisional[producer]
		if position.Sequence <= head.Sequence {
			continue
		}
		if seal := r.tree.Get(position.Hash); seal != nil && r.tree.Contains(seal, head.Position()) {
			head, storedHeight = seal, min(storedHeight, r.tree.GetLastSeal(head).Block)
		}
	}
	return head, storedHeight
}

func (r *Replica) isAfterFinal(entry *chain.Entry) bool {
	return entry.Block > r.chain.Final().Block && r.tree.Get(entry.Hash) != nil
}

func (r *Replica) getCommitted() *chain.Entry {
	if r.isAfterFinal(r.committedEntry) {
		return r.committedEntry
	}
	return r.chain.Final()
}

// moveToward returns the new head, which is target or an earlier seal.
func (r *Replica) moveToward(target *chain.Entry, update *Update) *chain.Entry {
	stop := r.chain.FindStop(r.tree, target, r.limits.StepPaymentCount)
	if stop.Solo {
		r.keepUnapplied(stop)
	}
	reverted, applied := r.chain.MoveTo(r.tree, stop)
	if len(reverted) > 0 {
		r.index.slots.revert(chain.Slot{Block: reverted[0].Block, Index: reverted[0].FirstIndex}, r.chain.Final().Block)
		r.certificates.revert(reverted)
		r.reverted = slices.Concat(r.reverted, reverted)
		r.reverted = r.reverted[max(0, len(r.reverted)-maxRevertedCount):]
	}
	r.index.add(r.tree, applied)
	update.Reverted, update.Applied = append(update.Reverted, reverted...), append(update.Applied, applied...)
	update.IsPartial = stop != target
	return stop
}

// keepUnapplied records the quorum entries after the head, if the move to the solo entry stop abandons them.
func (r *Replica) keepUnapplied(stop *chain.Entry) {
	if head, best := r.chain.Head(), r.tree.Best(); !head.Solo && r.tree.Contains(best, head.Position()) && !r.tree.Contains(stop, best.Position()) {
		last := r.tree.GetAncestor(best, min(best.Sequence, head.Sequence+maxUnappliedCount))
		r.unapplied = slices.Clone(r.tree.GetPath(head.Sequence, last))
	}
}

func (r *Replica) finalize(seal *chain.Entry, update *Update) {
	blocks := r.chain.Finalize(seal)
	r.tree.Finalize(seal)
	r.reverted = slices.DeleteFunc(slices.Clone(r.reverted), func(entry *chain.Entry) bool { return entry.Block <= seal.Block })
	r.tree.Prune(seal.Block + 1 - min(entrytree.RetainedFinalBlockCount, seal.Block+1))
	update.Finalized = append(update.Finalized, blocks...)
	for _, block := range blocks {
		r.windowBytes += block.EstimateMemory()
		if r.archiver != nil {
			r.archiver.Append(block)
		}
		r.certificates.archive(block.Number())
	}
	window := slices.Concat(r.window, blocks)
	for ; len(window) > maxWindowBlockCount || len(window) > entrytree.RetainedFinalBlockCount && r.windowBytes > r.limits.WindowBytes; window = window[1:] {
		r.windowBytes -= window[0].EstimateMemory()
		r.certificates.expire(window[0].Number())
		r.index.slots.cache(window[0].SealEntry(), r.limits.CacheBytes)
	}
	r.window = slices.Clone(window)
	r.index.expire(seal.Block)
	oldest := r.window[max(0, len(r.window)-chainview.MaxStateBlockCount)].Entries[0].Sequence - 1
	r.chain.Release(oldest)
	if r.accounts != nil {
		r.accounts.Retain(oldest)
	}
}

func (r *Replica) buildView() *chainview.View {
	final, head := r.chain.Final(), r.chain.Head()
	finalVersion, _ := r.chain.GetVersion(final.Position())
	return &chainview.View{
		ConfigChanges: r.chain.Ledger().GetSchedule().Changes, FinalConfigChangeCount: len(r.chain.Ledger().GetScheduleAt(finalVersion).Changes),
		Final: final, Blocks: r.window, Tail: r.chain.Tail(), PreconfirmedLength: r.certificates.getPreconfirmedLength(),
		FinalPreconfirmedCount: r.GetCertificates(final.Block).GetAttachedCount(),
		SealedLength:           int(r.tree.GetLastSeal(head).Sequence - final.Sequence), Unapplied: r.unapplied, Reverted: r.reverted,
		AcceptedLength: int(r.acceptedEntry.Sequence - final.Sequence),
	}
}

// Share returns a reader of the replica's ledger for other goroutines, which is valid until Unshare.
func (r *Replica) Share() *execution.Reader { return r.chain.Share() }

// Unshare ends one Share.
func (r *Replica) Unshare() { r.chain.Unshare() }
