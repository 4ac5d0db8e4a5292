package webhook

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/testing/fakenode"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
	"github.com/zamora-pay/zanzibar/internal/tools/export/finalchain"
)

// poisonValue is that of the payments that refusePoison refuses.
const poisonValue = 13

func (r *receiver) listAccepted() []request {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.accepted)
}

func (f *fixture) waitForAccepted(r *receiver, count int) []request {
	f.Helper()
	require.Eventually(f, func() bool { return len(r.listAccepted()) >= count }, testTimeout, testPollInterval)
	return r.listAccepted()
}

// refusePoison returns the status of those refusals, which the caller may change.
func (r *receiver) refusePoison(status int64) *atomic.Int64 {
	poisonStatus := new(atomic.Int64)
	poisonStatus.Store(status)
	r.selectStatus = func(body []byte, _ http.Header) int64 {
		if gjson.GetBytes(body, "data.transfers.0.value").Str == fmt.Sprintf("%#x", poisonValue) {
			return poisonStatus.Load()
		}
		return http.StatusOK
	}
	return poisonStatus
}

func TestMessageThatIsTooLargeArrivesWithoutItsLongMemo(t *testing.T) {
	f := newFixture(t)
	f.branch.AddSplit(1, 1,
		chainfixture.Transfer{Sender: 1, Receiver: 2, Value: 5, Memo: make([]byte, 2000)},
		chainfixture.Transfer{Sender: 1, Receiver: 2, Value: 6, Memo: []byte("a")})
	f.addBlocks(1, 1)
	r := f.addEndpoint("shop", 0, allFromStart+"\nconcurrency = 1")
	r.selectStatus = func(body []byte, _ http.Header) int64 {
		if len(body) > 2000 {
			return http.StatusRequestEntityTooLarge
		}
		return http.StatusOK
	}
	f.startExporter()
	reduced := f.waitForAccepted(r, 2)[0]
	require.Equal(t, r.listRequests()[0].id, reduced.id)
	require.JSONEq(t, `[{"value":"0x5","memo":"0x","memoOmitted":true},{"value":"0x6","memo":"0x61"}]`,
		reduced.body.Get("data.transfers.#.{value,memo,memoOmitted}").Raw)
}

func TestRefusedMessagesHoldBackNoOtherAndArriveLater(t *testing.T) {
	const poisonCount = 20
	for _, status := range []int64{400, 403, 413, 500} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			f := newFixture(t)
			f.retryUnit = time.Millisecond
			f.addBlocks(poisonCount, poisonValue)
			f.addBlocks(2, 1)
			r := f.addEndpoint("shop", 0, allFromStart)
			poisonStatus := r.refusePoison(status)
			stop := f.startExporter()
			require.Equal(t, []string{"0x15", "0x16"}, listBlockNumbers(f.waitForAccepted(r, 2)))
			f.waitUntilDelivered("shop")
			require.NoError(t, stop())

			poisonStatus.Store(http.StatusOK)
			f.startExporter()
			// A request that the first exporter has abandoned may arrive as a repeat.
			require.Eventually(t, func() bool {
				numbers := listBlockNumbers(r.listAccepted())
				return len(slices.Compact(slices.Sorted(slices.Values(numbers)))) == poisonCount+2
			}, testTimeout, testPollInterval)
		})
	}
}

func TestMessagesThatAnOutageHasDeferredKeepTheirOrder(t *testing.T) {
	f := newFixture(t)
	f.retryUnit = time.Millisecond
	f.addBlocks(3, 1)
	f.addEndpoint("shop", http.StatusInternalServerError, allFromStart)
	stop := f.startExporter()
	f.waitUntilDelivered("shop")
	require.NoError(t, stop())
	// An attempt that the exporter has abandoned may still be in the receiver, so the new one is another.
	f.configuration = ""
	r := f.addEndpoint("shop", http.StatusOK, allFromStart)
	f.addBlocks(2, 1)
	f.startExporter()
	require.Equal(t, []string{"0x1", "0x2", "0x3", "0x4", "0x5"}, listBlockNumbers(f.waitForAccepted(r, 5)))
}

