package access

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	genesisHash = common.Hash{7}
	customer    = common.HexToAddress("0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed")
)

func newTestIssuer(t testing.TB) *Issuer {
	key, err := GenerateKey()
	require.NoError(t, err)
	issuer, err := NewIssuer(key, genesisHash)
	require.NoError(t, err)
	return issuer
}

func newTestVerifier(t testing.TB, keys ...[]byte) *Verifier {
	path := filepath.Join(t.TempDir(), "keys.pem")
	require.NoError(t, os.WriteFile(path, slices.Concat(keys...), 0o600))
	verifier, err := NewVerifier(path, genesisHash)
	require.NoError(t, err)
	return verifier
}

func encodePublicKey(t testing.TB, key crypto.Signer) []byte {
	der, err := x509.MarshalPKIXPublicKey(key.Public())
	require.NoError(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: publicKeyBlockType, Bytes: der})
}

// signClaims signs valid claims after applying changes, in which nil removes a claim.
func signClaims(t testing.TB, method jwt.SigningMethod, key any, changes jwt.MapClaims) string {
	payload := jwt.MapClaims{"aud": genesisHash.Hex(), "exp": time.Now().Unix() + 3600, "addresses": []any{customer}}
	maps.Copy(payload, changes)
	maps.DeleteFunc(payload, func(_ string, value any) bool { return value == nil })
	token, err := jwt.NewWithClaims(method, payload).SignedString(key)
	require.NoError(t, err)
	return token
}

func TestClaims(t *testing.T) {
	issuer := newTestIssuer(t)
	verifier, now := newTestVerifier(t, issuer.EncodePublicKey()), time.Now()
	for _, test := range []struct {
		changes       jwt.MapClaims
		expectedError string
	}{
		{jwt.MapClaims{"sub": "17", "iss": "login", "iat": now.Unix() + 30, "nbf": now.Unix() + 30}, ""},
		{jwt.MapClaims{"sub": 17, "jti": 4, "iat": "2027-01-01", "iss": map[string]any{"name": "login"}}, ""},
		{jwt.MapClaims{"aud": []string{"other", genesisHash.Hex()}, "operator": false}, ""},
		{jwt.MapClaims{"addresses": []string{customer.Hex()}}, ""},
		{jwt.MapClaims{"exp": nil}, `"exp" is missing`},
		{jwt.MapClaims{"exp": "tomorrow"}, "right types"},
		{jwt.MapClaims{"exp": now.UnixMilli()}, `"exp" is in seconds`},
		{jwt.MapClaims{"exp": 1e300}, `"exp" is in seconds`},
		{jwt.MapClaims{"aud": nil}, `"aud"`},
		{jwt.MapClaims{"aud": common.Hash{8}}, `"aud"`},
		{jwt.MapClaims{"nbf": now.Unix() + 600}, `"nbf"`},
		{jwt.MapClaims{"addresses": nil}, "expected either"},
		{jwt.MapClaims{"operator": true}, "expected either"},
		{jwt.MapClaims{"addresses": nil, "operator": "true"}, "right types"},
		{jwt.MapClaims{"addresses": nil, "Operator": true}, "expected either"},
		{jwt.MapClaims{"addresses": []string{strings.Replace(customer.Hex(), "aA", "Aa", 1)}}, "right types"},
		{jwt.MapClaims{"addresses": slices.Repeat([]any{customer}, MaxAddressCount+1)}, "at most 100"},
	} {
		grant, err := verifier.Verify(signClaims(t, issuer.method, issuer.key, test.changes), now)
		if test.expectedError != "" {
			assert.ErrorIs(t, err, ErrInvalidToken, test.changes)
			assert.ErrorContains(t, err, test.expectedError, test.changes)
			continue
		}
		require.NoError(t, err, test.changes)
		assert.True(t, grant.Covers(customer))
		assert.False(t, grant.Covers(common.Address{}) || grant.IsOperator())
		assert.NoError(t, grant.CheckValidity(now))
		assert.ErrorIs(t, grant.CheckValidity(now.Add(time.Hour+time.Minute)), ErrExpiredToken)
	}
}

func TestExpiryIsReadBesideOtherClaims(t *testing.T) {
	issuer := newTestIssuer(t)
	token := signClaims(t, issuer.method, issuer.key, jwt.MapClaims{"exp": 1_800_000_000, "sub": 17})
	assert.Equal(t, int64(1_800_000_000), ReadExpiry(token).Unix())
}

