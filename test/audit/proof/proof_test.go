package proof

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type vector struct {
	Name  string
	Proof json.RawMessage
}

func (v Verifier) verifyVector(t *testing.T, current vector) error {
	var kind struct{ Type *string }
	require.NoError(t, json.Unmarshal(current.Proof, &kind))
	if kind.Type != nil {
		return v.VerifyFinality(current.Proof)
	}
	return v.VerifyPreconfirmation(current.Proof)
}

// The audit must not pass a proof that a merchant's verifier refuses.
func TestPublishedVectorsGetTheirVerdicts(t *testing.T) {
	for _, name := range []string{"proof-vectors.json", "proof-vectors-five.json"} {
		t.Run(name, func(t *testing.T) { checkVectorFile(t, "../../../docs/formats/"+name) })
	}
}

func checkVectorFile(t *testing.T, path string) {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	var file struct {
		Verifier
		Valid, Transfers, Invalid []vector
	}
	require.NoError(t, json.Unmarshal(contents, &file))
	require.NotEmpty(t, file.Valid)
	for _, valid := range append(file.Valid, file.Transfers...) {
		assert.NoError(t, file.verifyVector(t, valid), valid.Name)
	}
	for _, invalid := range file.Invalid {
		assert.Error(t, file.verifyVector(t, invalid), invalid.Name)
	}
}
