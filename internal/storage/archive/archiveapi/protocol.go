package archiveapi

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/history"
)

// Endpoint is the archive handler of one producer.
type Endpoint struct {
	Node   wire.NodeID
	Client *http.Client
	// BaseURL is followed by PathPrefix, as in "https://producer-0".
	BaseURL string
}

// GetLastBlock returns the last block that has a slot before end.
func GetLastBlock(end chain.Slot) uint64 {
	if end.Index == 0 && end.Block > 0 {
		return end.Block - 1
	}
	return end.Block
}

// PathPrefix starts the path of every request of version 5. A request is a POST to PathPrefix and a
// method, with the RLP of a query as its body. The answer is RLP, except for a snapshot. Status 204
// means that the object does not exist, 410 that it is pruned, and 503 that this producer cannot answer now.
const PathPrefix = "/archive/v5/"

// The methods, with the type of their answer.
const (
	StatusMethod            = "status"             // status
	SnapshotMethod          = "snapshot"           // a ledger snapshot
	BlockMethod             = "block"              // chain.Block
	SealMethod              = "seal"               // chain.Entry
	BlockNumberMethod       = "block-number"       // BlockNumber
	PaymentMethod           = "payment"            // PaymentLocation
	CertificatesMethod      = "certificates"       // chain.BlockCertificates
	FinalityMethod          = "finality"           // []chain.FinalityCertificate, of the blocks From.Block to Height
	VoidsMethod             = "voids"              // []chain.VoidMark
	VoidSetMethod           = "void-set"           // history.VoidSet
	PaymentsMethod          = "payments"           // PaymentPage
	InventoryMethod         = "inventory"          // inventory
	CertificateCountsMethod = "certificate-counts" // []CertificateCount, for the blocks From.Block to Height
	// RangeMethod answers with the blocks from From.Block to Height, or to the first one that the producer lacks. Each is
	// its length in 4 big-endian bytes and its RLP. The answer has at least one block.
	RangeMethod = "blocks"
	// SegmentMethod answers with the output of EncodeSegmentHeader, and a segment of the blocks from From.Block to at
	// most Height.
	SegmentMethod = "segment"
	// PaymentAtMethod answers with the PaymentLocation of the slot From, which must exist.
	PaymentAtMethod = "payment-at"
	// PaymentPathsMethod answers with the chain.PaymentPaths of the slot From for LeafCounts. A producer of df36867a
	// answers with status 404.
	PaymentPathsMethod = "payment-paths"
	// PageStartMethod answers with a chain.Slot. The From of its query is the end of the page.
	PageStartMethod = "page-start"
	// IndexMethod is answered with the output of history.Index.Export for the blocks From.Block to Height.
	IndexMethod = "index"
	// UnresolvedMethod asks whether the producer has a payment on disk in a batch that is not final. The answer is an UnresolvedAnswer.
	UnresolvedMethod = "unresolved"
	// CompareMethod answers with the Comparison for the block at Height with Hash.
	CompareMethod = "compare"
	// UploadMethod has no query. Its body is the RLP of the greatest block, and then that of a list of
	// chain.BlockCertificates. The answer lists the blocks whose certificates need not be sent again.
	UploadMethod = "upload-certificates"
)

// The bounds of one request and its answer.
const (
	MaxQueryBytes = 256
	// A page of payments ends at MaxPagePayments, or with the block in which it passes MaxPageBytes.
	MaxPagePayments = 128
	MaxPageBytes    = 1 << 20
	// MaxPageStartSlots bounds the index items that one search visits.
	MaxPageStartSlots = 4096
	// MaxFinalityBlocks bounds the blocks of one FinalityMethod request.
	MaxFinalityBlocks = 128
	// A request ends at MaxUploadBlocks, or with the block at which it passes MaxUploadHashBytes.
	MaxUploadBlocks    = 256
	MaxUploadHashBytes = 1 << 20
	// MaxAnswerBytes bounds an answer other than a snapshot. A block has entry headers beside its payments.
	MaxAnswerBytes = 2 * chain.MaxBlockByteLimit
)

