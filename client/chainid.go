package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// ErrOtherChain means that the gateway reports another chain ID than the one that the caller signs for.
var ErrOtherChain = errors.New("the gateway reports another chain ID")

// getGenesisForSigning is getGenesis, and requires chainID, or the devnet's if that is 0. A gateway that chose the
// chain ID could collect signatures that are valid on any chain where the key holds funds.
func (c *Client) getGenesisForSigning(ctx context.Context, chainID uint64) (*chain.Genesis, error) {
	genesis, err := c.getGenesis(ctx)
	if err != nil {
		return nil, err
	}
	expectedID := cmp.Or(chainID, chain.NewDefaultGenesis().ChainID)
	if genesis.ChainID != expectedID {
		return nil, fmt.Errorf("%w: %d, expected %d; set the chain ID to chainId in the operator's genesis file",
			ErrOtherChain, genesis.ChainID, expectedID)
	}
	return genesis, nil
}

// GetChainID returns the chain ID in the Verifier's genesis file, for WalletOptions and PayoutOptions.
func (v *Verifier) GetChainID() uint64 { return v.genesis.ChainID }
