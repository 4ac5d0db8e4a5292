package archive

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/chain"
)

// PathPrefix starts the path of every request of version 1. A request is a POST to PathPrefix and a
// method, with the RLP of a query as its body. The answer is RLP, except for a snapshot. Status 204
// means that the object does not exist, 410 that it is pruned, and 503 that this producer cannot answer now.
const PathPrefix = "/archive/v1/"

// The methods, with the type of their answer.
const (
	statusMethod       = "status"       // status
	snapshotMethod     = "snapshot"     // a ledger snapshot
	blockMethod        = "block"        // chain.Block
	sealMethod         = "seal"         // chain.Entry
	blockNumberMethod  = "block-number" // blockNumber
	paymentMethod      = "payment"      // PaymentLocation
	certificatesMethod = "certificates" // chain.BlockCertificates
	finalityMethod     = "finality"     // []chain.FinalityCertificate, of the blocks From.Block to Height
	voidsMethod        = "voids"        // []chain.VoidMark
	voidSetMethod      = "void-set"     // history.VoidSet
	paymentsMethod     = "payments"     // paymentPage
	// uploadMethod has no query. Its body is the RLP of the greatest block, and then that of a list of
	// chain.BlockCertificates. The answer lists the blocks whose certificates need not be sent again.
	uploadMethod = "upload-certificates"
)

const (
	maxQueryBytes = 256
	// maxAnswerBytes bounds an answer other than a snapshot. A block has entry headers beside its payments.
	maxAnswerBytes = 2 * chain.MaxBlockByteLimit
)

// query holds the arguments of every method.
type query struct {
	// Height is the number of the block asked for, or the height up to which the answer must be complete.
	Height  uint64
	Hash    common.Hash
	Address common.Address
	From    chain.Slot
	Limit   uint32
}

type status struct {
	// Floor and Height are the oldest retained block and the newest stored one.
	Floor  uint64
	Height uint64
	// BlockCost is the average of getReplayCost over recent blocks.
	BlockCost uint64
}

type blockNumber struct{ Number uint64 }

// heightHeader is the response header with the height of the producer's archive, in decimal.
const heightHeader = "Archive-Height"
