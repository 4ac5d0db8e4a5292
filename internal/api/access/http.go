package access

import "bytes"

// TokenParameter is the query parameter that carries the token of a client that cannot set a header.
const TokenParameter = "token"

// InvalidTokenChallenge is the WWW-Authenticate header of status 401, as RFC 6750 defines it.
const InvalidTokenChallenge = `Bearer error="invalid_token"`

// ParseBearerToken returns the token in an Authorization header, or nil. Another scheme is meant for a proxy.
func ParseBearerToken(header []byte) []byte {
	scheme, token, _ := bytes.Cut(header, []byte(" "))
	if !bytes.EqualFold(scheme, []byte("Bearer")) {
		return nil
	}
	return bytes.TrimSpace(token)
}
