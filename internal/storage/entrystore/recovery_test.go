package entrystore

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// writeTenRecords fills segments 1 and 2 and half of segment 3, with one entry per record.
func writeTenRecords(t testing.TB) (directory string, sequences []uint64) {
	directory = t.TempDir()
	store, _ := openStore(t, directory, getTestOptions())
	for index := range 10 {
		waitForSpares(t, store)
		entry := newEntry(1, 20)
		require.NoError(t, store.Write([]*chain.Entry{entry}, fmt.Append(nil, index)))
		sequences = append(sequences, entry.Sequence)
	}
	waitForSpares(t, store)
	require.NoError(t, store.Close())
	return directory, sequences
}

func readFiles(t testing.TB, directory string) [][]byte {
	var files [][]byte
	for _, path := range listSegments(t, directory) {
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		files = append(files, contents)
	}
	return files
}

func parseFiles(t testing.TB, files [][]byte) *recovery {
	recovered := new(recovery)
	for index, file := range files {
		require.NoError(t, recovered.parseSegment(file, uint64(index+1)))
	}
	return recovered
}

func TestCorruptionAtEveryOffset(t *testing.T) {
	directory, sequences := writeTenRecords(t)
	files := readFiles(t, directory)
	for fileIndex, file := range files[:4] {
		for offset := range file {
			file[offset] ^= 0x10
			recovered := parseFiles(t, files)
			file[offset] ^= 0x10

			expected, isDamageExpected := sequences, fileIndex >= 2 && offset < segmentHeaderBytes
			pageStart := offset &^ (diskio.PageBytes - 1)
			if header, isRecord := decodeRecordHeader(file[pageStart:]); isRecord && offset-pageStart < recordHeaderBytes+int(header.payloadBytes) {
				expected = slices.Delete(slices.Clone(sequences), int(header.number-1), int(header.number))
				// Corruption of the last record looks the same as a torn write.
				isDamageExpected = int(header.number) < len(sequences)
			}
			if !slices.Equal(expected, getSequences(recovered.contents.Entries)) || isDamageExpected != (recovered.describeDamage() != "") {
				t.Fatalf("segment %d, offset %d: entries %v, expected %v; damage %q", fileIndex+1, offset, getSequences(recovered.contents.Entries), expected, recovered.describeDamage())
			}
		}
	}
}

func TestTruncationAtEveryOffset(t *testing.T) {
	directory, sequences := writeTenRecords(t)
	files := readFiles(t, directory)
	for fileIndex, file := range files[:3] {
		for length := range file {
			truncated := slices.Clone(files)
			truncated[fileIndex] = file[:length]
			recovered := parseFiles(t, truncated)
			if !slices.Equal(sequences, getSequences(recovered.contents.Entries)) && recovered.describeDamage() == "" {
				t.Fatalf("segment %d, length %d: entries are lost and no damage is reported", fileIndex+1, length)
			}
		}
	}
}

func TestMissingSegmentsAreReportedUntilAWrite(t *testing.T) {
	original, _ := writeTenRecords(t)
	for _, testCase := range []struct {
		name                    string
		first, last, entryCount int
	}{
		{"oldest", 1, 1, 6}, {"middle", 2, 2, 6}, {"newest", 3, 3, 8}, {"newest and spares", 3, 99, 8}, {"all but the spares", 1, 3, 0},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			directory := copyDirectory(t, original)
			paths := listSegments(t, directory)
			for _, path := range paths[testCase.first-1 : min(testCase.last, len(paths))] {
				require.NoError(t, os.Remove(path))
			}
			for range 3 {
				store, contents := openStore(t, directory, getTestOptions())
				require.True(t, contents.IsDamaged)
				require.Len(t, contents.Entries, testCase.entryCount)
				store.Trim(100)
				waitForSpares(t, store)
				require.NoError(t, store.Close())
			}
			store, _ := openStore(t, directory, getTestOptions())
			require.NoError(t, store.Write([]*chain.Entry{newEntry(2, 10)}, []byte("recovering")))
			require.NoError(t, store.Close())

			contents := readContents(t, directory)
			require.False(t, contents.IsDamaged)
			require.Len(t, contents.Entries, testCase.entryCount+1)
			require.Equal(t, []byte("recovering"), contents.State)
		})
	}
}

func TestInterruptedWriteKeepsTheDamageFlag(t *testing.T) {
	directory, _ := writeTenRecords(t)
	require.NoError(t, os.Remove(filepath.Join(directory, fmt.Sprintf(segmentNameFormat, 3))))
	recordCount := 0
	store, _ := openStore(t, directory, interceptWrites(func(file segmentFile, _ string, data []byte, offset int64) error {
		if recordCount++; recordCount > 1 {
			return os.ErrInvalid
		}
		return file.WriteDurably(data, offset)
	}))
	require.Error(t, store.Write([]*chain.Entry{newEntry(2, maxRecordEntryBytes), newEntry(2, 10)}, []byte("recovering")))
	require.NoError(t, store.Close())
	require.True(t, readContents(t, directory).IsDamaged)
}

func FuzzParseSegment(f *testing.F) {
	directory, _ := writeTenRecords(f)
	f.Add(readFiles(f, directory)[0][:2*diskio.PageBytes])
	f.Fuzz(func(t *testing.T, data []byte) {
		var recovered recovery
		if recovered.parseSegment(data, 1) != nil {
			return
		}
		for _, entry := range recovered.contents.Entries {
			require.True(t, bytes.Contains(data, entry.Encoded))
		}
		if len(recovered.contents.Entries) > 0 {
			require.NotEmpty(t, recovered.describeDamage(), "a segment with records must have a successor")
		}
	})
}

func FuzzDecodePayload(f *testing.F) {
	f.Add(appendField(appendField(nil, []byte("state")), newEntry(1, 10).Encoded))
	f.Fuzz(func(t *testing.T, payload []byte) {
		state, entries, err := decodePayload(payload)
		if err != nil {
			return
		}
		encoded := appendField(nil, state)
		for _, entry := range entries {
			encoded = appendField(encoded, entry.Encoded)
		}
		require.Equal(t, payload, encoded)
	})
}
