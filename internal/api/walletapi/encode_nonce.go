package walletapi

import (
	"encoding/binary"
	"math"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/base/sha256fast"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
)

// Stock clients take the field nonce for the account's. ethers and viem compare that of a pending transaction with
// those in full blocks, and report an equal one of the same sender as its replacement. Indexers store it in 31 bits.
// So where they read it, an envelope with a nonce key has a substitute, and its own nonce in signedNonce.

// firstSubstituteNonce is above the nonces that accounts reach in practice. Substitutes end at math.MaxInt32.
const firstSubstituteNonce = 1 << 30

// selection says how a caller has asked for a transaction.
type selection uint8

const (
	selectedByHash selection = iota
	selectedByBlock
)

// needsSubstituteNonce is false for a lookup by hash that no client can mistake, whose fields then give that hash.
func needsSubstituteNonce(content *envelope.Envelope, record *chainview.PaymentRecord, selected selection) bool {
	mayCollide := !isSealed(record.Status) && content.Nonce <= math.MaxInt32
	return !content.NonceKey.IsZero() && (selected == selectedByBlock || mayCollide)
}

// computeSubstituteNonce returns equal values for two envelopes with one nonce of one key, which exclude each other.
// Expiring nonces exclude nothing, so theirs follow from hash, that of the transaction.
func computeSubstituteNonce(content *envelope.Envelope, hash common.Hash) uint64 {
	if !content.HasExpiringNonce() {
		key := content.NonceKey.Bytes32()
		hash = sha256fast.Sum256(key[:])
	}
	return firstSubstituteNonce + (binary.BigEndian.Uint64(hash[:])+content.Nonce)%firstSubstituteNonce
}
