package protostruct

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/known/apipb"
)

// The reference implementation must read what Append writes, and the reverse.
func TestAgreesWithGeneratedCode(t *testing.T) {
	type method struct {
		Name               string `proto:"1"`
		IsRequestStreaming bool   `proto:"3"`
		Syntax             uint8  `proto:"7"`
	}
	type api struct {
		Methods []method `proto:"2"`
	}
	longName := strings.Repeat("n", 20_000)
	own := &api{Methods: []method{{Name: longName, IsRequestStreaming: true}, {}, {Syntax: 1}}}
	generated := &apipb.Api{Methods: []*apipb.Method{{Name: longName, RequestStreaming: true}, {}, {Syntax: 1}}}
	expected, err := proto.Marshal(generated)
	require.NoError(t, err)
	require.Equal(t, expected, Append(nil, own))

	generated.Name = "a field that api lacks"
	extended, err := proto.Marshal(generated)
	require.NoError(t, err)
	decoded := new(api)
	require.NoError(t, Decode(extended, decoded))
	require.Equal(t, own, decoded)
}

type lists[T any] struct {
	Values T `proto:"1"`
}

func TestArrayIsAPackedListWithoutTrailingZeros(t *testing.T) {
	expected, err := proto.Marshal(&descriptorpb.SourceCodeInfo_Location{Path: []int32{300, 0, 2}})
	require.NoError(t, err)
	require.Equal(t, expected, Append(nil, &lists[[16]uint64]{[16]uint64{300, 0, 2}}))

	var shorter lists[[3]uint64]
	require.NoError(t, Decode(expected, &shorter))
	require.Equal(t, [3]uint64{300, 0, 2}, shorter.Values)
	require.ErrorContains(t, Decode(expected, new(lists[[2]uint64])), "expected at most 2")
}

func TestDecodeRefusesValuesThatDoNotFit(t *testing.T) {
	require.ErrorContains(t, Decode(Append(nil, &lists[uint16]{256}), new(lists[uint8])), "overflows uint8")
	require.ErrorContains(t, Decode(Append(nil, &lists[string]{"abc"}), new(lists[[2]byte])), "expected 2")
	require.ErrorContains(t, Decode(Append(nil, &lists[string]{"abc"}), new(lists[uint8])), "wire type")
	require.ErrorContains(t, Decode(Append(nil, &lists[string]{"\x80"}), new(lists[[]uint16])), "truncated")
}

func TestInvalidDeclarationsPanic(t *testing.T) {
	require.Panics(t, func() { Append(nil, new(struct{ Untagged bool })) })
	require.Panics(t, func() { Append(nil, new(lists[int])) })
	require.Panics(t, func() {
		Append(nil, new(struct {
			First  bool `proto:"1"`
			Second bool `proto:"1"`
		}))
	})
}
