package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/zamora-pay/zanzibar/internal/base/protostruct"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

var shouldUpdate = flag.Bool("update", false, "rewrite proto/wire.proto and the golden file of FormatVersion")

const (
	schemaPath   = "../../../proto/wire.proto"
	schemaHeader = `// The messages between nodes. See docs/formats/wire.md.
//
// Generated from the structs of internal/protocol/wire, which describe each field. To regenerate this file:
//   go test ./internal/protocol/wire -update

syntax = "proto3";

package zanzibar.wire;

// The first byte of a frame.
`
	unknownFieldNumber = 1000
)

// fillValue sets every encoded field under value to a value that depends only on the path of field numbers.
func fillValue(value reflect.Value, path string) {
	seed := uint64(crc32.ChecksumIEEE([]byte(path))) | 1
	switch target := value.Addr().Interface().(type) {
	case **chain.Entry:
		*target = chain.NewOpen(chain.EntryHeader{Kind: chain.KindOpen, Sequence: seed}, chain.NullSigner{})
		return
	case *chain.Accumulator:
		for leaf := range byte(3) {
			target.Add([32]byte{leaf})
		}
		return
	}
	switch value.Kind() {
	case reflect.Bool:
		value.SetBool(true)
	case reflect.String:
		value.SetString(path)
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem(), path)
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillValue(value.Index(0), path)
	case reflect.Array:
		fillValue(value.Index(0), path)
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if number, _, _ := strings.Cut(field.Tag.Get("proto"), ","); field.IsExported() && number != "-" {
				fillValue(fieldValue, path+"."+number)
			}
		}
	default:
		value.SetUint(seed)
	}
}

// listSamples returns one message of every type, with every field set.
func listSamples() []Message {
	var samples []Message
	for _, messageType := range messageTypes {
		value := reflect.New(messageType)
		fillValue(value.Elem(), "")
		samples = append(samples, value.Interface().(Message))
	}
	return samples
}

func appendUnknownField(encoded []byte) []byte {
	encoded = protowire.AppendTag(slices.Clip(encoded), unknownFieldNumber, protowire.BytesType)
	return protowire.AppendString(encoded, "from a later release")
}

func requireFileContents(t *testing.T, path, expected string) {
	if *shouldUpdate {
		require.NoError(t, os.WriteFile(path, []byte(expected), 0o644))
	}
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(contents), "if the change is compatible, run this test with -update")
}

func TestPublishedSchemaIsCurrent(t *testing.T) {
	typeEnum := "enum Type {\n"
	for index, messageType := range messageTypes {
		typeEnum += fmt.Sprintf("  Type%s = %d;\n", messageType.Name(), index)
	}
	requireFileContents(t, schemaPath, schemaHeader+typeEnum+"}\n"+protostruct.FormatSchema(messageTypes))
}

func getGoldenPath(version int) string { return fmt.Sprintf("testdata/messages-%d.txt", version) }

func TestEncodingMatchesGoldenBytes(t *testing.T) {
	var lines strings.Builder
	for _, message := range listSamples() {
		fmt.Fprintf(&lines, "%T %x\n", message, AppendEncoding(nil, message))
	}
	requireFileContents(t, getGoldenPath(FormatVersion), lines.String())
}

func TestGoldenBytesOfEverySupportedVersionDecode(t *testing.T) {
	for version := MinFormatVersion; version <= FormatVersion; version++ {
		contents, err := os.ReadFile(getGoldenPath(version))
		require.NoError(t, err)
		for line := range strings.Lines(string(contents)) {
			typeName, digits, _ := strings.Cut(strings.TrimSpace(line), " ")
			encoded, err := hex.DecodeString(digits)
			require.NoError(t, err)
			message, err := Decode(encoded)
			require.NoError(t, err, typeName)
			require.Equal(t, typeName, fmt.Sprintf("%T", message))
		}
	}
}

func TestEveryTypeRoundTripsPastAnUnknownField(t *testing.T) {
	for _, message := range listSamples() {
		encoded := AppendEncoding(nil, message)
		extended := appendUnknownField(encoded)
		decoded, err := Decode(extended)
		require.NoError(t, err, "%T", message)
		clear(extended)
		require.EqualExportedValues(t, message, decoded)
		require.Equal(t, encoded, AppendEncoding(nil, decoded), "%T", message)
	}
}

