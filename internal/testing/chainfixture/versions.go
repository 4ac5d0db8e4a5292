package chainfixture

import (
	"fmt"
	"testing"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
)

// NewNetworkOfVersion is NewNetwork with version as the protocol version of the genesis.
func NewNetworkOfVersion(seed byte, version chain.ProtocolVersion) *Network {
	genesis := chain.NewDefaultGenesis()
	genesis.SetProtocolVersion(version)
	return newNetwork(seed, genesis, membership.DefaultSize)
}

// RunFromVersion2 runs check as a subtest for each protocol version from chain.ProtocolVersion2 on.
func RunFromVersion2(t *testing.T, check func(*testing.T, chain.ProtocolVersion)) {
	for version := chain.ProtocolVersion2; version <= chain.MaxProtocolVersion; version++ {
		t.Run(fmt.Sprintf("version=%d", version), func(t *testing.T) { check(t, version) })
	}
}
