package proof

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// A block of chain.ProtocolVersion2 commits to other bytes than the memo of transferWithMemo in a transaction of type 0
// to 2. A leaf does not show the type, so only the signed transaction proves the memo of a payment of that shape.

// mayHaveWrongMemo reports whether t discloses one transfer of an asset with a memo, and its payment has no other.
func (t *Transfers) mayHaveWrongMemo() bool {
	return t != nil && t.Count == 1 && len(t.Disclosed) == 1 && t.Disclosed[0].Asset != (common.Address{}) &&
		len(t.Disclosed[0].Memo) == common.HashLength
}

// NeedsTransaction reports whether the verified proof p does not prove the memo that it discloses, which may be other
// bytes of the transaction. AttachTransaction completes such a proof.
func (v *Verifier) NeedsTransaction(p *PaymentProof) bool {
	transfers := p.GetTransfers()
	return transfers.mayHaveWrongMemo() && transfers.Transaction == nil &&
		v.signatures.GetSchedule().GetProtocolVersion(uint64(p.GetClaim().BlockNumber)) < chain.ProtocolVersion3
}

// AttachTransaction gives a proof for which NeedsTransaction is true the signed transaction of its payment, and the
// memo that this has. The caller has checked the hash of signed.
func (p *PaymentProof) AttachTransaction(signed []byte) {
	transfers := p.GetTransfers()
	transfers.Transaction = slices.Clone(signed)
	if input := effects.FindTransferWithMemo(signed); input != nil {
		transfers.Disclosed[0].Memo = slices.Clone(getMemoArgument(input))
	}
	if p.Finality != nil {
		p.Finality.Version = TransactionFormatVersion
	} else {
		p.Preconfirmation.Version = TransactionFormatVersion
	}
}

func getMemoArgument(input []byte) []byte {
	return input[effects.MemoArgumentOffset:][:common.HashLength]
}

// checkTransaction returns the bytes that the leaf of the disclosed transfer may commit to in place of its memo, or
// nil. hash is that of the payment.
func (t *Transfers) checkTransaction(hash common.Hash) (version2Memo []byte, _ error) {
	if t.Transaction == nil {
		return nil, nil
	}
	if actual := chain.ComputeKeccak(t.Transaction); actual != hash {
		return nil, fmt.Errorf("transfers.transaction has the hash %s, expected %s", actual, hash)
	}
	input := effects.FindTransferWithMemo(t.Transaction)
	if input == nil || len(t.Disclosed) == 0 {
		return nil, nil
	}
	if !bytes.Equal(t.Disclosed[0].Memo, getMemoArgument(input)) {
		return nil, errors.New("transfers.disclosed[0].memo is not the memo of transfers.transaction")
	}
	return effects.LocateVersion2Memo(len(t.Transaction), len(input)).GetBytes(t.Transaction), nil
}