func TestClaimsOfAForgedTokenAreNotParsed(t *testing.T) {
	verifier, forger := newTestVerifier(t, newTestIssuer(t).EncodePublicKey()), newTestIssuer(t)
	countAllocations := func(addressCount int) float64 {
		addresses := slices.Repeat([]any{customer.Hex()}, addressCount)
		token := signClaims(t, forger.method, forger.key, jwt.MapClaims{"addresses": addresses})
		return testing.AllocsPerRun(10, func() {
			_, err := verifier.Verify(token, time.Now())
			require.ErrorIs(t, err, ErrInvalidToken)
		})
	}
	assert.Less(t, countAllocations(1000), 2*countAllocations(1))
}

func TestHeaderMustNameTheAlgorithmOfTheKey(t *testing.T) {
	issuer := newTestIssuer(t)
	token := jwt.NewWithClaims(issuer.method,
		jwt.MapClaims{"aud": genesisHash.Hex(), "exp": time.Now().Unix() + 3600, "operator": true})
	token.Header["alg"] = jwt.SigningMethodHS256.Alg()
	signed, err := token.SignedString(issuer.key)
	require.NoError(t, err)
	_, err = newTestVerifier(t, issuer.EncodePublicKey()).Verify(signed, time.Now())
	assert.ErrorIs(t, err, ErrInvalidToken)
}

func TestEachKeyHasOneAlgorithm(t *testing.T) {
	rsaKey, err := rsa.GenerateKey(rand.Reader, minRSABits)
	require.NoError(t, err)
	_, edwardsKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	var curveKeys [3]*ecdsa.PrivateKey
	for index := range curveKeys {
		curveKeys[index], err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		require.NoError(t, err)
	}
	rsaPEM := encodePublicKey(t, rsaKey)
	verifier := newTestVerifier(t, newTestIssuer(t).EncodePublicKey(), encodePublicKey(t, curveKeys[0]),
		rsaPEM, encodePublicKey(t, edwardsKey), encodePublicKey(t, curveKeys[1]))
	for _, test := range []struct {
		method     jwt.SigningMethod
		key        any
		isAccepted bool
	}{
		{jwt.SigningMethodES256, curveKeys[1], true},
		{jwt.SigningMethodEdDSA, edwardsKey, true},
		{jwt.SigningMethodRS256, rsaKey, true},
		{jwt.SigningMethodES256, curveKeys[2], false},
		{jwt.SigningMethodEdDSA, newTestIssuer(t).key, false},
		{jwt.SigningMethodPS256, rsaKey, false},
		{jwt.SigningMethodHS256, rsaPEM, false},
		{jwt.SigningMethodHS256, []byte(edwardsKey.Public().(ed25519.PublicKey)), false},
		{jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, false},
	} {
		token := signClaims(t, test.method, test.key, nil)
		_, err := verifier.Verify(token, time.Now())
		assert.Equal(t, test.isAccepted, err == nil, "%s: %v", test.method.Alg(), err)
		assert.Equal(t, test.isAccepted, verifier.FindCached([]byte(token)) != nil, test.method.Alg())
	}
}

func TestInvalidKeyFileKeepsThePreviousKeys(t *testing.T) {
	issuer := newTestIssuer(t)
	key := issuer.EncodePublicKey()
	verifier, token := newTestVerifier(t, key), signClaims(t, issuer.method, issuer.key, nil)
	privateKey, err := GenerateKey()
	require.NoError(t, err)
	weakKey, err := rsa.GenerateKey(rand.Reader, 1024)
	require.NoError(t, err)
	otherCurveKey, err := ecdsa.GenerateKey(elliptic.P384(), rand.Reader)
	require.NoError(t, err)
	for _, test := range []struct {
		contents      []byte
		expectedError string
	}{
		{nil, "found 0 public keys"},
		{slices.Repeat(key, maxKeyCount+1), "expected 1 to 8"},
		{slices.Concat(newTestIssuer(t).EncodePublicKey(), key[:len(key)/2]), "only 1 of 2"},
		{privateKey, `expected "PUBLIC KEY"`},
		{encodePublicKey(t, weakKey), "unsupported key"},
		{encodePublicKey(t, otherCurveKey), "unsupported key"},
	} {
		require.NoError(t, os.WriteFile(verifier.keysPath, test.contents, 0o600))
		_, err := verifier.reloadKeys()
		assert.ErrorContains(t, err, test.expectedError)
		_, err = verifier.Verify(token, time.Now())
		assert.NoError(t, err)
	}
}

