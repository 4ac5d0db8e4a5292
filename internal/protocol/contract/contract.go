// Package contract has the reserved addresses and their ABIs. There is no EVM: package rule runs these functions.
package contract

import (
	"embed"
	"fmt"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
)

// The fixed addresses. effects.GetAssetAddress gives those of the assets.
var (
	NoncesAddress    = common.HexToAddress("0x4e4F4E4345000000000000000000000000000000")
	AuthorityAddress = common.HexToAddress("0x5a5a000000000000000000000000000000000001")
	// HoldsAddress also owns all held money, and is the sender of the payments that expire holds.
	HoldsAddress = common.HexToAddress("0x5a5a000000000000000000000000000000000002")
)

// The ABIs of the fixed addresses and of every asset. They must not be modified.
var (
	Nonces    = loadABI("nonces.json")
	Authority = loadABI("authority.json")
	Holds     = loadABI("holds.json")
	Asset     = loadABI("asset.json")
)

//go:embed *.json
var files embed.FS

func loadABI(name string) *abi.ABI {
	loaded := new(abi.ABI)
	contents, err := files.ReadFile(name)
	if err == nil {
		err = loaded.UnmarshalJSON(contents)
	}
	if err != nil {
		panic(fmt.Errorf("load the ABI %s: %w", name, err))
	}
	return loaded
}

// reservedPrefix is the start that makes an address reserved.
type reservedPrefix = [12]byte

// IsReserved reports whether a payment to address is a call of a function, from protocol version 2 on.
func IsReserved(address *common.Address) bool {
	prefix := reservedPrefix(address[:])
	return prefix == reservedPrefix{0x20, 0xc0} ||
		prefix == reservedPrefix{0x5a, 0x5a} ||
		prefix == reservedPrefix(NoncesAddress[:]) && *address == NoncesAddress
}
