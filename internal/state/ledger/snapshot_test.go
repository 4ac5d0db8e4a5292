package ledger

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func encodeSnapshot(t testing.TB, ledger *Ledger, at Version) []byte {
	var file bytes.Buffer
	require.NoError(t, ledger.WriteSnapshot(&file, ledger.genesis.BuildSeal(), at))
	return file.Bytes()
}

func TestSnapshotIsUnaffectedByWritesBetweenFrames(t *testing.T) {
	const accountCount, noticeCount = 10_000, 5000
	ledger := newFundedLedger(t, accountCount)
	for index := range uint64(noticeCount) {
		ledger.ApplyNotice(chain.Notice{Hash: common.BytesToHash(makeAddress(index + 1).Bytes()), Rejection: "nonce too low"})
	}
	version := ledger.Checkpoint()
	expected := encodeSnapshot(t, ledger, version)

	var file bytes.Buffer
	var nonce uint64
	writer := writerFunc(func(frame []byte) (int, error) {
		require.False(t, ledger.isBeingRead(), "a read is in progress during a write")
		for range 1000 {
			mustApply(t, ledger, makePayment(accountCount-1, nonce*7%(2*accountCount), nonce, 1))
			nonce++
			ledger.ApplyNotice(chain.Notice{Voided: chain.Slot{Block: nonce % 50}})
			ledger.Release(min(ledger.Checkpoint(), version))
		}
		return file.Write(frame)
	})
	require.NoError(t, ledger.Share().WriteSnapshot(writer, ledger.PrepareSnapshot(ledger.genesis.BuildSeal(), version)))
	require.Equal(t, expected, file.Bytes())

	file.WriteString("next")
	loaded, seal, err := ReadSnapshot(iotest.HalfReader(&file), ledger.genesis)
	require.NoError(t, err)
	require.Equal(t, "next", file.String())
	require.Equal(t, ledger.genesis.BuildSeal().Hash, seal.Hash)
	require.Equal(t, expected, encodeSnapshot(t, loaded, 0))
}

func TestSnapshotFailsIfVersionIsReleased(t *testing.T) {
	ledger, writeCount := newFundedLedger(t, 10_000), 0
	mustApply(t, ledger, makePayment(0, 1, 0, 1))
	writer := writerFunc(func(frame []byte) (int, error) {
		writeCount++
		if writeCount == 3 {
			ledger.Release(ledger.Checkpoint())
		}
		return len(frame), nil
	})
	snapshot := ledger.PrepareSnapshot(ledger.genesis.BuildSeal(), 0)
	require.ErrorIs(t, ledger.Share().WriteSnapshot(writer, snapshot), ErrVersionUnavailable)
}

func TestSnapshotReportsIOErrors(t *testing.T) {
	ledger, errDisk := newFundedLedger(t, 1), errors.New("disk failure")
	writer := writerFunc(func([]byte) (int, error) { return 0, errDisk })
	require.ErrorIs(t, ledger.WriteSnapshot(writer, ledger.genesis.BuildSeal(), 0), errDisk)
	_, _, err := ReadSnapshot(iotest.ErrReader(errDisk), ledger.genesis)
	require.ErrorIs(t, err, errDisk)
	require.NotErrorIs(t, err, ErrCorruptSnapshot)
}

func TestReadSnapshotDetectsEveryTruncationAndByteError(t *testing.T) {
	ledger := newFundedLedger(t, 3)
	ledger.ApplyNotice(chain.Notice{Rejection: "nonce too low"})
	file := encodeSnapshot(t, ledger, ledger.Checkpoint())
	for offset := range file {
		_, _, err := ReadSnapshot(bytes.NewReader(file[:offset]), ledger.genesis)
		require.ErrorIs(t, err, ErrCorruptSnapshot, "truncated to %d bytes", offset)
		corrupted := slices.Clone(file)
		corrupted[offset] ^= 1 << (offset % 8)
		_, _, err = ReadSnapshot(bytes.NewReader(corrupted), ledger.genesis)
		require.Error(t, err, "bit flipped at offset %d", offset)
	}
}

func TestReadSnapshotRefusesOtherChainAndFormat(t *testing.T) {
	ledger := newFundedLedger(t, 1)
	file := encodeSnapshot(t, ledger, 0)
	_, _, err := ReadSnapshot(bytes.NewReader(file), chain.NewDefaultGenesis())
	require.ErrorIs(t, err, ErrIncompatibleSnapshot)
	file[len(snapshotMagic)] = SnapshotFormatVersion + 1
	_, _, err = ReadSnapshot(bytes.NewReader(file), ledger.genesis)
	require.ErrorContains(t, err, "incompatible snapshot: format version 4, expected 1 to 3")
}

// FuzzReadSnapshot frames its inputs with valid checksums, so that they reach the parsers.
func FuzzReadSnapshot(f *testing.F) {
	genesis := chain.NewDefaultGenesis()
	header := snapshotHeader{GenesisHash: genesis.ComputeHash(), Seal: genesis.BuildSeal()}
	account, notice := AppendAccount(nil, &common.Address{1}, &Account{Nonce: 1}), chain.MustEncodeRLP(chain.Notice{})
	f.Add(uint64(1), uint64(1), account, notice)
	f.Add(uint64(2), uint64(1), slices.Concat(account, account), notice)
	f.Add(uint64(1), uint64(1), account, slices.Concat(notice, notice))
	f.Fuzz(func(t *testing.T, accountCount, noticeCount uint64, accounts, notices []byte) {
		header.AccountCount, header.NoticeCount = accountCount, noticeCount
		file := bytes.NewBufferString(snapshotMagic + "\x01\x00\x00\x00")
		frames := frameWriter{writer: file}
		for _, payload := range [][]byte{chain.MustEncodeRLP(&header), accounts, notices} {
			require.NoError(t, frames.writeFrame(func(buffer []byte) []byte { return append(buffer, payload...) }))
		}
		ledger, seal, err := ReadSnapshot(file, genesis)
		if err != nil {
			require.ErrorIs(t, err, ErrCorruptSnapshot)
			return
		}
		require.EqualValues(t, accountCount, ledger.AccountCount())
		for index := range ledger.AccountCount() {
			address, expected := ledger.GetAccountByIndex(index)
			actual, _ := ledger.GetAccount(address, 0)
			require.Equal(t, expected, actual)
		}
		require.NoError(t, ledger.WriteSnapshot(io.Discard, seal, 0))
	})
}
