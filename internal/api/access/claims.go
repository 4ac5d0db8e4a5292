package access

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/golang-jwt/jwt/v5"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// MaxAddressCount bounds the addresses of one token, so that it fits the 8 KiB of a request's header.
const MaxAddressCount = 100

// claims is the payload of a token. Its audience is the hash of the genesis, because two chains may share a chain ID.
type claims struct {
	jwt.RegisteredClaims
	Addresses  []chain.CheckedAddress `json:"addresses,omitempty"`
	IsOperator bool                   `json:"operator,omitempty"`
}

// ignoredMemberOptions let a member that a node ignores be repeated, or hold invalid Unicode, as a name that is cut
// inside an emoji does.
var ignoredMemberOptions = json.JoinOptions(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))

var (
	errRepeatedMember = errors.New(`"alg", "aud", "exp", "nbf", "addresses" or "operator" is repeated`)
	errCriticalHeader = errors.New(`the header has "crit", and this node supports no extension`)
)

// usedMember is a claim or a header that a node uses. It must not be repeated, because parsers differ on which counts.
type usedMember[Value any] struct {
	value     Value
	isPresent bool
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *usedMember[Value]) UnmarshalJSON(encoded []byte) error {
	if m.isPresent {
		return errRepeatedMember
	}
	m.isPresent = true
	return json.Unmarshal(encoded, &m.value, ignoredMemberOptions)
}

// UnmarshalJSON reads only the claims that a node uses, so that a numeric "sub" is no error. It matches names exactly:
// the standard decoder would take a login service's claim "Operator" for ours.
func (c *claims) UnmarshalJSON(encoded []byte) error {
	var used struct {
		Audience   usedMember[jwt.ClaimStrings]       `json:"aud"`
		ExpiresAt  usedMember[*jwt.NumericDate]       `json:"exp"`
		NotBefore  usedMember[*jwt.NumericDate]       `json:"nbf"`
		Addresses  usedMember[[]chain.CheckedAddress] `json:"addresses"`
		IsOperator usedMember[bool]                   `json:"operator"`
	}
	err := json.Unmarshal(encoded, &used, ignoredMemberOptions)
	*c = claims{
		RegisteredClaims: jwt.RegisteredClaims{
			Audience: used.Audience.value, ExpiresAt: used.ExpiresAt.value, NotBefore: used.NotBefore.value,
		},
		Addresses: used.Addresses.value, IsOperator: used.IsOperator.value,
	}
	return err
}

// parseSignedSegments returns the "alg" and the claims of a token without its signature. It replaces
// parser.ParseUnverified, which scans each segment three times and builds a map of the header.
func parseSignedSegments(parser *jwt.Parser, signed string) (algorithm string, parsed *claims, _ error) {
	headerSegment, claimsSegment, _ := strings.Cut(signed, ".")
	encodedHeader, headerError := parser.DecodeSegment(headerSegment)
	encodedClaims, claimsError := parser.DecodeSegment(claimsSegment)
	if err := cmp.Or(headerError, claimsError); err != nil {
		return "", nil, err
	}
	var header struct {
		Algorithm usedMember[string] `json:"alg"`
		Critical  jsontext.Value     `json:"crit"`
	}
	if err := json.Unmarshal(encodedHeader, &header, ignoredMemberOptions); err != nil {
		return "", nil, err
	}
	// Section 4.1.11 of RFC 7515 requires this refusal.
	if header.Critical != nil {
		return "", nil, errCriticalHeader
	}
	parsed = new(claims)
	return header.Algorithm.value, parsed, parsed.UnmarshalJSON(encodedClaims)
}

func (c *claims) validateScope() error {
	switch {
	case c.IsOperator == (len(c.Addresses) > 0):
		return errors.New(`expected either the claim "addresses" or the claim "operator": true`)
	case len(c.Addresses) > MaxAddressCount:
		return fmt.Errorf(`the claim "addresses" has %d elements, expected at most %d`,
			len(c.Addresses), MaxAddressCount)
	}
	return nil
}

// ReadExpiry returns the expiry that token claims, without verifying it, or the zero time.
func ReadExpiry(token string) time.Time {
	var parsed claims
	_, _, err := jwt.NewParser().ParseUnverified(token, &parsed)
	if err != nil || parsed.ExpiresAt == nil {
		return time.Time{}
	}
	return parsed.ExpiresAt.Time
}
