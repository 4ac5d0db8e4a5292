package readerapi

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func TestFilterOfAThousandAddressesWaitsForNoLargeOne(t *testing.T) {
	gateway := startGateway(t, chainfixture.NewNetwork(1).NewBranch(), DefaultLimits())
	gateway.service.largeOptionsQueue.Lock()
	defer gateway.service.largeOptionsQueue.Unlock()
	addresses := make([]common.Address, 1000)
	for index := range addresses {
		addresses[index] = common.BigToAddress(big.NewInt(int64(index)))
	}
	_, refusal := gateway.trySubscribe(t, "/", "payments", options{"addresses": addresses})
	require.Nil(t, refusal)
}
