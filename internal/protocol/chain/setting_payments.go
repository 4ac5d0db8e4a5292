package chain

import (
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
)

// GetAuthority returns the account that may freeze accounts and create assets in block, or zero.
func (s Schedule) GetAuthority(block uint64) common.Address {
	if value := s.findValue(SettingAuthority, 0, block); value != nil {
		return common.Address(value)
	}
	return s.Genesis.Authority
}

// GetMinimumBalance returns what the payer of a fee must have in block if its base fee is 0, or 0 if none is set.
func (s Schedule) GetMinimumBalance(block uint64) (balance uint256.Int) {
	if value := s.findValue(SettingMinimumBalance, 0, block); value != nil {
		balance.SetBytes(value)
	} else if s.Genesis.MinimumBalance != nil {
		balance = *s.Genesis.MinimumBalance
	}
	return balance
}

// HasExactBlooms reports whether SettingExactBlooms is 1 in block.
func (s Schedule) HasExactBlooms(block uint64) bool {
	initial := uint64(0)
	if s.Genesis.HasExactBlooms {
		initial = 1
	}
	return s.getInteger(SettingExactBlooms, block, initial) == 1
}

// checkFreePayments returns an error unless the base fee may be 0 from block on. No change removes a minimum balance.
func (s Schedule) checkFreePayments(block uint64) error {
	if minimum := s.GetMinimumBalance(block); minimum.IsZero() {
		return fmt.Errorf("the base fee is 0, which needs a minimum balance, and block %d has none", block)
	}
	return nil
}

func validateMinimumBalance(balance *uint256.Int) error {
	if balance.IsZero() {
		return errors.New("the minimum balance is 0, expected at least 1")
	}
	return nil
}

func (g *Genesis) validatePaymentFields() error {
	if g.MinimumBalance != nil {
		if err := validateMinimumBalance(g.MinimumBalance); err != nil {
			return fmt.Errorf("genesis field minimumBalance: %w", err)
		}
	}
	if g.BaseFee == 0 && g.MinimumBalance == nil {
		return errors.New("genesis field baseFee is 0, which needs the field minimumBalance")
	}
	return nil
}
