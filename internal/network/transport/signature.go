package transport

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// statementPrefix separates the signature of a statement from that of a TLS 1.3 handshake, whose input starts with 64 spaces.
const statementPrefix = "zanzibar statement"

// validStatementCount bounds Credentials.validStatements. A producer gets each heartbeat in the views of all brokers, through several gateways.
const validStatementCount = 64

// statementKey identifies the inputs of a verification. A reload that changes a file replaces material.
type statementKey struct {
	material *keyMaterial
	signer   wire.NodeID
	digest   [sha256.Size]byte
}

// signatureSchemes has the scheme of a statement for each type of key that tls.X509KeyPair loads.
var signatureSchemes = map[x509.PublicKeyAlgorithm]struct {
	algorithm x509.SignatureAlgorithm
	options   crypto.SignerOpts
}{
	x509.Ed25519: {x509.PureEd25519, crypto.Hash(0)},
	x509.ECDSA:   {x509.ECDSAWithSHA256, crypto.SHA256},
	x509.RSA:     {x509.SHA256WithRSAPSS, &rsa.PSSOptions{SaltLength: rsa.PSSSaltLengthEqualsHash, Hash: crypto.SHA256}},
}

// getLoadedMaterial returns the result of the last reload, which a mesh repeats every revocationCheckInterval. It reads no file.
func (c *Credentials) getLoadedMaterial() *keyMaterial { return c.loaded.Load() }

func (c *Credentials) getSignatureInput(statement []byte) []byte {
	return slices.Concat([]byte(statementPrefix), c.genesisHash[:], statement)
}

// SignStatement signs statement with the node's TLS key. It does not block.
func (c *Credentials) SignStatement(statement []byte) wire.TLSSignature {
	certificate := &c.getLoadedMaterial().certificate
	options := signatureSchemes[certificate.Leaf.PublicKeyAlgorithm].options
	// Only a key that fails every handshake too gives an error. Its empty signature verifies nowhere.
	signature, _ := crypto.SignMessage(certificate.PrivateKey.(crypto.Signer), rand.Reader, c.getSignatureInput(statement), options)
	return wire.TLSSignature{Certificate: certificate.Leaf.Raw, Signature: signature}
}

// VerifyStatement reports whether signature is the result of SignStatement with a certificate of signer whose key is not revoked.
// An expiry does not count: a statement outlives its signer, and a renewal keeps the key.
func (c *Credentials) VerifyStatement(signer wire.NodeID, statement []byte, signature wire.TLSSignature) bool {
	material := c.getLoadedMaterial()
	key := statementKey{material, signer, sha256.Sum256(chain.MustEncodeRLP([][]byte{statement, signature.Certificate, signature.Signature}))}
	if _, isValid := c.validStatements.Get(key); isValid {
		return true
	}
	certificate, err := x509.ParseCertificate(signature.Certificate)
	isValid := err == nil && material.verifyCertificate(certificate, signer, clampToValidity(time.Now(), certificate)) == nil &&
		certificate.CheckSignature(signatureSchemes[certificate.PublicKeyAlgorithm].algorithm, c.getSignatureInput(statement), signature.Signature) == nil
	if isValid {
		c.validStatements.Add(key, struct{}{})
	}
	return isValid
}

// clampToValidity returns the time nearest to now in the validity period of certificate.
func clampToValidity(now time.Time, certificate *x509.Certificate) time.Time {
	switch {
	case now.Before(certificate.NotBefore):
		return certificate.NotBefore
	case now.After(certificate.NotAfter):
		return certificate.NotAfter
	}
	return now
}
