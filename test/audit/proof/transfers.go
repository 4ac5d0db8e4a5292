package proof

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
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
		value := common.BigToHash(d.Value.ToInt())
		memoHash := sha256.Sum256(d.Memo)
		leaf := sha256.Sum256(slices.Concat(
			[]byte("zanzibar transfer"), d.Salt[:], d.From[:], d.To[:], d.Asset[:], value[:], memoHash[:]))
		root, err := foldPath(leaf, uint64(d.Index), uint64(all.Count), d.Siblings)
		if err != nil || root != all.Root {
			return common.Hash{}, fmt.Errorf("the path of transfer %d does not lead to the root %s", d.Index, all.Root)
		}
	}
	count := binary.BigEndian.AppendUint32(nil, uint32(all.Count))
	return sha256.Sum256(slices.Concat([]byte("zanzibar payment"), c.TransactionHash[:], count, all.Root[:])), nil
}
