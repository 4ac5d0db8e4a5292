package chain

import (
	"encoding/binary"

	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// proofStatementVersion is the first byte of an ack, a promise or a finality statement from ProtocolVersion2 on. It is
// independent of the protocol version, so that an activation leaves merchants' verifiers working.
const proofStatementVersion = 2

// version1Members are the producers of every block of ProtocolVersion1, whose entries and statements name none.
var version1Members = membership.MustNew(3)

// newProofStatement returns the start of a statement by the producer or broker signer about a block with these members.
// It is empty for a block of ProtocolVersion1.
func newProofStatement(members membership.ID, signer uint8) []byte {
	const maxStatementBytes = 96
	statement := make([]byte, 0, maxStatementBytes)
	if members == 0 {
		return statement
	}
	statement = append(statement, proofStatementVersion)
	statement = binary.BigEndian.AppendUint16(statement, uint16(members))
	return append(statement, signer)
}

// decodeMembers returns the producers that the Members field of an entry or a statement names, unless it is invalid.
func decodeMembers(id membership.ID) (_ membership.Configuration, isValid bool) {
	if id == 0 {
		return version1Members, true
	}
	members, err := membership.FromID(id)
	return members, err == nil
}

// HasMembers reports whether id, the Members field of a statement, names the producers of block.
func (v *Verifier) HasMembers(block uint64, id membership.ID) bool {
	members, isValid := decodeMembers(id)
	return isValid && members == v.GetMembers(block)
}
