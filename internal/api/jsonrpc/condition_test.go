package jsonrpc

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

func FuzzCutCondition(f *testing.F) {
	for _, seed := range []string{`[{"if":1}]`, `[ "a" , { "if" : {"b":"]"} } ]`, `[{"if":1},2]`, `["if"]`, `[{"a":1,"if":2}]`, `[[{"if":1}]]`, `["if",{}]`, `[{"if":1,"a":2}]`, `[{"if":1,"if":2}]`, `{"if":1}`} {
		f.Add(seed)
	}
	server := NewServer(Options{})
	server.HandleCondition("if", func(*Call, gjson.Result) error { return nil })
	f.Fuzz(func(t *testing.T, text string) {
		if !json.Valid([]byte(text)) {
			return
		}
		root := gjson.Parse(text)
		parsed := request{params: root.Raw}
		refusal := server.cutCondition(&parsed)
		if !root.IsArray() {
			require.Equal(t, request{params: root.Raw}, parsed)
			return
		}
		var expected, actual []string
		expectedCondition, memberCount, elements := "", 0, root.Array()
		for index, element := range elements {
			if element.IsObject() && index == len(elements)-1 {
				element.ForEach(func(key, value gjson.Result) bool {
					if key.Raw == `"if"` {
						expectedCondition = value.Raw
					}
					memberCount++
					return true
				})
			}
			if expectedCondition == "" {
				expected = append(expected, element.Raw)
			}
		}
		if expectedCondition != "" && memberCount > 1 {
			require.NotNil(t, refusal)
			return
		}
		require.Nil(t, refusal)
		for value, rest := cutValue(parsed.params[1:]); value != ""; value, rest = cutValue(rest) {
			actual = append(actual, value)
		}
		require.Equal(t, expectedCondition, parsed.condition)
		require.Equal(t, expected, actual)
	})
}
