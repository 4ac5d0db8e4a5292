package chain

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/base/sha256fast"
)

// The prefixes of the hashed values. No input has the 64 bytes of an inner node.
const (
	paymentLeafTag  = "zanzibar payment"
	transferLeafTag = "zanzibar transfer"
	saltSeedTag     = "zanzibar salt"
)

// SaltedTransfer is all that a proof discloses of one transfer of a payment that has Effects.
type SaltedTransfer struct {
	// Salt keeps the holder of a proof of another transfer from testing guesses about this one.
	Salt            common.Hash
	From, To, Asset common.Address
	Value           uint256.Int
	// MemoHash is the SHA-256 of the memo, which may be empty.
	MemoHash common.Hash
}

// ComputeLeaf returns the leaf of t in the Accumulator of its payment's transfers.
func (t *SaltedTransfer) ComputeLeaf() common.Hash {
	value := t.Value.Bytes32()
	return sha256fast.Sum256(
		slices.Concat([]byte(transferLeafTag), t.Salt[:], t.From[:], t.To[:], t.Asset[:], value[:], t.MemoHash[:]))
}

// ListSaltedTransfers returns the transfers of a payment that has Effects. Their salts follow from the signed bytes,
// whose signature nobody can guess. Neither the payment's hash nor one salt reveals another salt.
func (p *Payment) ListSaltedTransfers() []SaltedTransfer {
	seed := sha256fast.Sum256(append([]byte(saltSeedTag), p.Raw...))
	transfers := make([]SaltedTransfer, len(p.Effects.Transfers))
	for index, transfer := range p.Effects.Transfers {
		transfers[index] = SaltedTransfer{
			Salt: sha256fast.Sum256(binary.BigEndian.AppendUint32(seed[:], uint32(index))),
			From: transfer.From, To: transfer.To, Asset: transfer.Asset, Value: transfer.Value,
			MemoHash: sha256fast.Sum256(transfer.Memo.GetBytes(p.Raw)),
		}
	}
	return transfers
}

// ComputePaymentLeaf returns the leaf of a payment that has Effects. transfersRoot is the Accumulator root of the
// leaves of its transferCount transfers. The count fixes the depth of each.
func ComputePaymentLeaf(hash common.Hash, transferCount uint32, transfersRoot common.Hash) common.Hash {
	count := binary.BigEndian.AppendUint32(nil, transferCount)
	return sha256fast.Sum256(slices.Concat([]byte(paymentLeafTag), hash[:], count, transfersRoot[:]))
}

// ComputeLeaf returns the leaf of p in the Accumulator of its block. That of a plain transfer is Hash.
func (p *Payment) ComputeLeaf() common.Hash {
	if p.Effects == nil {
		return p.Hash
	}
	return p.computeLeafWithTransfers()
}

func (p *Payment) computeLeafWithTransfers() common.Hash {
	var transfers Accumulator
	for _, transfer := range p.ListSaltedTransfers() {
		transfers.Add(transfer.ComputeLeaf())
	}
	return ComputePaymentLeaf(p.Hash, transfers.count, transfers.Root())
}
