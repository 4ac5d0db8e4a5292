package record

import (
	"encoding/json"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
)

const (
	// FirstIntentID starts the IDs of the payments that have an Intent. The two hashes of one intent differ in bit 0.
	FirstIntentID PaymentID = 1 << 48
	// HoldExpiryID stands for every transaction with which a leader ends a hold.
	HoldExpiryID PaymentID = 1 << 49
	// ExpiringNonceKey stands for the nonce key 2^256-1.
	ExpiringNonceKey = math.MaxUint64
)

// IsIntent reports whether the record has an Intent for the payment.
func (id PaymentID) IsIntent() bool { return id >= FirstIntentID && id < HoldExpiryID }

// GetSibling returns the ID of the same intent under its other hash, which may never have been signed.
func (id PaymentID) GetSibling() PaymentID { return id ^ 1 }

// Reserved addresses, from docs/payment-types.md.
var (
	AuthorityAddress = common.HexToAddress("0x5a5a000000000000000000000000000000000001")
	HoldsAddress     = common.HexToAddress("0x5a5a000000000000000000000000000000000002")
	NoncesAddress    = common.HexToAddress("0x4e4F4E4345000000000000000000000000000000")
)

// GetAssetAddress returns the address of the asset with that number. Number 0 is the native asset.
func GetAssetAddress(number byte) common.Address {
	if number == 0 {
		return common.Address{}
	}
	return common.Address{0: 0x20, 1: 0xc0, 19: number}
}

// Function names a call or a read, as the ABIs do. Transfer and BalanceOf also apply to the native asset.
type Function string

// Functions of an Operation.
const (
	Transfer        Function = "transfer"
	TransferFrom    Function = "transferFrom"
	Approve         Function = "approve"
	Mint            Function = "mint"
	Burn            Function = "burn"
	CreateAsset     Function = "createAsset"
	Freeze          Function = "freeze"
	Unfreeze        Function = "unfreeze"
	MoveFrozenFunds Function = "moveFrozenFunds"
	Authorize       Function = "authorize"
	Capture         Function = "capture"
	Release         Function = "release"

	BalanceOf   Function = "balanceOf"
	TotalSupply Function = "totalSupply"
	Allowance   Function = "allowance"
	IsFrozen    Function = "isFrozen"
	GetNonce    Function = "getNonce"
	GetHold     Function = "getHold"
)

// Operation is one call of an envelope, or one read of the ledger.
type Operation struct {
	Function Function
	Asset    byte `json:",omitempty"`
	// From is the owner, the payer of a hold, or the account of a freeze or a read.
	From common.Address `json:",omitzero"`
	// To is the receiver, the spender, the payee or the issuer.
	To     common.Address `json:",omitzero"`
	Amount uint64         `json:",omitempty"`
	// Key is the ID of a hold, or the nonce key of GetNonce.
	Key       uint64        `json:",omitempty"`
	ExpiresAt uint64        `json:",omitempty"`
	Memo      hexutil.Bytes `json:",omitempty"`
}

// Intent is what a wallet signed, under one hash.
type Intent struct {
	ID               PaymentID
	Hash, SaltSeed   common.Hash
	Sender, FeePayer common.Address
	// IsPlain means a transaction of type 0 to 2 with one native transfer, and not an envelope.
	IsPlain                 bool `json:",omitempty"`
	NonceKey, Nonce         uint64
	ValidAfter, ValidBefore uint64
	Gas                     uint64
	Operations              []Operation
}

// ListParties returns the addresses that the intent names.
func (i *Intent) ListParties() []common.Address {
	parties := []common.Address{i.Sender, i.FeePayer}
	for _, operation := range i.Operations {
		parties = append(parties, operation.From, operation.To)
	}
	return slices.DeleteFunc(parties, func(party common.Address) bool { return party == common.Address{} })
}

// HasFunction reports whether the intent calls one of functions.
func (i *Intent) HasFunction(functions ...Function) bool {
	return slices.ContainsFunc(i.Operations, func(o Operation) bool { return slices.Contains(functions, o.Function) })
}

// IntentAnswer is the whole answer to a send of an intent, but for its logs. The Call has its classification.
type IntentAnswer struct {
	Probe
	// HasNoToken means that the chain is private, and the call had no token.
	HasNoToken bool            `json:",omitempty"`
	ErrorData  json.RawMessage `json:",omitempty"`
}

// StateRead is a read of the ledger after a final block. Value is nil if the call failed.
type StateRead struct {
	Probe
	Block     uint32
	Operation Operation
	Value     *hexutil.Big
}

// Listing has the final payments of one address, from the pages of zanzibar_listPayments or from a payments stream.
type Listing struct {
	IsStream bool
	// ToBlock is the block up to which the listing is complete. A stream may have gone further.
	ToBlock uint32
	Node    int
	Address common.Address
	Hashes  []common.Hash
	Error   string `json:",omitempty"`
}
