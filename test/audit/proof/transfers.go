package proof

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

type transfers struct {
	Count     hexutil.Uint64
	Root      common.Hash
	Disclosed []disclosedTransfer
}

type disclosedTransfer struct {
	Index           hexutil.Uint64
	Salt            common.Hash
	Memo            hexutil.Bytes
	From, To, Asset common.Address
	Value           *hexutil.Big
	Siblings        []common.Hash
}

// Transfer is one movement of money, as docs/formats/wire.md commits to it.
type Transfer struct {
	From, To, Asset common.Address
	Value           *big.Int
	Memo            []byte
}

func (t Transfer) computeLeaf(salt common.Hash) common.Hash {
	value, memoHash := common.BigToHash(t.Value), sha256.Sum256(t.Memo)
	return sha256.Sum256(slices.Concat(
		[]byte("zanzibar transfer"), salt[:], t.From[:], t.To[:], t.Asset[:], value[:], memoHash[:]))
}

func hashPayment(hash common.Hash, transferCount uint32, root common.Hash) common.Hash {
	count := binary.BigEndian.AppendUint32(nil, transferCount)
	return sha256.Sum256(slices.Concat([]byte("zanzibar payment"), hash[:], count, root[:]))
}

// ComputeSaltSeed returns the seed of the salts of a signed transaction's transfers.
func ComputeSaltSeed(raw []byte) common.Hash {
	return sha256.Sum256(slices.Concat([]byte("zanzibar salt"), raw))
}

// ComputePaymentLeaf returns the leaf in its block of a payment that is no plain transfer.
func ComputePaymentLeaf(hash, saltSeed common.Hash, transfers []Transfer) common.Hash {
	leaves := make([]common.Hash, len(transfers))
	for index, transfer := range transfers {
		leaves[index] = transfer.computeLeaf(sha256.Sum256(binary.BigEndian.AppendUint32(saltSeed[:], uint32(index))))
	}
	return hashPayment(hash, uint32(len(transfers)), ComputeRoot(leaves))
}

// computeLeaf returns the leaf of the payment in its block, if each disclosed transfer leads to the root of all.
func (c claim) computeLeaf() (common.Hash, error) {
	all := c.Transfers
	if all == nil {
		return c.TransactionHash, nil
	}
	if c.Members == 0 || all.Count > math.MaxUint32 {
		return common.Hash{}, errors.New("transfers needs version 3 and a count of 32 bits")
	}
	for position, d := range all.Disclosed {
		if d.Value == nil || position > 0 && d.Index <= all.Disclosed[position-1].Index {
			return common.Hash{}, fmt.Errorf("transfer %d has no value, or its index does not ascend", d.Index)
		}
		transfer := Transfer{From: d.From, To: d.To, Asset: d.Asset, Value: d.Value.ToInt(), Memo: d.Memo}
		leaf := transfer.computeLeaf(d.Salt)
		root, err := foldPath(leaf, uint64(d.Index), uint64(all.Count), d.Siblings)
		if err != nil || root != all.Root {
			return common.Hash{}, fmt.Errorf("the path of transfer %d does not lead to the root %s", d.Index, all.Root)
		}
	}
	return hashPayment(c.TransactionHash, uint32(all.Count), all.Root), nil
}
