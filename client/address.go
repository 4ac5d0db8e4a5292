package client

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// ParseAddress parses an address that a person typed or pasted. It refuses the zero address, and an
// address in mixed case whose EIP-55 checksum is wrong.
func ParseAddress(text string) (common.Address, error) {
	address, err := chain.ParseAddress(text)
	if err != nil {
		return address, err
	}
	return address, chain.ValidateReceiver(address)
}