func TestDeferredMessageOfAReplacedBlockIsDropped(t *testing.T) {
	f := newFixture(t)
	f.retryUnit = time.Millisecond
	f.addBlocks(2, poisonValue)
	f.addEndpoint("shop", 0, allFromStart).refusePoison(http.StatusBadRequest)
	f.startExporter()
	f.waitUntilDelivered("shop")
	f.branch = fakenode.ForkGeneration(f.branch, 1)
	f.addBlocks(2, 1)
	f.waitUntilDelivered("shop")
	entries, err := os.ReadDir(filepath.Join(f.directory, "state", "shop.deferred"))
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.Equal(t, formatDeferredName(1, 0), entries[0].Name())
}

func TestGoneEndpointStopsAndMissesNothing(t *testing.T) {
	f := newFixture(t)
	f.addBlocks(2, 1)
	r := f.addEndpoint("shop", http.StatusGone, allFromStart)
	require.ErrorIs(t, Run(t.Context(), f.newOptions()), errGone)
	require.Len(t, r.listRequests(), 1)
	r.status.Store(http.StatusOK)
	f.startExporter()
	require.Equal(t, []string{"0x1", "0x2"}, listBlockNumbers(f.waitForAccepted(r, 2)))
}

func TestRetryWaitsAsLongAsTheReceiverAsks(t *testing.T) {
	f := newFixture(t)
	f.addBlocks(1, 1)
	r := f.addEndpoint("shop", 0, allFromStart)
	var requestTimes []time.Time
	r.selectStatus = func(_ []byte, header http.Header) int64 {
		requestTimes = append(requestTimes, time.Now())
		if len(requestTimes) > 1 {
			return http.StatusOK
		}
		header.Set("Retry-After", "1")
		return http.StatusTooManyRequests
	}
	f.startExporter()
	f.waitForAccepted(r, 1)
	require.GreaterOrEqual(t, requestTimes[1].Sub(requestTimes[0]), time.Second)
}

func TestReplacedChainIsFollowedIfOnlyTheBlocksAfterTheCommonOneAreRetained(t *testing.T) {
	f := newFixture(t)
	f.addBlocks(40, 1)
	r := f.addEndpoint("shop", http.StatusOK, allFromStart)
	stop := f.startExporter()
	f.waitUntilDelivered("shop")
	require.NoError(t, stop())
	f.branch = fakenode.ForkGeneration(f.branch, 13)
	f.addBlocks(30, 2)
	f.node.Publish(fakenode.Chain{Blocks: f.branch.Blocks, OldestBlock: 14})
	f.startExporter()
	f.waitUntilDelivered("shop")
	require.JSONEq(t, `{"firstBlock":"0xe","lastBlock":"0x28"}`, r.listRequests()[40].body.Get("data").Raw)
}

// buildCaptureID returns the ID of a capture with the hash 0x01 of heldAmount, in a block of that protocol version.
func buildCaptureID(t *testing.T, version chain.ProtocolVersion, heldAmount uint64) string {
	seal := chainfixture.NewNetwork(1).NewBranch().Seal()
	seal.ProtocolVersion = version
	raw, err := types.NewTx(&types.DynamicFeeTx{To: &contract.HoldsAddress, V: common.Big0, R: common.Big1, S: common.Big1}).
		MarshalBinary()
	require.NoError(t, err)
	require.NoError(t, new(chain.Payment).Decode(raw))
	capture := &chain.Payment{Raw: raw, Hash: common.Hash{1}, Effects: new(effects.Effects)}
	executed := &effects.Effects{Transfers: []effects.Transfer{
		{From: contract.HoldsAddress, To: common.Address{2}, Value: *uint256.NewInt(heldAmount)},
	}}
	return (&Endpoint{name: "shop"}).buildPaymentMessage(seal, 0, capture, executed).id
}

