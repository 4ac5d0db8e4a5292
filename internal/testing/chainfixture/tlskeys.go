package chainfixture

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// TLSKeys replaces the nodes' TLS keys by a checksum. A test signs with it only what the node itself would sign.
type TLSKeys struct{ Node wire.NodeID }

// SignStatement implements linkauth.TLSKeys.
func (k TLSKeys) SignStatement(statement []byte) wire.TLSSignature {
	return wire.TLSSignature{Certificate: []byte(k.Node.String()), Signature: binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(statement))}
}

// VerifyStatement implements linkauth.TLSKeys.
func (TLSKeys) VerifyStatement(signer wire.NodeID, statement []byte, signature wire.TLSSignature) bool {
	expected := TLSKeys{signer}.SignStatement(statement)
	return bytes.Equal(signature.Certificate, expected.Certificate) && bytes.Equal(signature.Signature, expected.Signature)
}
