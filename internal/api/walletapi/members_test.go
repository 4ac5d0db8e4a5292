package walletapi

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

var memberValues = []string{
	`null`, `true`, `7`, `""`, `"0x"`, `"0x0"`, `"0x07"`, `"0x64"`, `"0X64"`, `"64"`, `"0x\u0036"`, `"0xg"`, `{}`, `[]`,
	`[null]`, `[1]`, `"0x` + strings.Repeat("f", 65) + `"`, `"` + sender.Hex() + `"`,
	`[ {"address":"` + sender.Hex() + `","storageKeys":[]} ]`, `[{"address":"0x12"}]`,
}

// requireDecodedAsByUnmarshal covers every exported field, so one that is added fails until decodeMember has it.
func requireDecodedAsByUnmarshal[Arguments any](t *testing.T, decodeMember func(*Arguments, string, string) error) {
	for field := range reflect.TypeFor[Arguments]().Fields() {
		name := strings.Replace(strings.ToLower(field.Name[:1])+field.Name[1:], "ID", "Id", 1)
		for _, value := range memberValues {
			object := fmt.Sprintf(`{ "other":[%s], %q : %s }`, value, name, value)
			var expected, decoded Arguments
			expectedError := json.Unmarshal([]byte(object), &expected)
			err := decodeTransaction(gjson.Parse(object), func(name, encoded string) error {
				return decodeMember(&decoded, name, encoded)
			})
			if expectedError != nil {
				require.ErrorContains(t, err, "invalid argument transaction: "+name, object)
				continue
			}
			require.NoError(t, err, object)
			require.Equal(t, expected, decoded, object)
		}
	}
}

func TestTransactionIsDecodedAsByUnmarshal(t *testing.T) {
	requireDecodedAsByUnmarshal(t, (*callArguments).decodeMember)
	requireDecodedAsByUnmarshal(t, (*fillArguments).decodeMember)
}

func BenchmarkDecodeTransaction(b *testing.B) {
	transaction := gjson.Parse(fmt.Sprintf(`{"from":"%s","to":"%s","value":"0x64"}`, sender, receiver))
	b.Run("members", func(b *testing.B) {
		for b.Loop() {
			_ = decodeTransaction(transaction, new(callArguments).decodeMember)
			_ = decodeTransaction(transaction, new(fillArguments).decodeMember)
		}
	})
	b.Run("json.Unmarshal", func(b *testing.B) {
		for b.Loop() {
			_ = json.Unmarshal([]byte(transaction.Raw), new(callArguments))
			_ = json.Unmarshal([]byte(transaction.Raw), new(fillArguments))
		}
	})
}
