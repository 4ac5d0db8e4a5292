// Package record defines what the audit writes to disk. All times are Unix nanoseconds of a rig machine.
package record

import (
	"encoding/binary"
	"encoding/json"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

var processStart = time.Now()

// Now returns the wall time of the process start plus the monotonic time since, so a clock step does not affect it.
func Now() int64 { return processStart.UnixNano() + int64(time.Since(processStart)) }

// Roles of nodes.
const (
	Producer = "producer"
	Broker   = "broker"
	Gateway  = "gateway"
	Verifier = "verifier"
	// Storage is the role and the name of the object storage, which takes the faults kill and pause.
	Storage = "storage"
)

// Node is an element of "nodes" in devnet.json.
type Node struct {
	Name       string `json:"name"`
	Role       string `json:"role"`
	WSURL      string `json:"wsUrl,omitempty"`
	MetricsURL string `json:"metricsUrl,omitempty"`
}

// Cluster has the shape of devnet.json. Other records name a node by its index in Nodes.
type Cluster struct {
	Nodes []Node `json:"nodes"`
	// Token is sent to each node of a private chain. That of a plan is an operator token.
	Token string `json:"token,omitempty"`
}

// GetSocketURL returns the WebSocket URL of path on a node, with the token.
func (c Cluster) GetSocketURL(node int, path string) string {
	if c.Token == "" {
		return c.Nodes[node].WSURL + path
	}
	return c.Nodes[node].WSURL + path + "?token=" + c.Token
}

// ListIndexes returns the indexes of the nodes that have one of the roles.
func (c Cluster) ListIndexes(roles ...string) []int {
	var indexes []int
	for _, role := range roles {
		for index, node := range c.Nodes {
			if node.Role == role {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

// ListNames returns the names of the nodes that have the role.
func (c Cluster) ListNames(role string) []string {
	var names []string
	for _, index := range c.ListIndexes(role) {
		names = append(names, c.Nodes[index].Name)
	}
	return names
}

// Genesis has the fields of genesis.json that the audit uses.
type Genesis struct {
	ChainID                   int64           `json:"chainId"`
	BlockIntervalMilliseconds int64           `json:"blockIntervalMilliseconds"`
	BaseFee                   uint64          `json:"baseFee"`
	Authority                 common.Address  `json:"authority"`
	ProducerKeys              []hexutil.Bytes `json:"producerKeys"`
	BrokerKeys                []hexutil.Bytes `json:"brokerKeys"`
}

// Plan is the input that all shards of a run share.
type Plan struct {
	Cluster     Cluster
	Genesis     Genesis
	Seed        uint64
	StartAt     int64
	Duration    time.Duration
	Rate        float64 // Payments per second of all shards together.
	WalletCount int
	ShardCount  int
	// IntentRate is the number of intents per second, which shard 0 sends beside Rate.
	IntentRate float64
	// IntentWallets are the funded wallets of the intents. They follow the WalletCount wallets of the plain load.
	IntentWallets []common.Address
	// Access is nil on a public chain.
	Access *Access
	// HistoryURL is empty without an object storage. Only with one may the producers have a retention.
	HistoryURL      string
	RetentionBlocks uint32
}

// Summary is written when a shard ends. A shard without one is incomplete.
type Summary struct {
	Shard        int
	SkippedCount int64 // Scheduled payments for which no wallet or connection was available.
	EndedAt      int64
}

// PaymentID is also the value of the payment. Its upper 32 bits name a load worker, and the lower count its payments.
type PaymentID uint64

// Position is a block number and an index in that block. Block 0 means no position.
type Position struct{ Block, Index uint32 }

// GetHashPrefix returns the first 8 bytes of hash.
func GetHashPrefix(hash common.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

// Outcome classifies the answer to a send.
type Outcome uint8

// Outcomes of a send.
const (
	OutcomeUnknown Outcome = iota // Error -32002, a timeout or a lost connection.
	OutcomeRefused                // Error -32005.
	OutcomeNonceTooLow
	OutcomeNonceTooHigh
	OutcomeUnfunded
	OutcomeDeclined     // Error -32000 or 6 for an intent.
	OutcomeOtherHash    // An answer about the same intent under another hash.
	OutcomeUndocumented // An answer that the API does not define for a well-formed payment.
	OutcomeAccepted     // The hash, or error 4.
	OutcomePreconfirmed
	OutcomeFinal
	OutcomeProvisional // A receipt of a solo block, which may be on one disk.
)

// IsAccepted reports whether promise 4 applies after this outcome.
func (o Outcome) IsAccepted() bool { return o >= OutcomeAccepted && o != OutcomeProvisional }

// IsSequenced reports whether a chain holds the payment after this outcome.
func (o Outcome) IsSequenced() bool { return o >= OutcomeAccepted }

// UsesProvisionalPath reports whether a wallet sends to /provisional. Half of them do, so that solo blocks hold payments.
func UsesProvisionalPath(sender uint32) bool { return sender%2 == 1 }

// Call is one send and its answer.
type Call struct {
	ID                              PaymentID
	Hash                            common.Hash
	Sender, Receiver, Nonce         uint32 // A plain sender from Plan.WalletCount on has no funds.
	ScheduledAt, SentAt, AnsweredAt int64
	Position                        Position
	BlockHashPrefix                 uint64
	Node                            uint16
	Outcome                         Outcome
	IsSync                          bool // The method was eth_sendRawTransactionSync.
}

// ChainPayment is one payment of the final chain.
type ChainPayment struct {
	ID         PaymentID
	HashPrefix uint64
	Position   Position
	Gas        uint32
}

// Block is a final block: its header as JSON, and what a sequence stream delivered for it.
type Block struct {
	Number       uint32
	Header       json.RawMessage
	StreamHash   common.Hash
	PaymentsRoot common.Hash
	PaymentCount uint32
	// ProducerHashes has each producer's answer for this height, or a zero hash if it gave none.
	ProducerHashes []common.Hash
	// With intents, Hashes has those of all payments, and HoldExpiries the transactions with HoldExpiryID by index.
	Hashes       []common.Hash            `json:",omitempty"`
	HoldExpiries map[uint32]hexutil.Bytes `json:",omitempty"`
}

// Mark is a void mark.
type Mark struct {
	Position Position
	IsFinal  bool
}

// Account is the state of a wallet on one node after the run.
type Account struct {
	Node    int
	Wallet  uint32
	Nonce   uint64
	Balance *hexutil.Big
}

// Signature is a producer's signature in a finality proof or a configuration change.
type Signature struct {
	Producer  hexutil.Uint64
	Signature hexutil.Bytes
}

// Change is a configuration change, as in docs/changes.md.
type Change struct {
	Version, Height, Index hexutil.Uint64
	PreviousHash           common.Hash
	Setting                string
	Value                  hexutil.Bytes
	Approvals              []Signature
}

// Chain is written when the collection of the final chain ends.
type Chain struct {
	Height   uint32
	Marks    []Mark
	Changes  []Change
	Accounts []Account
}

// Status is an answer to zanzibar_getStatus. It is recorded when it changes, and ten times a second.
type Status struct {
	Node                      int
	SentAt, AnsweredAt        int64
	SealedHeight, FinalHeight uint32
	IsPreconfirming           bool
	Leader                    string
}

// Head is a newHeads notification at /provisional.
type Head struct {
	Node   int
	At     int64
	Number uint32
	Hash   common.Hash
}

// VoidPoll is an answer to zanzibar_getVoids.
type VoidPoll struct {
	Node               int
	SentAt, AnsweredAt int64
	FromBlock, ToBlock uint32
	Marks              []Mark `json:",omitempty"`
	Error              string `json:",omitempty"`
}

// ProvisionalBlock is a block that a producer showed at /provisional while it was not final.
type ProvisionalBlock struct {
	Node         int
	At           int64
	Number       uint32
	HashPrefixes []uint64
}

// Methods that a Probe calls.
const (
	MethodStatus          = "zanzibar_getTransactionStatus"
	MethodReceipt         = "eth_getTransactionReceipt"
	MethodNonce           = "eth_getTransactionCount"
	MethodPreconfirmation = "zanzibar_getPreconfirmation"
	MethodPaymentProof    = "zanzibar_getPaymentProof"
)

// Probe is a read about one payment. Result is absent if the call failed.
type Probe struct {
	ID                 PaymentID
	Hash               common.Hash
	Node               int
	Method             string
	SentAt, AnsweredAt int64
	Result             json.RawMessage `json:",omitempty"`
	ErrorCode          int64           `json:",omitempty"`
	Error              string          `json:",omitempty"`
	// IsSettled means that the call was the last of a series after all faults had ended, so it must succeed.
	IsSettled bool `json:",omitempty"`
}

// ReaderEvent is an event of a subscription. Beside the API's types there are "start", which has the first block and
// the followed wallets, "silence", which has the time of the previous heartbeat in Since, "error" and "end".
type ReaderEvent struct {
	Reader       string
	Node         int
	At           int64
	Type         string
	Position     Position
	Count        uint32      `json:",omitempty"`
	Confirmation string      `json:",omitempty"` // Also the status of a payment event, or the text of an error.
	BlockHash    common.Hash `json:",omitzero"`
	PaymentsRoot common.Hash `json:",omitzero"`
	// IDs has the payment of a payment event, or the payments that a void discarded, from Position on.
	IDs     []PaymentID `json:",omitempty"`
	Wallets []uint32    `json:",omitempty"`
	Since   int64       `json:",omitempty"`
}

// HistoryHealth is what a producer's metrics say about its stored blocks.
type HistoryHealth struct {
	Node                                                 int
	At                                                   int64
	ScrubAgeSeconds, CorruptFileCount, MissingBlockCount float64
}

// Upload is a listing of the object storage, which had every block up to Height.
type Upload struct {
	SentAt int64
	Height uint32
}

// Stall is an interval in which a rig process was not scheduled, so that its timestamps are late.
type Stall struct{ From, To int64 }