// Query holds the arguments of every method.
type Query struct {
	// Height is the number of the block asked for, or the height up to which the answer must be complete.
	Height  uint64
	Hash    common.Hash
	Address common.Address
	From    chain.Slot
	Limit   uint32
	// IncludesFinality makes each block of BlockMethod and RangeMethod be followed by its chain.FinalityCertificate, which may be incomplete.
	// In a range, that too is its length in 4 big-endian bytes and its RLP.
	IncludesFinality bool
	// LeafCounts applies to PaymentPathsMethod. The other methods' queries omit it.
	LeafCounts []uint32 `rlp:"optional"`
	// IntentScope applies to PaymentMethod. A request has it in a header: see SetIntentScope.
	IntentScope chainview.IntentScope `rlp:"-"`
}

type Status struct {
	// Floor and Height are the oldest retained block and the newest stored one.
	Floor  uint64
	Height uint64
	// BlockCost is the average of getReplayCost over recent blocks.
	BlockCost uint64
	// IsComplete is false while the producer may lack proofs that its peers have, as on a replaced disk.
	IsComplete bool
}

type BlockNumber struct{ Number uint64 }

// BlockID identifies a block, and thereby the chain before it.
type BlockID struct {
	Number uint64
	Hash   common.Hash
	// Generation is that of the seal's epoch. A request carries none.
	Generation uint64
}

// IdentifyBlock returns the BlockID of the block that seal ends.
func IdentifyBlock(seal *chain.Entry) BlockID {
	return BlockID{seal.Block, seal.Seal().BlockHash, chain.GetGeneration(seal.Epoch)}
}

// Verdict says whether a block is on a producer's final chain.
type Verdict uint8

// The verdicts. VerdictUnknown means that the producer has neither its own block of that number nor its index.
const (
	VerdictUnknown Verdict = iota
	VerdictSame
	VerdictDifferent
)

// Comparison lets a starting producer tell whether a peer is on its chain.
type Comparison struct {
	Verdict Verdict
	// NewestFinal may still wait for the disk. No block up to ArchivedHeight does.
	NewestFinal    BlockID
	ArchivedHeight uint64
	// IsRunning is false while the producer waits for its own restored chain to be confirmed.
	IsRunning bool
	// TipGeneration is the newest generation that has built on NewestFinal. That block may be of an earlier one.
	TipGeneration uint64
}

// HeightHeader is the response header with the height of the producer's archive, in decimal.
const HeightHeader = "Archive-Height"

// GenerationHeader is the response header with the generation of a running producer's newest final block, in decimal.
const GenerationHeader = "Archive-Generation"

// prunedErrors are the errors of status 410, the most specific first.
var prunedErrors = []error{chainview.ErrPaymentPruned, chainview.ErrPaymentMaybePruned, chainview.ErrPruned}

// ParsePrunedError returns the error that a producer sent as message.
func ParsePrunedError(message string) error {
	if match, isMatch := chainview.ParsePrunedMatch(message); isMatch {
		return match
	}
	for _, sentinel := range prunedErrors {
		if details, isMatch := strings.CutPrefix(message, sentinel.Error()); isMatch {
			return fmt.Errorf("%w%s", sentinel, details)
		}
	}
	return fmt.Errorf("%w: %s", chainview.ErrPruned, message)
}

// Inventory lists the blocks that a producer holds and does not know to be corrupt.
type Inventory struct {
	RetentionFloor uint64
	Blocks         history.Coverage
	// RetentionBlocks is the producer's setting, or 0 if it keeps all blocks.
	RetentionBlocks uint64
}

// CertificateCount summarizes the certificates of one block.
type CertificateCount struct{ AttachedPaymentCount, DetachedCount uint32 }
