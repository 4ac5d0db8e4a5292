package chain

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"
)

// ParseAddress parses an address that a person typed or pasted. It verifies the EIP-55 checksum of one in mixed case.
func ParseAddress(text string) (common.Address, error) {
	if !common.IsHexAddress(text) {
		return common.Address{}, fmt.Errorf("address %.80q is invalid, expected 0x and 40 hexadecimal digits", text)
	}
	address, digits := common.HexToAddress(text), text[len(text)-2*common.AddressLength:]
	if digits != strings.ToLower(digits) && digits != strings.ToUpper(digits) && digits != address.Hex()[len("0x"):] {
		return common.Address{}, fmt.Errorf("address %s fails its EIP-55 checksum; copy it again from its source", text)
	}
	return address, nil
}

// ValidateReceiver refuses the zero address, which is what an unset field holds, as the destination of money.
func ValidateReceiver(address common.Address) error {
	if address == (common.Address{}) {
		return fmt.Errorf("%s is the zero address, for which nobody has a key", address)
	}
	return nil
}

// CheckedAddress is an address field of a file or an options object that ParseAddress decodes.
type CheckedAddress struct{ common.Address }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *CheckedAddress) UnmarshalText(text []byte) (err error) {
	a.Address, err = ParseAddress(string(text))
	return err
}

// UnmarshalJSON hides the method of common.Address, which ignores the checksum.
func (a *CheckedAddress) UnmarshalJSON(encoded []byte) error {
	var text string
	if err := json.Unmarshal(encoded, &text); err != nil {
		return err
	}
	return a.UnmarshalText([]byte(text))
}