// replaceStatement returns the encoding of a message that has only statement, in field 1.
func replaceStatement(message Message, statement []byte) []byte {
	typeByte := AppendEncoding(nil, message)[:1]
	return protowire.AppendBytes(protowire.AppendTag(typeByte, 1, protowire.BytesType), statement)
}

func TestSignedMessagesKeepUnknownFields(t *testing.T) {
	for _, message := range []Message{&Heartbeat{Counter: 1}, &LogView{Nonce: 1}, &AppendRefusal{Broker: 1}} {
		statement := appendUnknownField(protostruct.AppendStatement(nil, message))
		encoded := replaceStatement(message, statement)
		decoded, err := Decode(encoded)
		require.NoError(t, err)
		require.EqualExportedValues(t, message, decoded)
		require.Equal(t, encoded, AppendEncoding(nil, decoded))
		require.True(t, bytes.HasPrefix(decoded.(interface{ Statement() []byte }).Statement(), statement))
	}
}

func TestHeartbeatSignatureCoversTLSSignature(t *testing.T) {
	with, without := &Heartbeat{TLSSignature: TLSSignature{Signature: []byte{1}}}, &Heartbeat{}
	require.NotEqual(t, without.Statement(), with.Statement())
	require.Equal(t, without.GetTLSStatement(), with.GetTLSStatement())
}

func TestDecodeErrors(t *testing.T) {
	heartbeat := AppendEncoding(nil, &Heartbeat{Live: true})
	emptyRefusals := bytes.Repeat(AppendEncoding(nil, &Refusals{Refusals: []Refusal{{}}})[1:], 1<<20)
	for name, test := range map[string]struct {
		encoded  []byte
		expected error
	}{
		"later type": {[]byte{byte(len(messageTypes))}, ErrUnknownMessage},
		"later statement version": {replaceStatement(new(Heartbeat), []byte{protostruct.StatementVersion + 1}),
			ErrUnknownMessage},
		"no type":      {nil, ErrMalformedMessage},
		"no statement": {heartbeat[:1], ErrMalformedMessage},
		"two statements": {slices.Concat(heartbeat, AppendEncoding(nil, new(Heartbeat))[1:]),
			ErrMalformedMessage},
		"no entry": {AppendEncoding(nil, new(Append)), ErrMalformedMessage},
		"no heartbeat in a view": {AppendEncoding(nil, &LogView{Heartbeats: []AgedHeartbeat{{}}}),
			ErrMalformedMessage},
		"list of empty elements": {append(AppendEncoding(nil, new(Refusals)), emptyRefusals...), ErrMalformedMessage},
	} {
		_, err := Decode(test.encoded)
		require.ErrorIs(t, err, test.expected, name)
	}
}

// FuzzDecode requires that bytes are either refused, or give a message that a receiver can use and relay.
func FuzzDecode(f *testing.F) {
	for _, message := range listSamples() {
		encoded := AppendEncoding(nil, message)
		f.Add(encoded)
		f.Add(encoded[:len(encoded)/2])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		message, err := Decode(encoded)
		if err != nil {
			require.True(t, errors.Is(err, ErrMalformedMessage) || errors.Is(err, ErrUnknownMessage), err)
			return
		}
		relayed := AppendEncoding(nil, message)
		again, err := Decode(relayed)
		require.NoError(t, err)
		require.Equal(t, relayed, AppendEncoding(nil, again))
		EstimateBytes(message)
		if appended, isAppend := message.(*Append); isAppend {
			_ = appended.Entry.DecodeBody()
		}
	})
}

// A link's queue is bounded by the estimates, and a gateway decides how many refusals it is sent.
func TestEstimateCoversRefusals(t *testing.T) {
	message := &Refusals{Refusals: slices.Repeat([]Refusal{{Message: "the producers are overloaded"}}, 1000)}
	if estimate, byteCount := EstimateBytes(message), len(AppendEncoding(nil, message)); estimate < byteCount {
		t.Errorf("the estimate is %d bytes, and the encoding has %d", estimate, byteCount)
	}
}
