package readerapi

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

func addBlocks(branch *chainfixture.Branch, blockCount int, value int64) {
	for range blockCount {
		addBatch(branch, 2, value)
		branch.Seal()
	}
}

// buildLostChain returns a chain of 8 blocks and a tail, and its backup at block 2.
func buildLostChain() (lost, restored *chainfixture.Branch) {
	lost = network.NewBranch()
	addBlocks(lost, 2, 1)
	restored = lost.Fork(lost.Head())
	addBlocks(lost, 6, 1)
	addBatch(lost, 2, 1)
	return lost, restored
}

func withOption(base options, name string, value any) options {
	extended := options{name: value}
	maps.Copy(extended, base)
	return extended
}

func TestCursorsOfAReplacedChainAreRefused(t *testing.T) {
	t.Parallel()
	lost, restored := buildLostChain()
	addBlocks(restored, 8, 2)
	before, after := startGateway(t, lost, Limits{}), startGateway(t, restored, Limits{})
	for name, base := range map[string]options{"sequence": nil, "payments": {"addresses": getAddresses(1)}} {
		reader := before.subscribe(t, "/", name, withOption(base, "fromBlock", 1))
		for isTail := false; !isTail; {
			next := reader.readEvent()
			isTail = next.BlockNumber == 9
			start := withOption(base, "cursor", next.Cursor)
			if name == "sequence" && isTail {
				start["encoding"] = "protobuf"
			}
			_, refusal := after.trySubscribe(t, "/", name, start)
			if next.BlockNumber <= 2 {
				assert.Nil(t, refusal, "%v", next)
			} else if assert.NotNil(t, refusal, "%v", next) {
				assert.Equal(t, jsonrpc.CodeNotFound, refusal.Code)
				assert.Regexp(t, "^chain replaced: ", refusal.Message)
			}
		}
	}
}

func TestCursorPastARestoredChainFailsWithoutWaitingForItsHeight(t *testing.T) {
	t.Parallel()
	lost, restored := buildLostChain()
	start := options{"cursor": startGateway(t, lost, Limits{}).subscribe(t, "/", "sequence", nil).expectHeartbeats(1).Checkpoint}
	gateway := startGateway(t, restored, Limits{})
	_, refusal := gateway.trySubscribe(t, "/", "sequence", start)
	require.NotNil(t, refusal)
	assert.Regexp(t, "^chain replaced: ", refusal.Message)

	// A solo producer cannot tell, so the reader waits until a quorum returns.
	gateway.SetFreshness(chainview.Freshness{Provisional: true})
	reader := gateway.subscribe(t, "/provisional", "sequence", start)
	reader.expectHeartbeats(1)
	gateway.SetFreshness(chainview.Freshness{Provisional: true, Final: true})
	restored.Seal()
	gateway.publishAll(restored)
	assert.Regexp(t, "^chain replaced: ", reader.readCloseReason())
}

func TestWaitingReaderIsClosedWhenARestoredChainReachesItsCursor(t *testing.T) {
	t.Parallel()
	lost, restored := buildLostChain()
	cursor := startGateway(t, lost, Limits{}).subscribe(t, "/", "sequence", nil).expectHeartbeats(1).Checkpoint
	addBlocks(restored, 5, 2)
	gateway := startGateway(t, restored, Limits{})
	reader := gateway.subscribe(t, "/", "sequence", options{"cursor": cursor})
	reader.expectHeartbeats(1)
	addBlocks(restored, 3, 2)
	gateway.publishAll(restored)
	for {
		next, err := reader.readNotification()
		if err != nil {
			require.ErrorContains(t, err, "chain replaced: ")
			return
		}
		require.Equal(t, "heartbeat", next.Type)
	}
}

func TestCursorResumesAtTheOldestRetainedBlock(t *testing.T) {
	t.Parallel()
	branch, _ := buildLostChain()
	gateway := startGateway(t, branch, Limits{})
	reader := gateway.subscribe(t, "/", "sequence", options{"fromBlock": 1})
	reader.expect("batch 1/0+2 final", "seal 1 of 2 final")
	gateway.Prune(2)
	gateway.subscribe(t, "/", "sequence", options{"cursor": reader.cursor}).expect("batch 2/0+2 final")
}

func TestCursorOfVersion1IsRefusedOnARestoredChainOfItsHeight(t *testing.T) {
	t.Parallel()
	lost, restored := buildLostChain()
	restored.OpenEpoch(chain.GetNextGenerationEpoch(0, 0))
	addBlocks(restored, 8, 2)
	// This is the cursor that v0.1.0 gave with the seal of the lost block 5.
	encoded := position{Block: 6}.appendRLP([]byte{anchorlessCursorVersion})
	checksumSeed := newCursorCodec(network.Genesis.ComputeHash(), "sequence").checksumSeed
	encoded = binary.BigEndian.AppendUint32(encoded, crc32.Update(checksumSeed, crc32.IEEETable, encoded))
	start := options{"cursor": base64.RawURLEncoding.EncodeToString(encoded)}

	_, refusal := startGateway(t, restored, Limits{}).trySubscribe(t, "/", "sequence", start)
	require.NotNil(t, refusal)
	require.Equal(t, jsonrpc.CodeNotFound, refusal.Code)
	require.Regexp(t, "^chain replaced: ", refusal.Message)
	startGateway(t, lost, Limits{}).subscribe(t, "/", "sequence", start).expect("batch 6/0+2 final")
}
