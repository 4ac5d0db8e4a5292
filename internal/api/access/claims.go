package access

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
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

// UnmarshalJSON reads only the claims that a node uses, so that a numeric "sub" is no error. It matches names exactly:
// the standard decoder would take a login service's claim "Operator" for ours.
func (c *claims) UnmarshalJSON(encoded []byte) error {
	var used struct {
		Audience   jwt.ClaimStrings       `json:"aud"`
		ExpiresAt  *jwt.NumericDate       `json:"exp"`
		NotBefore  *jwt.NumericDate       `json:"nbf"`
		Addresses  []chain.CheckedAddress `json:"addresses"`
		IsOperator bool                   `json:"operator"`
	}
	err := json.Unmarshal(encoded, &used)
	*c = claims{
		RegisteredClaims: jwt.RegisteredClaims{
			Audience: used.Audience, ExpiresAt: used.ExpiresAt, NotBefore: used.NotBefore,
		},
		Addresses: used.Addresses, IsOperator: used.IsOperator,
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
		Algorithm string `json:"alg"`
	}
	if err := json.Unmarshal(encodedHeader, &header); err != nil {
		return "", nil, err
	}
	parsed = new(claims)
	return header.Algorithm, parsed, parsed.UnmarshalJSON(encodedClaims)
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
