package readerapi

import (
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
)

func buildAddresses(count int) (addresses []common.Address) {
	for index := range count {
		addresses = append(addresses, common.BigToAddress(big.NewInt(int64(index+1))))
	}
	return addresses
}

func TestLeavingAndJoiningTouchOnlyTheAddressesThatWerePaid(t *testing.T) {
	t.Parallel()
	addresses := buildAddresses(3 * indexChunkCount)
	var set members
	reader := &subscriber{addresses: addressSet{}, unindexed: slices.Clone(addresses)}
	for _, address := range addresses {
		reader.addresses[address] = struct{}{}
	}
	for range 2 {
		require.False(t, set.indexChunk(reader))
	}
	require.True(t, set.indexChunk(reader))
	set.add(reader)

	require.True(t, set.remove(reader))
	require.Len(t, set.indexes, len(addresses))
	payment := &paymentSummary{sender: addresses[1], receiver: addresses[2]}
	require.False(t, set.contains(addresses[0]))
	require.Empty(t, slices.Collect(set.selectRecipients(payment)))
	require.ElementsMatch(t, addresses[:3], reader.unindexed)

	require.True(t, set.indexChunk(reader))
	set.add(reader)
	for _, address := range addresses {
		require.Equal(t, []*subscriber{reader}, slices.Collect(set.selectRecipients(&paymentSummary{receiver: address})))
	}
}

func TestLargeFilterIsIndexedWholeAndRemovedWhole(t *testing.T) {
	t.Parallel()
	branch := network.NewBranch()
	gateway := startGateway(t, branch, Limits{})
	feed := gateway.service.feeds[stream{format: formatPayments}]
	waitForIndex := func(memberCount, addressCount int) {
		require.Eventually(t, func() bool {
			feed.mu.Lock()
			defer feed.mu.Unlock()
			return len(feed.mu.members.all) == memberCount && len(feed.mu.members.byAddress) == addressCount
		}, testTimeout, time.Millisecond)
	}
	addresses := append(buildAddresses(3*indexChunkCount), getAddresses(1)...)
	reader := gateway.subscribe(t, "/", "payments", options{"addresses": addresses})
	waitForIndex(1, len(addresses))
	addBatch(branch, 1, 1)
	gateway.publishAll(branch)
	reader.expect("payment 1/0 preconfirmed")
	require.NoError(t, reader.socket.Close())
	waitForIndex(0, 0)
}
