package migration

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// A slot file has one slot for each of blocksPerSlotFile blocks: checksum (4), version (2), length (2), and one RLP
// value. A checked file is: checksum (4), version (2), and one RLP value.
const (
	blocksPerSlotFile      = 4096
	slotHeaderBytes        = 8
	checkedFileHeaderBytes = 6
	finalitySlotBytes      = 256
	// A certificate slot has signedPrefixBytes for the promise and for each broker.
	signedPrefixBytes = 192

	certificatesSuffix = ".certificates"
	alternateSuffix    = ".alternate-certificates"
	detachedSuffix     = ".detached"
	finalitySuffix     = ".finality"
)

// EarlierProofs reads the proof files of an earlier archive, and changes nothing. A current archive has none.
type EarlierProofs struct {
	directory            string
	certificateSlotBytes int
}

// InspectEarlierProofs returns the reader for the archive in directory.
func InspectEarlierProofs(directory string, genesis *chain.Genesis) EarlierProofs {
	return EarlierProofs{directory, slotHeaderBytes + signedPrefixBytes*(len(genesis.BrokerKeys)+1)}
}

func getSlotFileRange(number uint64) history.Range {
	first := number - number%blocksPerSlotFile
	return history.Range{First: first, Last: first + blocksPerSlotFile - 1}
}

func (p EarlierProofs) getPath(subdirectory string, blocks history.Range, suffix string) string {
	return filepath.Join(p.directory, subdirectory, fmt.Sprintf("%012d-%012d%s", blocks.First, blocks.Last, suffix))
}

// listRanges returns, in order, the range of each slot file whose blocks may have proofs.
func (p EarlierProofs) listRanges() ([]history.Range, error) {
	ranges := map[history.Range]bool{}
	for suffix, subdirectory := range map[string]string{
		certificatesSuffix: certificatesName, alternateSuffix: certificatesName, detachedSuffix: certificatesName,
		finalitySuffix: finalityName,
	} {
		files, err := listRangeFiles(filepath.Join(p.directory, subdirectory), suffix)
		if err != nil {
			return nil, err
		}
		for _, blocks := range files {
			ranges[getSlotFileRange(blocks.First)] = true
		}
	}
	return slices.SortedFunc(
		maps.Keys(ranges),
		func(a, b history.Range) int { return cmp.Compare(a.First, b.First) },
	), nil
}

// Read returns the intact proofs of each of blocks, which share a slot file. It has one element for each, also with an
// error.
func (p EarlierProofs) Read(blocks history.Range) (proofs []history.BlockProofs, failures error) {
	for number := blocks.First; number <= blocks.Last; number++ {
		held := history.NewBlockProofs(number)
		path := p.getPath(certificatesName, history.Range{First: number, Last: number}, detachedSuffix)
		detached, err := readCheckedFile[[]*chain.DetachedCertificate](path)
		held.Certificates.Detached = detached
		proofs = append(proofs, held)
		failures = errors.Join(failures, err)
	}
	fileRange := getSlotFileRange(blocks.First)
	for _, suffix := range []string{certificatesSuffix, alternateSuffix} {
		err := visitSlots(p.getPath(certificatesName, fileRange, suffix), p.certificateSlotBytes, blocks,
			func(number uint64, certificate *chain.Certificate) {
				if certificate.Prefix.Position.Block == number {
					held := &proofs[number-blocks.First].Certificates
					*held = held.Merge(chain.BlockCertificates{Block: number, Attached: certificate})
				}
			})
		failures = errors.Join(failures, err)
	}
	err := visitSlots(p.getPath(finalityName, fileRange, finalitySuffix), finalitySlotBytes, blocks,
		func(number uint64, certificate *chain.FinalityCertificate) {
			if certificate.Block.Number == number && certificate.IsComplete() {
				proofs[number-blocks.First].Finality = *certificate
			}
		})
	return proofs, errors.Join(failures, err)
}

func hasValidChecksum(data []byte) bool {
	return binary.BigEndian.Uint32(data) == diskio.ComputeChecksum(data[4:])
}

// visitSlots passes on the value of each intact slot of blocks. An absent file has none.
func visitSlots[Value any](path string, slotBytes int, blocks history.Range, visit func(uint64, *Value)) error {
	file, err := os.Open(path)
	if err != nil {
		return ignoreNotExist(err)
	}
	defer file.Close()
	slot := make([]byte, slotBytes)
	for number := blocks.First; number <= blocks.Last; number++ {
		_, err := file.ReadAt(slot, int64(number%blocksPerSlotFile)*int64(slotBytes))
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
		end := slotHeaderBytes + int(binary.BigEndian.Uint16(slot[6:]))
		value := new(Value)
		if hasValidChecksum(slot) && end <= slotBytes && rlp.DecodeBytes(slot[slotHeaderBytes:end], value) == nil {
			visit(number, value)
		}
	}
	return nil
}

// readCheckedFile returns the zero value if the file at path is absent or corrupt.
func readCheckedFile[Value any](path string) (zero Value, _ error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return zero, ignoreNotExist(err)
	}
	var value Value
	if len(contents) < checkedFileHeaderBytes || !hasValidChecksum(contents) ||
		rlp.DecodeBytes(contents[checkedFileHeaderBytes:], &value) != nil {
		return zero, nil //nolint:nilerr // The peers have a copy.
	}
	return value, nil
}
