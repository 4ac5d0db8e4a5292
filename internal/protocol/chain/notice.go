package chain

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
)

// MaxNoticesPerEntry keeps a notice entry below MinRecordByteLimit.
const MaxNoticesPerEntry = 1024

// Notice is a permanent public record about a payment whose entry was abandoned.
type Notice struct {
	Hash common.Hash `proto:"1"`
	// Rejection is the reason why the payment will never be sequenced. It is empty in a void notice.
	Rejection string `proto:"2"`
	// Voided is the slot that a void mark cancelled. It is zero in a rejection.
	Voided Slot `proto:"3"`
	// Sender is that of a rejected payment, which may read Rejection on a private node. It is zero in a void notice, and
	// in a block of ProtocolVersion1.
	Sender common.Address `proto:"4" rlp:"optional"`
	// IntentID is that of a rejected envelope, if Sender is set. No other hash of the intent is sequenced either.
	IntentID common.Hash `proto:"5" rlp:"optional"`
}

// NewNoticeEntry returns a signed entry of at most MaxNoticesPerEntry notices.
func NewNoticeEntry(header EntryHeader, notices []Notice, signer Signer) *Entry {
	return newRLPEntry(header, sectionNotices, notices, signer)
}

func decodeNotices(body []byte) ([]Notice, error) {
	var notices []Notice
	if err := rlp.DecodeBytes(body, &notices); err != nil {
		return nil, err
	}
	return notices, nil
}

// MustEncodeRLP encodes a value whose type RLP supports. Any other type is a programming error.
func MustEncodeRLP(value any) []byte {
	encoded, err := rlp.EncodeToBytes(value)
	if err != nil {
		panic(err)
	}
	return encoded
}
