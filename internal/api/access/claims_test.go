package access

import (
	"encoding/base64"
	"errors"
	"testing"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
)

// parseSignedSegments may refuse more than the library only for a header with "crit" or a repeated "alg".
func FuzzParseSignedSegmentsEqualsTheLibrary(f *testing.F) {
	const validHeader, validClaims = `{"alg":"ES256","typ":"JWT"}`, `{"aud":"a","exp":1,"operator":true}`
	for _, header := range []string{
		validHeader, `null`, `[]`, ``, `{"ALG":"ES256"}`, `{"\u0061lg":"ES256"}`, `{"alg":null}`, `{"alg":["ES256"]}`,
		`{"alg":"none","alg":"ES256"}`, `{"alg":"ES256","kid":"\ud800"}`, `{"jwk":{"alg":"ES256"}}`, validHeader + `{}`,
	} {
		f.Add([]byte(header), []byte(validClaims), "")
	}
	for _, payload := range []string{
		`null`, ` null `, `[]`, ``, `{"operator":false,"operator":true}`, `{"exp":"1","nbf":1e300}`, `{"aud":[1]}`,
		`{"addresses":["` + customer.Hex() + `",null]}`, `{"addresses":["` + customer.Hex() + `"]}`, validClaims + `{}`,
	} {
		f.Add([]byte(validHeader), []byte(payload), "")
	}
	for _, suffix := range []string{".", ".e30", "=", "\n", "A"} {
		f.Add([]byte(validHeader), []byte(validClaims), suffix)
	}
	f.Fuzz(func(t *testing.T, header, payload []byte, suffix string) {
		encode := base64.RawURLEncoding.EncodeToString
		signed, parser := encode(header)+"."+encode(payload)+suffix, jwt.NewParser(jwt.WithStrictDecoding())
		expected := new(claims)
		token, _, libraryError := parser.ParseUnverified(signed+".AAAA", expected)
		algorithm, actual, err := parseSignedSegments(parser, signed)
		if err != nil || jwt.GetSigningMethod(algorithm) == nil {
			isStricter := errors.Is(err, errCriticalHeader) || errors.Is(err, errRepeatedMember)
			require.True(t, libraryError != nil || isStricter, "error %v", err)
			return
		}
		require.NoError(t, libraryError)
		require.Equal(t, token.Method.Alg(), algorithm)
		require.Equal(t, expected, actual)
	})
}
