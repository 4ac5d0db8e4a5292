package access

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/ethereum/go-ethereum/common"
	"github.com/golang-jwt/jwt/v5"

	"github.com/zamora-pay/zanzibar/internal/base/bytecache"
	"github.com/zamora-pay/zanzibar/internal/base/textfile"
)

const (
	// maxCacheBytes holds about 100,000 tokens of one address.
	maxCacheBytes = 64 << 20
	// cacheShardCount spreads the requests over that many locks.
	cacheShardCount = 16
	// cacheEntryBytes is the memory of a cached token beyond its text and its addresses.
	cacheEntryBytes = 256
	// maxIssuerClockSkew is how far the claim nbf may lie ahead. The expiry has no such margin.
	maxIssuerClockSkew = time.Minute
	// maxExpirySeconds is in the year 2286. An expiry in milliseconds exceeds it, and would never come.
	maxExpirySeconds  = 10_000_000_000
	keyReloadInterval = time.Second
)

// Verifier checks the tokens of one chain against the public keys in a file. It is safe for concurrent use.
// Its errors never quote a token.
type Verifier struct {
	keysPath string
	audience string
	keys     atomic.Pointer[[]*verificationKey]
	// grants holds only tokens with a valid signature, so a client without a key cannot evict one.
	grants    [cacheShardCount]*bytecache.Cache[string, *Grant]
	shardSeed maphash.Seed
}

// NewVerifier reads the PEM file at keysPath.
func NewVerifier(keysPath string, genesisHash common.Hash) (*Verifier, error) {
	verifier := &Verifier{keysPath: keysPath, audience: genesisHash.Hex(), shardSeed: maphash.MakeSeed()}
	for index := range verifier.grants {
		verifier.grants[index] = bytecache.New[string, *Grant](maxCacheBytes / cacheShardCount)
	}
	verifier.keys.Store(new([]*verificationKey))
	_, err := verifier.reloadKeys()
	return verifier, err
}

// WatchKeys applies changes of the key file until ctx ends. While the file is invalid, the previous keys stay.
func (v *Verifier) WatchKeys(ctx context.Context, logger *slog.Logger) {
	ticker := time.NewTicker(keyReloadInterval)
	defer ticker.Stop()
	for hasFailed := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		hasChanged, err := v.reloadKeys()
		if err != nil && !hasFailed {
			logger.Error("token_keys_file is invalid, and the previous keys stay in use", "error", err)
		} else if hasChanged {
			logger.Info("token_keys_file has changed", "key_count", len(*v.keys.Load()))
		}
		hasFailed = err != nil
	}
}

// reloadKeys keeps the identity of each key that stays, because grants refer to it. Only one goroutine calls it.
func (v *Verifier) reloadKeys() (hasChanged bool, _ error) {
	contents, err := textfile.Read(v.keysPath)
	if err != nil {
		return false, err
	}
	keys, err := parsePublicKeys(contents)
	if err != nil {
		return false, fmt.Errorf("%s: %w", v.keysPath, err)
	}
	previousKeys := *v.keys.Load()
	for _, previous := range previousKeys {
		if index := slices.IndexFunc(keys, previous.isEqual); index >= 0 {
			keys[index] = previous
		}
	}
	v.keys.Store(&keys)
	for _, previous := range previousKeys {
		if !slices.Contains(keys, previous) {
			previous.remove(errRemovedKey)
		}
	}
	return !slices.Equal(keys, previousKeys), nil
}

func (v *Verifier) selectShard(token string) *bytecache.Cache[string, *Grant] {
	return v.grants[maphash.String(v.shardSeed, token)%cacheShardCount]
}

// FindCached returns the grant of a token that Verify has accepted with a current key, or nil. It may have expired.
func (v *Verifier) FindCached(token []byte) *Grant {
	// Get does not keep its key.
	key := unsafe.String(unsafe.SliceData(token), len(token))
	grant, isCached := v.selectShard(key).Get(key)
	if !isCached || grant.key.removed.Err() != nil {
		return nil
	}
	return grant
}

// Verify returns the grant of token, or an ErrInvalidToken. The grant may have expired: see Grant.CheckValidity.
func (v *Verifier) Verify(token string, now time.Time) (*Grant, error) {
	parsed, key, err := v.verifySignature(token)
	if err == nil {
		err = cmp.Or(v.validateRegisteredClaims(parsed, now), parsed.validateScope())
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidToken, err)
	}
	grant := &Grant{isOperator: parsed.IsOperator, expiresAt: parsed.ExpiresAt.Time, key: key}
	for _, address := range parsed.Addresses {
		grant.addresses = append(grant.addresses, address.Address)
	}
	v.selectShard(token).Add(token, grant, len(token)+cap(grant.addresses)*common.AddressLength+cacheEntryBytes)
	return grant, nil
}

// verifySignature parses the token only once a key has verified it, so that a forger cannot choose the cost.
func (v *Verifier) verifySignature(token string) (*claims, *verificationKey, error) {
	parser := jwt.NewParser(jwt.WithStrictDecoding())
	dotIndex := strings.LastIndexByte(token, '.')
	signature, err := parser.DecodeSegment(token[dotIndex+1:])
	if dotIndex < 0 || err != nil {
		return nil, nil, errors.New("expected a JWT")
	}
	for _, key := range *v.keys.Load() {
		if !key.hasSigned(token[:dotIndex], signature) {
			continue
		}
		algorithm, parsed, err := parseSignedSegments(parser, token[:dotIndex])
		for _, reason := range []error{errRepeatedMember, errCriticalHeader} {
			if errors.Is(err, reason) {
				return nil, nil, reason
			}
		}
		if err != nil || algorithm != key.method.Alg() {
			return nil, nil, errors.New(
				`expected a JWT with its key's "alg", whose claims have the right types, with valid "addresses"`)
		}
		return parsed, key, nil
	}
	return nil, nil, errors.New("none of this node's keys has signed it with ES256, EdDSA or RS256")
}

// validateRegisteredClaims leaves the expiry to the grant, because an expired token differs from an invalid one.
func (v *Verifier) validateRegisteredClaims(parsed *claims, now time.Time) error {
	switch {
	case parsed.ExpiresAt == nil:
		return errors.New(`the claim "exp" is missing`)
	case parsed.ExpiresAt.Unix() < 0 || parsed.ExpiresAt.Unix() > maxExpirySeconds:
		return errors.New(`the claim "exp" is in seconds since 1970, and its value is out of range`)
	case !slices.Contains(parsed.Audience, v.audience):
		return fmt.Errorf(`expected the claim "aud" to be %s, the hash of this chain's block 0`, v.audience)
	case parsed.NotBefore != nil && parsed.NotBefore.After(now.Add(maxIssuerClockSkew)):
		return errors.New(`the claim "nbf" lies in the future`)
	}
	return nil
}
