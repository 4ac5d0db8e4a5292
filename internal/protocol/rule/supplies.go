package rule

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math/big"

	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
)

// assetSums holds a sum for each asset number.
type assetSums map[uint32]*big.Int

func (s assetSums) get(asset uint32) *big.Int {
	if s[asset] == nil {
		s[asset] = new(big.Int)
	}
	return s[asset]
}

func (s assetSums) add(asset uint32, added, removed *uint256.Int) {
	sum := s.get(asset)
	sum.Add(sum, added.ToBig())
	sum.Sub(sum, removed.ToBig())
}

// SupplyChanges checks that changes of records conserve each asset but the native one. The zero value is ready.
type SupplyChanges struct {
	// surpluses holds the change of the sum of each asset's balances, less that of its supply.
	surpluses assetSums
}

// AddChange takes the change of any record.
func (s *SupplyChanges) AddChange(key *effects.Key, before, after *uint256.Int) {
	if s.surpluses == nil {
		s.surpluses = assetSums{}
	}
	if key.GetKind() == effects.KindBalance {
		s.surpluses.add(key.GetNumber(), after, before)
	} else if key.GetKind() == kindAssetSupply {
		s.surpluses.add(key.GetNumber(), before, after)
	}
}

// Check returns an error unless the balances of each asset have changed by as much as its supply.
func (s *SupplyChanges) Check() error {
	for asset, surplus := range s.surpluses {
		if surplus.Sign() != 0 {
			return fmt.Errorf("the balances of asset %s differ from its supply by %s",
				effects.GetAssetAddress(asset), surplus)
		}
	}
	return nil
}

// CheckSupplies returns an error unless, among all records of a state, the balances of each asset add up to its supply,
// and its open holds to the balance of contract.HoldsAddress. heldNative is that address's native balance. It may be
// more, because the address could be paid before protocol version 2.
func CheckSupplies(records iter.Seq2[effects.Key, effects.Record], heldNative uint256.Int) error {
	var supplies SupplyChanges
	var zero uint256.Int
	unowned := assetSums{0: heldNative.ToBig()}
	amounts, assets := map[effects.Key]uint256.Int{}, map[effects.Key]uint32{}
	for key, record := range records {
		supplies.AddChange(&key, &zero, &record.Value)
		switch kind := key.GetKind(); {
		case kind == effects.KindBalance && *key.GetAccount() == contract.HoldsAddress:
			unowned.add(key.GetNumber(), &record.Value, &zero)
		case kind == kindHoldAmount:
			amounts[replaceKind(key, kindHoldTerms)] = record.Value
		case kind == kindHoldTerms:
			assets[key] = binary.BigEndian.Uint32(encodeWords(record.Value)[termsAssetOffset:])
		}
	}
	for key, amount := range amounts {
		unowned.add(assets[key], &zero, &amount)
	}
	for asset, difference := range unowned {
		if difference.Sign() < 0 || difference.Sign() > 0 && asset != 0 {
			return fmt.Errorf("the held money of asset %s differs from its open holds by %s",
				effects.GetAssetAddress(asset), difference)
		}
	}
	return supplies.Check()
}
