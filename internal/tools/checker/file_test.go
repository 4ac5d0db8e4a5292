package checker_test

import (
	"bytes"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	. "github.com/zamora-pay/zanzibar/internal/tools/checker"
)

func encodeHistory(t testing.TB, history *History) []byte {
	var encoded bytes.Buffer
	require.NoError(t, Encode(&encoded, history))
	return encoded.Bytes()
}

func TestFileRoundTrip(t *testing.T) {
	history := buildHistory(t)
	movePayment(history, 7)
	history.Payments = slices.Repeat(history.Payments, 2000)
	path := filepath.Join(t.TempDir(), "run.history")
	require.NoError(t, WriteFile(path, history))
	decoded, err := ReadFile(path)
	require.NoError(t, err)
	require.True(t, history.Origin.Equal(decoded.Origin))
	decoded.Origin = history.Origin
	require.True(t, slices.Equal(history.Payments, decoded.Payments))
	assert.Zero(t, Check(decoded).Verdicts[1].ViolationCount, "the proof must still verify")
	history.Payments, decoded.Payments, history.Proofs[0].Preconfirmation.Paths[0].Siblings = nil, nil, nil
	require.Equal(t, history, decoded)
}

func TestDamagedFileIsRefused(t *testing.T) {
	encoded := encodeHistory(t, buildHistory(t))
	for length := 0; length < len(encoded); length += 7 {
		_, err := Decode(bytes.NewReader(encoded[:length]))
		require.Error(t, err, "truncated to %d bytes", length)
	}
	corrupted := slices.Clone(encoded)
	corrupted[len(corrupted)/2]++
	_, err := Decode(bytes.NewReader(corrupted))
	require.ErrorContains(t, err, "corrupt")
	_, err = Decode(bytes.NewReader(bytes.Replace(encoded, []byte("0004"), []byte("0005"), 1)))
	require.ErrorContains(t, err, "format version is 5, expected 1 to 4")

	history := buildHistory(t)
	history.Payments[3].AnsweringNode = 200
	_, err = Decode(bytes.NewReader(encodeHistory(t, history)))
	require.ErrorContains(t, err, "payment 3")
}

// splitHistory returns the histories of two processes that together saw what buildHistory holds.
func splitHistory(t *testing.T) (first, second *History) {
	first, second = buildHistory(t), buildHistory(t)
	first.Payments, first.Proofs, first.Reads, first.Merchants[0].Events = first.Payments[10:], nil, nil, nil
	second.Payments, second.Blocks = second.Payments[:10], second.Blocks[:20]
	return first, second
}

func countViolations(history *History) (count int) {
	for _, verdict := range Check(history).Verdicts {
		count += verdict.ViolationCount
	}
	return count
}

func TestMergeKeepsReferencesAndFindsDisagreement(t *testing.T) {
	first, other := splitHistory(t)
	require.NoError(t, first.Merge(other))
	assert.Len(t, first.Payments, blockCount)
	assert.Len(t, first.Blocks, blockCount+1)
	assert.Zero(t, countViolations(first))

	first, other = splitHistory(t)
	other.Blocks[19].Hash = common.Hash{9}
	require.NoError(t, first.Merge(other))
	assert.NotZero(t, countViolations(first))

	first, other = splitHistory(t)
	other.Origin = other.Origin.Add(time.Second)
	assert.ErrorContains(t, first.Merge(other), "--start-at")
	assert.ErrorContains(t, buildHistory(t).Merge(buildHistory(t)), "twice")
}

func FuzzDecode(f *testing.F) {
	f.Add(encodeHistory(f, buildHistory(f)))
	f.Add(encodeHistory(f, new(History)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if history, err := Decode(bytes.NewReader(encoded)); err == nil {
			require.NotEmpty(t, Check(history).Verdicts)
		}
	})
}
