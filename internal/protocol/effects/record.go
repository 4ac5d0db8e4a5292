package effects

import (
	"encoding/binary"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// KeyBytes is the size of a Key.
const KeyBytes = 24

// Key names one record of the state beside the accounts. Its first byte is its Kind.
type Key [KeyBytes]byte

// Kind is never 0. The ledger interprets the kinds below, and only the rule of payments interprets any other.
type Kind uint8

const (
	// KindBalance is an account's balance of an asset. Transfers change it, and no Write does.
	KindBalance Kind = 1 + iota
	// KindLogCount is the kind of LogCountKey, which no Write changes either.
	KindLogCount
	// KindFrozen marks a frozen account. Every payment reads it, so the ledger answers most reads from a filter.
	KindFrozen
	// KindTimer is not deleted at its ExpiresAt. From then on the leader executes a payment that deletes it.
	KindTimer
	// FirstRuleKind is the lowest kind that the ledger does not interpret.
	FirstRuleKind
)

// MaxKeyNumber is the greatest number of NewAccountKey.
const MaxKeyNumber = 1<<24 - 1

// Record is the value of a Key. A key that is not in the state has the zero value, and no other record has Value 0.
type Record struct {
	Value uint256.Int
	// ExpiresAt is the block timestamp from which the record counts as deleted, or 0 for never.
	ExpiresAt uint32
}

// Write sets one record, or deletes it if Value is 0.
type Write struct {
	Key Key
	Record
}

// NewAccountKey returns the key that consists of kind, the low 3 bytes of number, and account.
func NewAccountKey(kind Kind, number uint32, account *common.Address) (key Key) {
	binary.BigEndian.PutUint32(key[:], number)
	key[0] = byte(kind)
	*key.GetAccount() = *account
	return key
}

// GetKind returns the first byte of the key.
func (k *Key) GetKind() Kind { return Kind(k[0]) }

// GetNumber returns that argument of NewAccountKey.
func (k *Key) GetNumber() uint32 { return binary.BigEndian.Uint32(k[:]) & MaxKeyNumber }

// GetAccount returns the last 20 bytes of the key, which are that argument of NewAccountKey.
func (k *Key) GetAccount() *common.Address {
	return (*common.Address)(k[KeyBytes-common.AddressLength:])
}

// LogCountKey names the record that counts the logs of the newest block that has any. It must not be modified.
var LogCountKey = Key{byte(KindLogCount)}

// NewLogCount returns the record of LogCountKey after logCount logs of the block with that number.
func NewLogCount(block uint64, logCount uint32) Record {
	return Record{Value: uint256.Int{uint64(logCount), block}}
}

// GetLogCount returns the number of logs of block so far, if r is the record of LogCountKey.
func (r Record) GetLogCount(block uint64) uint32 {
	if r.Value[1] != block {
		return 0
	}
	return uint32(r.Value[0])
}

// assetPrefix is the address of an asset without its number.
var assetPrefix = [common.AddressLength - 3]byte{0x20, 0xc0}

// GetAssetAddress returns the address of the asset with that number, from 1 to MaxKeyNumber. Number 0 stands for the
// native asset, whose address is zero.
func GetAssetAddress(number uint32) (address common.Address) {
	if number != 0 {
		binary.BigEndian.PutUint32(address[common.AddressLength-4:], number)
		copy(address[:], assetPrefix[:])
	}
	return address
}

// GetAssetNumber is the inverse of GetAssetAddress. It returns 0 for an address that no asset can have.
func GetAssetNumber(address *common.Address) uint32 {
	if [16]byte(address[:]) != [16]byte(assetPrefix[:]) || address[16] != 0 {
		return 0
	}
	return binary.BigEndian.Uint32(address[common.AddressLength-4:])
}
