package passkey

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/sha256fast"
)

const (
	// authenticatorDataBytes covers the relying party's hash, the flags and the counter. An assertion has no more
	// unless it carries extensions.
	authenticatorDataBytes = sha256.Size + 1 + 4
	flagsOffset            = sha256.Size
	minWebAuthnBytes       = 1 + authenticatorDataBytes + len("{}") + integersBytes

	flagUserPresent    = 0x01
	flagUserVerified   = 0x04
	flagBackupEligible = 0x08
	flagBackedUp       = 0x10
	flagAttestedData   = 0x40
	flagExtensions     = 0x80

	assertionType = "webauthn.get"
)

// parseWebAuthn does not check the relying party, the origin or the counter: the chain knows none of them.
// The authenticator itself binds a key to its relying party.
func (s *Signature) parseWebAuthn(encoded []byte) error {
	if len(encoded) < minWebAuthnBytes || len(encoded) > MaxBytes {
		return newInvalidError("a WebAuthn signature has %d to %d bytes, not %d",
			minWebAuthnBytes, MaxBytes, len(encoded))
	}
	integersOffset := len(encoded) - integersBytes
	s.AuthenticatorData = encoded[1 : 1+authenticatorDataBytes]
	s.ClientDataJSON = encoded[1+authenticatorDataBytes : integersOffset]
	flags := s.AuthenticatorData[flagsOffset]
	switch {
	case flags&flagUserPresent == 0:
		return newInvalidError("authenticatorData lacks the flag UP (user present)")
	case flags&(flagAttestedData|flagExtensions) != 0:
		return newInvalidError("authenticatorData has the flag AT (attested data) or ED (extensions)")
	case flags&flagBackedUp != 0 && flags&flagBackupEligible == 0:
		return newInvalidError("authenticatorData has the flag BS (backed up) without BE (backup eligible)")
	}
	return s.parseIntegers(encoded[integersOffset:])
}

// checkClientData checks that clientDataJSON is that of an assertion whose challenge is digest.
func checkClientData(clientDataJSON []byte, digest common.Hash) error {
	members, err := decodeMembers(clientDataJSON)
	if err != nil {
		return err
	}
	if members["type"] != assertionType {
		return newInvalidError("the type in clientDataJSON is not %q", assertionType)
	}
	if members["challenge"] != base64.RawURLEncoding.EncodeToString(digest[:]) {
		return newInvalidError("the challenge in clientDataJSON is not this transaction's digest in unpadded base64url")
	}
	return nil
}

// decodeMembers returns the members of a JSON object. json.Unmarshal would accept a repeated name, of which the
// browser and this package might read different values.
func decodeMembers(object []byte) (map[string]any, error) {
	decoder := json.NewDecoder(bytes.NewReader(object))
	decoder.UseNumber()
	first, err := decoder.Token()
	if err != nil || first != json.Delim('{') || !json.Valid(object) {
		return nil, newInvalidError("clientDataJSON is not one JSON object")
	}
	members := map[string]any{}
	for decoder.More() {
		var value any
		token, err := decoder.Token()
		if err == nil {
			err = decoder.Decode(&value)
		}
		if err != nil {
			return nil, newInvalidError("clientDataJSON: %v", err)
		}
		name, _ := token.(string)
		if _, isRepeated := members[name]; isRepeated {
			return nil, newInvalidError("clientDataJSON repeats a name")
		}
		members[name] = value
	}
	return members, nil
}

// computeAssertionHash returns the hash that an authenticator signs.
func computeAssertionHash(authenticatorData, clientDataJSON []byte) [sha256.Size]byte {
	clientDataHash := sha256fast.Sum256(clientDataJSON)
	return sha256fast.Sum256(slices.Concat(authenticatorData, clientDataHash[:]))
}
