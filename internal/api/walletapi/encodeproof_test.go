package walletapi

import (
	"encoding/json"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
)

// Every field gets a random value, so a field that is added to the proof fails this test until it is encoded.
func TestPlainPreconfirmationIsEncodedAsByMarshal(t *testing.T) {
	random := rand.New(rand.NewSource(1))
	for round := range 20 {
		var preconfirmation proof.Preconfirmation
		for field, value := range reflect.ValueOf(&preconfirmation).Elem().Fields() {
			if field.Name != "Transfers" && field.Name != "ConfigChanges" {
				drawn, isDrawn := quick.Value(field.Type, random)
				require.True(t, isDrawn, field.Name)
				value.Set(drawn)
			}
		}
		preconfirmation.Producer.IsSet = true
		if round%2 == 0 {
			preconfirmation.Members, preconfirmation.Producer = 0, proof.OptionalIndex{}
		}
		expected, err := json.Marshal(&preconfirmation)
		require.NoError(t, err)
		require.Equal(t, string(expected), string(appendPlainPreconfirmation(nil, &preconfirmation)))
	}
}
