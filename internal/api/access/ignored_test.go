package access

import (
	"encoding/base64"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyUsedClaimsAndHeadersMustBeUniqueAndValidText(t *testing.T) {
	issuer := newTestIssuer(t)
	verifier := newTestVerifier(t, issuer.EncodePublicKey())
	verify := func(extraHeader, extraClaims string) error {
		header := fmt.Sprintf(`{%s"alg":%q}`, extraHeader, issuer.method.Alg())
		payload := fmt.Sprintf(`{%s"aud":%q,"exp":%d,"addresses":[%q]}`,
			extraClaims, genesisHash.Hex(), time.Now().Unix()+3600, customer.Hex())
		encode := base64.RawURLEncoding.EncodeToString
		signed := encode([]byte(header)) + "." + encode([]byte(payload))
		signature, err := issuer.method.Sign(signed, issuer.key)
		require.NoError(t, err)
		_, err = verifier.Verify(signed+"."+encode(signature), time.Now())
		return err
	}
	for _, ignored := range []string{
		`"name":"Ana \ud83d",`, "\"name\":\"Jos\xe9\",", `"role":"buyer","role":"seller",`, `"profile":{"a":1,"a":2},`,
	} {
		require.NoError(t, verify("", ignored), ignored)
		require.NoError(t, verify(ignored, ""), ignored)
	}
	for _, repeated := range []string{
		`"aud":"other",`, `"exp":1,`, `"\u0065xp":null,`, `"addresses":[],`, `"operator":true,"operator":false,`,
		`"nbf":1,"nbf":2,`,
	} {
		require.ErrorContains(t, verify("", repeated), "repeated", repeated)
	}
	require.ErrorContains(t, verify(`"alg":"none",`, ""), "repeated")
	for _, critical := range []string{`"crit":["b64"],"b64":false,`, `"crit":[],`, `"crit":null,`} {
		require.ErrorContains(t, verify(critical, ""), `"crit"`, critical)
	}
}

func TestKeyFileWithAJSONWebKeyIsRefused(t *testing.T) {
	key, keySet := newTestIssuer(t).EncodePublicKey(), []byte(`{"keys":[{"kty":"OKP","crv":"Ed25519","x":"AA"}]}`+"\n")
	for _, contents := range [][]byte{keySet, slices.Concat(key, keySet), slices.Concat(keySet, key)} {
		_, err := parsePublicKeys(contents)
		require.ErrorContains(t, err, "JSON Web Key")
	}
	_, err := parsePublicKeys(slices.Concat([]byte("# The key of the login service\n"), key))
	require.NoError(t, err)
}
