package chainfixture

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// TLSKeys replaces the nodes' TLS keys by a checksum. A test signs with it only what the node itself would sign.
type TLSKeys struct {
	Node wire.NodeID
	// RevocationTimes holds the Unix time at which the key of a node was revoked.
	RevocationTimes map[wire.NodeID]uint64
}

// SignStatement implements linkauth.TLSKeys.
func (k TLSKeys) SignStatement(statement []byte) wire.TLSSignature {
	return wire.TLSSignature{Certificate: []byte(k.Node.String()), Signature: binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(statement))}
}

// VerifyStatement implements linkauth.TLSKeys.
func (k TLSKeys) VerifyStatement(signer wire.NodeID, statement []byte, signature wire.TLSSignature) bool {
	return k.VerifyStatementAsOf(signer, statement, signature, math.MaxUint64)
}

// VerifyStatementAsOf implements linkauth.TLSKeys.
func (k TLSKeys) VerifyStatementAsOf(signer wire.NodeID, statement []byte, signature wire.TLSSignature, cutoff uint64) bool {
	unixTime, isRevoked := k.RevocationTimes[signer]
	expected := TLSKeys{Node: signer}.SignStatement(statement)
	return (!isRevoked || unixTime >= cutoff) && bytes.Equal(signature.Certificate, expected.Certificate) && bytes.Equal(signature.Signature, expected.Signature)
}

// GetRevocationTime implements linkauth.TLSKeys.
func (k TLSKeys) GetRevocationTime(node wire.NodeID) uint64 { return k.RevocationTimes[node] }