func TestCaptureWithOtherTransfersHasAnotherID(t *testing.T) {
	first := buildCaptureID(t, chain.ProtocolVersion3, 5)
	require.Equal(t, first, buildCaptureID(t, chain.ProtocolVersion3, 5))
	require.NotEqual(t, first, buildCaptureID(t, chain.ProtocolVersion3, 6))
}

func TestCaptureOfProtocolVersion2KeepsItsReleasedID(t *testing.T) {
	require.Equal(t, fmt.Sprintf("pay_%x_shop", common.Hash{1}), buildCaptureID(t, chain.ProtocolVersion2, 5))
}

func TestIDOfACaptureFollowsItsTransfersBeforeTheActivation(t *testing.T) {
	delivered := buildCaptureID(t, chain.ProtocolVersion2, 5)
	knownbug.ExpectFailure(t, "client-125", func() error {
		if other := buildCaptureID(t, chain.ProtocolVersion2, 6); other == delivered {
			return fmt.Errorf("captures of 5 and of 6 both have the ID %s", other)
		}
		if repeated := buildCaptureID(t, chain.ProtocolVersion3, 5); repeated != delivered {
			return fmt.Errorf("after the activation the ID is %s, expected %s", repeated, delivered)
		}
		return nil
	})
}

func TestStateOfVersion1IsContinued(t *testing.T) {
	f := newFixture(t)
	f.addBlocks(3, 1)
	r := f.addEndpoint("shop", http.StatusOK, allFromStart)
	getPosition := func(number int) finalchain.Position {
		return finalchain.GetPosition(f.branch.Blocks[number].SealEntry())
	}
	stored := endpointState{
		FormatVersion: 1, GenesisHash: f.network.Genesis.ComputeHash(),
		Delivered: []finalchain.Position{getPosition(1)}, InProgress: new(getPosition(2)),
	}
	require.NoError(t, os.Mkdir(filepath.Join(f.directory, "state"), 0o700))
	require.NoError(t, stored.writeFile(filepath.Join(f.directory, "state", "shop.json")))
	f.startExporter()
	f.waitUntilDelivered("shop")
	require.Equal(t, []string{"0x2", "0x3"}, listBlockNumbers(r.listRequests()))
}

func TestOutageThatEndsWithANewMessageKeepsTheOrderOfTheOthers(t *testing.T) {
	f := newFixture(t)
	f.retryUnit = time.Millisecond
	f.addBlocks(7, 1)
	r := f.addEndpoint("shop", 0, allFromStart)
	hasOutageEnded := false
	r.selectStatus = func(body []byte, _ http.Header) int64 {
		hasOutageEnded = hasOutageEnded || gjson.GetBytes(body, "data.blockNumber").Str == "0x4"
		if hasOutageEnded {
			return http.StatusOK
		}
		return http.StatusBadGateway
	}
	f.startExporter()
	numbers := listBlockNumbers(f.waitForAccepted(r, 7))
	// A retry of a deferred message may be among the requests at the end of the outage.
	require.ElementsMatch(t, []string{"0x1", "0x2", "0x3", "0x4"}, numbers[:4])
	require.Equal(t, []string{"0x5", "0x6", "0x7"}, numbers[4:])
}

func TestStateHasVersion1WhileNoMessageIsDeferred(t *testing.T) {
	f := newFixture(t)
	f.retryUnit = time.Millisecond
	poisonStatus := f.addEndpoint("shop", 0, allFromStart).refusePoison(http.StatusBadRequest)
	f.startExporter()
	deliverAndReadVersion := func(value int64) int64 {
		f.addBlocks(1, value)
		f.waitUntilDelivered("shop")
		contents, err := os.ReadFile(filepath.Join(f.directory, "state", "shop.json"))
		require.NoError(t, err)
		return gjson.GetBytes(contents, "formatVersion").Int()
	}
	require.EqualValues(t, 1, deliverAndReadVersion(1))
	require.EqualValues(t, 2, deliverAndReadVersion(poisonValue))
	poisonStatus.Store(http.StatusOK)
	require.EqualValues(t, 1, deliverAndReadVersion(1))
}
