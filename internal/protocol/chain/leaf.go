package chain

import (
	"encoding/binary"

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

// usualSeedInputBytes keeps the input of the seed of most payments on the stack.
const usualSeedInputBytes = 512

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
	var input [len(transferLeafTag) + 3*common.HashLength + 3*common.AddressLength]byte
	value := t.Value.Bytes32()
	filled := append(input[:0], transferLeafTag...)
	for _, part := range [...][]byte{t.Salt[:], t.From[:], t.To[:], t.Asset[:], value[:], t.MemoHash[:]} {
		filled = append(filled, part...)
	}
	return sha256fast.Sum256(filled)
}

var emptyMemoHash = sha256fast.Sum256(nil)

// ListSaltedTransfers returns the transfers of a payment that has Effects. Their salts follow from the signed bytes,
// whose signature nobody can guess. Neither the payment's hash nor one salt reveals another salt.
func (p *Payment) ListSaltedTransfers() []SaltedTransfer {
	seed := p.computeSaltSeed()
	transfers := make([]SaltedTransfer, len(p.Effects.Transfers))
	for index := range transfers {
		transfers[index] = p.saltTransfer(&seed, index)
	}
	return transfers
}

func (p *Payment) computeSaltSeed() common.Hash {
	return sha256fast.Sum256(append(append(make([]byte, 0, usualSeedInputBytes), saltSeedTag...), p.Raw...))
}

func (p *Payment) saltTransfer(seed *common.Hash, index int) SaltedTransfer {
	var saltInput [common.HashLength + 4]byte
	copy(saltInput[:], seed[:])
	binary.BigEndian.PutUint32(saltInput[common.HashLength:], uint32(index))
	transfer := &p.Effects.Transfers[index]
	salted := SaltedTransfer{
		Salt: sha256fast.Sum256(saltInput[:]),
		From: transfer.From, To: transfer.To, Asset: transfer.Asset, Value: transfer.Value, MemoHash: emptyMemoHash,
	}
	if transfer.Memo.Length > 0 {
		salted.MemoHash = sha256fast.Sum256(transfer.Memo.GetBytes(p.Raw))
	}
	return salted
}

// ComputePaymentLeaf returns the leaf of a payment that has Effects. transfersRoot is the Accumulator root of the
// leaves of its transferCount transfers. The count fixes the depth of each.
func ComputePaymentLeaf(hash common.Hash, transferCount uint32, transfersRoot common.Hash) common.Hash {
	var input [len(paymentLeafTag) + 2*common.HashLength + 4]byte
	filled := append(append(input[:0], paymentLeafTag...), hash[:]...)
	return sha256fast.Sum256(append(binary.BigEndian.AppendUint32(filled, transferCount), transfersRoot[:]...))
}

// ComputeLeaf returns the leaf of p in the Accumulator of its block. That of a plain transfer is Hash.
func (p *Payment) ComputeLeaf() common.Hash {
	if p.Effects == nil {
		return p.Hash
	}
	return p.computeLeafWithTransfers()
}

func (p *Payment) computeLeafWithTransfers() common.Hash {
	seed, count := p.computeSaltSeed(), len(p.Effects.Transfers)
	if count == 1 {
		return ComputePaymentLeaf(p.Hash, 1, new(p.saltTransfer(&seed, 0)).ComputeLeaf())
	}
	buffers := levelBufferPool.Get().(*levelBuffers)
	defer levelBufferPool.Put(buffers)
	var transfers Accumulator
	for first := 0; first < count; first += leafGroupCount {
		groupCount := min(count-first, leafGroupCount)
		for offset := range groupCount {
			buffers[0][1+offset] = new(p.saltTransfer(&seed, first+offset)).ComputeLeaf()
		}
		transfers.addLeafGroup(buffers, groupCount, nil)
	}
	return ComputePaymentLeaf(p.Hash, transfers.count, transfers.Root())
}
