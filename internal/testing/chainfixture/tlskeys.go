package chainfixture

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// TLSKeys replaces the nodes' TLS keys by a checksum. A test signs with it only what the node itself would sign.
type TLSKeys struct {
	Node wire.NodeID
	// Revoked is the set of the nodes whose keys are revoked.
	Revoked map[wire.NodeID]bool
}

// SignStatement implements linkauth.TLSKeys.
func (k TLSKeys) SignStatement(statement []byte) wire.TLSSignature {
	return wire.TLSSignature{Certificate: []byte(k.Node.String()), Signature: binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(statement))}
}

// VerifyStatement implements linkauth.TLSKeys.
func (k TLSKeys) VerifyStatement(signer wire.NodeID, statement []byte, signature wire.TLSSignature) bool {
	expected := TLSKeys{Node: signer}.SignStatement(statement)
	isEqual := bytes.Equal(signature.Certificate, expected.Certificate) &&
		bytes.Equal(signature.Signature, expected.Signature)
	return isEqual && !k.Revoked[signer]
}
