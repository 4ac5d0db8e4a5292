package proof

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/base/sha256fast"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Transfers is what the leaf of a payment commits to beside its hash, unless the payment is a plain transfer.
type Transfers struct {
	Count hexutil.Uint64 `json:"count"`
	// Root is that of the Merkle tree of the transfers, or zero for none.
	Root common.Hash `json:"root"`
	// Disclosed is in ascending order of Index. It says nothing about the other transfers.
	Disclosed []DisclosedTransfer `json:"disclosed,omitempty"`
	// Transaction is the signed payment. It is set only to prove a memo: see Verifier.NeedsTransaction.
	Transaction hexutil.Bytes `json:"transaction,omitempty"`
}

// DisclosedTransfer is one transfer, with its path to Transfers.Root.
type DisclosedTransfer struct {
	Index hexutil.Uint64 `json:"index"`
	Salt  common.Hash    `json:"salt"`
	From  common.Address `json:"from"`
	To    common.Address `json:"to"`
	// Asset is the zero address for the native asset.
	Asset common.Address `json:"asset"`
	Value *hexutil.U256  `json:"value"`
	// Memo is nil if it is empty. It is not proven while Verifier.NeedsTransaction is true.
	Memo     hexutil.Bytes `json:"memo,omitempty"`
	Siblings []common.Hash `json:"siblings"`
}

// DescribeTransfers returns the Transfers field of a proof of payment, which is nil for a plain transfer.
// The proof's TransactionHash is then payment.Hash, in place of the leaf that its builder has set.
// activeVersion is that of the newest final block. Below chain.ProtocolVersion3, verifiers that refuse Transaction may
// be in use, so each memo is the one that its leaf commits to.
func DescribeTransfers(
	payment *chain.Payment, activeVersion chain.ProtocolVersion, isDisclosed func(*chain.SaltedTransfer) bool,
) *Transfers {
	if payment.Effects == nil {
		return nil
	}
	salted := payment.ListSaltedTransfers()
	var leaves tree
	for index := range salted {
		leaves.addLeaf(salted[index].ComputeLeaf())
	}
	count := leaves.getLeafCount()
	transfers := &Transfers{Count: hexutil.Uint64(count)}
	if count > 0 {
		transfers.Root = leaves.computeRoot(0, count)
	}
	for index, transfer := range salted {
		if !isDisclosed(&transfer) {
			continue
		}
		recorded := &payment.Effects.Transfers[index]
		memo := recorded.Memo.GetBytes(payment.Raw)
		if activeVersion >= chain.ProtocolVersion3 {
			memo = recorded.GetMemo(payment.Raw)
		}
		transfers.Disclosed = append(transfers.Disclosed, DisclosedTransfer{
			Index: hexutil.Uint64(index), Salt: transfer.Salt, From: transfer.From, To: transfer.To,
			Asset: transfer.Asset, Value: (*hexutil.U256)(&transfer.Value), Memo: slices.Clone(memo),
			Siblings: leaves.buildPath(uint32(index), count),
		})
		if !bytes.Equal(memo, recorded.Memo.GetBytes(payment.Raw)) {
			// Both parties of the only transfer of such a payment may read its transaction.
			transfers.Transaction = slices.Clone(payment.Raw)
		}
	}
	return transfers
}

// GetTransfers returns the Transfers field of the proof that p holds, whether or not p is valid.
func (p *PaymentProof) GetTransfers() *Transfers {
	switch {
	case p.Finality != nil:
		return p.Finality.Transfers
	case p.Preconfirmation != nil:
		return p.Preconfirmation.Transfers
	}
	return nil
}

// computeLeaf returns the leaf of the payment with hash in its block, after it has checked each disclosed transfer.
func computeLeaf(hash common.Hash, transfers *Transfers) (common.Hash, error) {
	if transfers == nil {
		return hash, nil
	}
	if transfers.Count > math.MaxUint32 {
		return common.Hash{}, fmt.Errorf("transfers.count is %d, expected at most 32 bits", transfers.Count)
	}
	if transfers.Disclosed != nil && len(transfers.Disclosed) == 0 {
		return common.Hash{}, errors.New("transfers.disclosed is empty, expected a transfer or no such field")
	}
	version2Memo, err := transfers.checkTransaction(hash)
	if err != nil {
		return common.Hash{}, err
	}
	minIndex := hexutil.Uint64(0)
	for position, disclosed := range transfers.Disclosed {
		err := disclosed.verify(transfers, minIndex)
		if err != nil && version2Memo != nil {
			disclosed.Memo = version2Memo
			err = disclosed.verify(transfers, minIndex)
		}
		if err != nil {
			return common.Hash{}, fmt.Errorf("transfers.disclosed[%d]: %w", position, err)
		}
		minIndex = disclosed.Index + 1
	}
	return chain.ComputePaymentLeaf(hash, uint32(transfers.Count), transfers.Root), nil
}

func (d *DisclosedTransfer) verify(transfers *Transfers, minIndex hexutil.Uint64) error {
	if d.Index < minIndex || d.Index >= transfers.Count {
		return fmt.Errorf("index is %d, expected at least %d and less than %d", d.Index, minIndex, transfers.Count)
	}
	if d.Value == nil {
		return errors.New("value is missing")
	}
	salted := chain.SaltedTransfer{
		Salt: d.Salt, From: d.From, To: d.To, Asset: d.Asset, Value: uint256.Int(*d.Value),
		MemoHash: sha256fast.Sum256(d.Memo),
	}
	root, isDepthValid := foldPath(salted.ComputeLeaf(), uint32(d.Index), 0, uint32(transfers.Count), d.Siblings)
	if !isDepthValid || root != transfers.Root {
		return fmt.Errorf("its %d siblings do not lead to the root %s", len(d.Siblings), transfers.Root)
	}
	return nil
}
