package rule

import (
	"github.com/zamora-pay/zanzibar/internal/base/sha256fast"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// The kinds of the rule's records. The values are part of the state root. docs/formats/ledger.md gives each layout.
const (
	kindKeyedNonce effects.Kind = effects.FirstRuleKind + iota
	kindNonceKeyCount
	kindExpiringNonce
	kindExpiringNonceCount
	kindAssetCount
	kindAssetTerms
	kindAssetText
	kindAssetSupply
	kindAllowance
	kindAllowanceCount
	kindHoldTerms
	kindHoldAmount
	kindHoldSlot
	kindHoldSlotMask
	kindHoldIDCount
)

// maxKeyInputBytes is the size of the longest input of hashKey, that of an allowance.
const maxKeyInputBytes = 60

// hashKey returns the key of kind for parts of fixed sizes that do not fit into one.
func hashKey(kind effects.Kind, parts ...[]byte) effects.Key {
	input := make([]byte, 0, maxKeyInputBytes)
	for _, part := range parts {
		input = append(input, part...)
	}
	hash := sha256fast.Sum256(input)
	return replaceKind(effects.Key(hash[:]), kind)
}

func replaceKind(key effects.Key, kind effects.Kind) effects.Key {
	key[0] = byte(kind)
	return key
}
