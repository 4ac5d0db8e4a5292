package ledger

import (
	"fmt"
	"io"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// VerifySnapshot checks the checksums, the chain and the length of a snapshot, in the memory of one frame.
func VerifySnapshot(reader io.Reader, genesis *chain.Genesis) error {
	frames := &frameReader{reader: reader}
	header, err := readSnapshotHeader(frames, genesis)
	if err != nil {
		return err
	}
	for accountCount, noticeCount := uint64(0), uint64(0); accountCount < header.AccountCount || noticeCount < header.NoticeCount; {
		payload, err := frames.readFrame()
		if err != nil {
			return err
		}
		if accountCount < header.AccountCount {
			accountCount += uint64(len(payload) / EncodedAccountBytes)
			continue
		}
		count, err := rlp.CountValues(payload)
		if err != nil {
			return fmt.Errorf("%w: notice %d: %w", ErrCorruptSnapshot, noticeCount, err)
		}
		noticeCount += uint64(count)
	}
	return readRecordFrames(frames, header, func(*accountRecord) error { return nil })
}
