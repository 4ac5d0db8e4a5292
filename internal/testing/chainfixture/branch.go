package chainfixture

import (
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

// Branch is one line of valid entries from the genesis.
type Branch struct {
	// Entries starts with the genesis seal, so the index of an entry is its sequence number.
	Entries []*chain.Entry
	// Blocks holds the sealed blocks by number.
	Blocks []*chain.Block

	network     *Network
	accounts    *ledger.Ledger
	roots       *commitment.Builder
	accumulator chain.Accumulator
}

// NewBranch returns a branch that holds the genesis and the open entry of epoch 1.
func (n *Network) NewBranch() *Branch {
	branch := n.replay([]*chain.Entry{n.Genesis.BuildSeal()})
	branch.OpenQuorumEpoch()
	return branch
}

func (n *Network) replay(entries []*chain.Entry) *Branch {
	branch := &Branch{network: n, accounts: n.CloneAccounts(), roots: commitment.NewBuilder()}
	for _, entry := range entries {
		branch.append(entry)
	}
	return branch
}

// Fork returns an independent branch with the entries up to and including last.
func (b *Branch) Fork(last *chain.Entry) *Branch {
	return b.network.replay(b.Entries[:last.Sequence+1])
}

// Head returns the newest entry.
func (b *Branch) Head() *chain.Entry { return b.Entries[len(b.Entries)-1] }

// CloneAccounts returns the ledger after Head.
func (b *Branch) CloneAccounts() *ledger.Ledger { return b.accounts.Clone() }

func (b *Branch) append(entry *chain.Entry) *chain.Entry {
	b.Entries = append(b.Entries, entry)
	if entry.Kind == chain.KindSeal {
		b.Blocks = append(b.Blocks, &chain.Block{Entries: slices.Clip(b.Entries[len(b.Entries)-1-int(entry.Offset):])})
		b.roots.Reset(&entry.Seal().State)
		b.accumulator = chain.Accumulator{}
		return entry
	}
	before := b.accounts.Checkpoint()
	b.roots.Add(entry, b.accounts.GetChanges(before, must(b.accounts.ApplyEntry(entry))))
	for _, payment := range entry.Payments() {
		b.accumulator.Add(payment.ComputeLeaf())
	}
	return entry
}

// newHeader dates each block by its number.
func (b *Branch) newHeader(kind chain.Kind) chain.EntryHeader {
	return b.accounts.GetSchedule().NewChildHeader(b.Head(), kind, func() uint64 { return uint64(len(b.Blocks)) })
}

func (b *Branch) getSigner() chain.Signer { return b.network.Producers[b.Head().Producer] }

// OpenQuorumEpoch appends the open entry of the next quorum epoch.
func (b *Branch) OpenQuorumEpoch() *chain.Entry { return b.OpenEpoch(b.Head().Epoch + 1) }

// OpenEpoch appends the open entry of a quorum epoch. A real cluster opens each on one branch only.
func (b *Branch) OpenEpoch(epoch uint64) *chain.Entry {
	header := b.newHeader(chain.KindOpen)
	header.Epoch = epoch
	header.Solo, header.Producer = false, b.network.Genesis.Members().GetEpochOwner(header.Epoch)
	return b.append(chain.NewOpen(header, b.network.Producers[header.Producer]))
}

// OpenSoloEpoch appends a solo open entry of the next producer.
func (b *Branch) OpenSoloEpoch() *chain.Entry {
	header := b.newHeader(chain.KindOpen)
	header.Solo, header.Producer = true, (header.Producer+1)%uint8(len(b.network.Producers))
	return b.append(chain.NewOpen(header, b.network.Producers[header.Producer]))
}

// Transfer describes a payment between two devnet wallets.
type Transfer struct {
	Sender, Receiver uint64
	Value            int64
	Memo             []byte
}

// AddTransfers signs transfers with their senders' next nonces and appends them as one batch.
func (b *Branch) AddTransfers(transfers ...Transfer) *chain.Entry {
	var payments []*chain.Payment
	pendingCounts := map[uint64]uint64{}
	for _, transfer := range transfers {
		account, _ := b.accounts.GetAccount(allocation.DeriveDevnetAddress(transfer.Sender), b.accounts.Checkpoint())
		payments = append(payments, b.network.SignPayment(transfer.Sender, account.Nonce+pendingCounts[transfer.Sender],
			allocation.DeriveDevnetAddress(transfer.Receiver), transfer.Value, transfer.Memo))
		pendingCounts[transfer.Sender]++
	}
	return b.AddPayments(payments...)
}

// AddPayments appends one batch.
func (b *Branch) AddPayments(payments ...*chain.Payment) *chain.Entry {
	accumulator := b.accumulator
	return b.append(chain.NewBatch(b.newHeader(chain.KindBatch), payments, &accumulator, b.getSigner()))
}

// AddNotices appends one notice entry.
func (b *Branch) AddNotices(notices ...chain.Notice) *chain.Entry {
	return b.append(chain.NewNoticeEntry(b.newHeader(chain.KindNotice), notices, b.getSigner()))
}

// Seal appends the seal of the open block.
func (b *Branch) Seal() *chain.Entry { return b.SealWith(func(*chain.SealParameters) {}) }

// SealWith is Seal for a producer that signs the parameters as change leaves them.
func (b *Branch) SealWith(change func(*chain.SealParameters)) *chain.Entry {
	header := b.newHeader(chain.KindSeal)
	parameters := &chain.SealParameters{
		Genesis: b.network.Genesis, ConfigChanges: b.accounts.GetSchedule().Changes, Parent: b.Blocks[len(b.Blocks)-1].SealEntry().Seal(),
		Roots: b.roots.Finish(), UnixTime: uint64(len(b.Blocks)), VoidIndex: chain.FindVoidIndex(b.Entries[len(b.Entries)-int(header.Offset):], header.Solo),
	}
	change(parameters)
	return b.append(chain.NewSeal(header, parameters, b.getSigner()))
}

// windowBlocks is the number of final blocks in a view.
const windowBlocks = 3

// BuildView returns the view of a gateway that holds the branch up to last. Seals of quorum epochs
// are final. Quorum entries after the newest final seal are preconfirmed.
func (b *Branch) BuildView(last *chain.Entry) *chainview.View {
	entries := b.Entries[: last.Sequence+1 : last.Sequence+1]
	view := new(chainview.View)
	for index, entry := range slices.Backward(entries) {
		if entry.Kind == chain.KindSeal && !entry.Solo {
			view.Final, view.Tail = entry, entries[index+1:]
			break
		}
	}
	blockCount := int(view.Final.Block) + 1
	view.Blocks = b.Blocks[max(blockCount-windowBlocks, 0):blockCount:blockCount]
	for index, entry := range view.Tail {
		if !entry.Solo {
			view.AcceptedLength = index + 1
		}
		if entry.Kind == chain.KindSeal {
			view.SealedLength = index + 1
		} else if !entry.Solo && view.PreconfirmedLength == index {
			view.PreconfirmedLength++
		}
	}
	if view.PreconfirmedLength < len(view.Tail) && view.Tail[len(view.Tail)-1].Solo {
		// Solo entries appear only once they are sealed.
		view.Tail = view.Tail[:max(view.PreconfirmedLength, view.SealedLength)]
	}
	b.fillConfigChanges(view)
	return view
}
