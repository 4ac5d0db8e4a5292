// Package ecrecover recovers the signers of many secp256k1 signatures at once, in vector lanes.
//
// Its results equal those of libsecp256k1. The lanes never refuse a signature: they either produce a key by the
// general formulas, or leave the signature to that library. The library also takes single signatures, and all of them
// if the CPU lacks AVX2 or the build lacks GOEXPERIMENT=simd.
package ecrecover

import (
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/zamora-pay/zanzibar/internal/base/keccak"
	"github.com/zamora-pay/zanzibar/internal/protocol/ecrecover/field"
)

const (
	// BatchCount is the number of signatures that share one pass. A larger call is no faster for each.
	BatchCount = field.MaxLaneCount
	// minLaneCount is the least number of signatures for which a pass is faster than the library.
	minLaneCount = 2
)

// Request is one signature and, after RecoverAddresses, its signer.
type Request struct {
	Digest common.Hash
	// Signature holds r, s and the recovery ID. A high s is accepted.
	Signature [crypto.SignatureLength]byte
	// Address is the signer if Error is nil.
	Address common.Address
	Error   error
}

// publicKey holds x and y, big-endian.
type publicKey [64]byte

var (
	instructionSets = field.ListInstructionSets()
	workspaces      = sync.Pool{New: func() any { return newWorkspace(instructionSets[0]) }}
)

// GetImplementationName names the code that recovers batches in this build on this CPU.
func GetImplementationName() string {
	if len(instructionSets) == 0 {
		return libraryName
	}
	return instructionSets[0].Name
}

// Prepare builds the table that the first batch would otherwise wait for.
func Prepare() {
	if len(instructionSets) > 0 {
		getGeneratorTable()
	}
}

// RecoverAddresses sets the Address and the Error of each request.
func RecoverAddresses(requests []Request) {
	for batch := range slices.Chunk(requests, BatchCount) {
		if len(instructionSets) == 0 || len(batch) < minLaneCount {
			for index := range batch {
				batch[index].RecoverWithLibrary()
			}
			continue
		}
		w := workspaces.Get().(*workspace)
		w.recoverAddresses(batch)
		workspaces.Put(w)
	}
}

// RecoverWithLibrary sets r.Address and r.Error without the lanes, so that an audit shares no arithmetic with them.
func (r *Request) RecoverWithLibrary() {
	encodedKey, err := crypto.Ecrecover(r.Digest[:], r.Signature[:])
	r.Address, r.Error = common.Address{}, err
	if err == nil {
		r.setAddress(keccak.ComputeHash(encodedKey[1:]))
	}
}

func (r *Request) setAddress(keyHash common.Hash) {
	r.Address = common.Address(keyHash[common.HashLength-common.AddressLength:])
}

// recoverAddresses handles 1 to BatchCount requests.
func (w *workspace) recoverAddresses(requests []Request) {
	w.recoverKeys(requests)
	var messages [BatchCount][]byte
	var hashes [BatchCount]common.Hash
	for lane := range requests {
		messages[lane] = w.keys[lane][:]
	}
	keccak.ComputeHashes(messages[:len(requests)], hashes[:])
	for lane := range requests {
		request := &requests[lane]
		if w.needsLibrary[lane] {
			request.RecoverWithLibrary()
		} else {
			request.setAddress(hashes[lane])
			request.Error = nil
		}
	}
}