func TestRemovedKeyEndsItsGrants(t *testing.T) {
	issuer, other := newTestIssuer(t), newTestIssuer(t).EncodePublicKey()
	key := issuer.EncodePublicKey()
	verifier, token := newTestVerifier(t, key), signClaims(t, issuer.method, issuer.key, nil)
	replaceKeys := func(keys ...[]byte) {
		require.NoError(t, os.WriteFile(verifier.keysPath, slices.Concat(keys...), 0o600))
		_, err := verifier.reloadKeys()
		require.NoError(t, err)
	}
	grant, err := verifier.Verify(token, time.Now())
	require.NoError(t, err)
	ended := make(chan error, 1)
	grant.AfterEnd(t.Context(), func(reason error) { ended <- reason })

	replaceKeys(other, key, key)
	replaceKeys(key, key)
	assert.Same(t, grant, verifier.FindCached([]byte(token)))
	replaceKeys(other)
	assert.Nil(t, verifier.FindCached([]byte(token)))
	assert.ErrorIs(t, grant.CheckValidity(time.Now()), errRemovedKey)
	assert.ErrorIs(t, <-ended, errRemovedKey)
}

func TestOrigins(t *testing.T) {
	valid := Origins{"*", "https://pay.example.com", "http://localhost:3000", "capacitor://localhost"}
	assert.NoError(t, valid.Validate())
	for _, origin := range []string{
		"", "null", "pay.example.com", "https://pay.example.com/", "https://Pay.example.com", "https://*.example.com",
		"https://pay.example.com:443",
	} {
		assert.Error(t, Origins{origin}.Validate(), origin)
	}
}

func FuzzVerify(f *testing.F) {
	issuer := newTestIssuer(f)
	verifier := newTestVerifier(f, newTestIssuer(f).EncodePublicKey())
	f.Add(signClaims(f, issuer.method, issuer.key, nil))
	f.Add(signClaims(f, jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType,
		jwt.MapClaims{"addresses": []any{nil}}))
	f.Fuzz(func(t *testing.T, token string) {
		_, err := verifier.Verify(token, time.Now())
		require.ErrorIs(t, err, ErrInvalidToken)
	})
}

// BenchmarkCheck measures what a request with a token costs, among many customers.
func BenchmarkCheck(b *testing.B) {
	issuer := newTestIssuer(b)
	for _, test := range []struct {
		name                     string
		tokenCount, addressCount int
	}{{"cached, 1 address", 50_000, 1}, {"cached, 100 addresses", 1000, MaxAddressCount}} {
		verifier, tokens := newTestVerifier(b, issuer.EncodePublicKey()), make([][]byte, test.tokenCount)
		scope := Scope{Addresses: append(make([]common.Address, test.addressCount-1), customer)}
		for index := range tokens {
			token, err := issuer.IssueToken(scope, time.Now().Add(time.Hour))
			require.NoError(b, err)
			_, err = verifier.Verify(token, time.Now())
			require.NoError(b, err)
			tokens[index] = []byte(token)
		}
		b.Run(test.name, func(b *testing.B) {
			const stride = 7919
			for index := 0; b.Loop(); index += stride {
				grant := verifier.FindCached(tokens[index%len(tokens)])
				if grant.CheckValidity(time.Now()) != nil || !grant.Covers(customer) {
					b.Fatal("a cached token is refused")
				}
			}
		})
	}
	curveKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(b, err)
	keys := map[jwt.SigningMethod]crypto.Signer{issuer.method: issuer.key, jwt.SigningMethodES256: curveKey}
	for method, key := range keys {
		verifier, token := newTestVerifier(b, encodePublicKey(b, key)), signClaims(b, method, key, nil)
		b.Run("first use, "+method.Alg(), func(b *testing.B) {
			for b.Loop() {
				_, err := verifier.Verify(token, time.Now())
				require.NoError(b, err)
			}
		})
	}
}
