package readerapi

import (
	"bytes"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
	"github.com/zamora-pay/zanzibar/proto/readerpb"
)

func TestSequenceFromTail(t *testing.T) {
	t.Parallel()
	branch := network.NewBranch()
	addBatch(branch, 2, 1)
	gateway := startGateway(t, branch, Limits{})
	reader := gateway.subscribe(t, "/", "sequence", nil)
	checkpoint := reader.expectHeartbeats(1).Checkpoint

	batch := addBatch(branch, 3, 1)
	gateway.publishAll(branch)
	received := reader.readEvent()
	assert.Equal(t, "batch 1/2+3 preconfirmed", received.String())
	assert.EqualValues(t, batch.Payments()[2].Raw, received.Transactions[2])

	addBatch(branch, 1, 1)
	seal := branch.Seal()
	addBatch(branch, 1, 1)
	gateway.publishAll(branch)
	reader.expect("batch 1/5+1 final")
	assert.Equal(t, seal.Seal().BlockHash, reader.readEvent().BlockHash)
	reader.expect("batch 2/0+1 preconfirmed")
	heartbeat := reader.expectHeartbeats(1)
	assert.True(t, heartbeat.Preconfirming)
	assert.EqualValues(t, 1, heartbeat.FinalHeight)

	gateway.subscribe(t, "/", "sequence", options{"cursor": checkpoint}).expect("batch 1/2+4 final", "seal 1 of 6 final")
}

func TestSequenceFromBlock(t *testing.T) {
	t.Parallel()
	branch := network.NewBranch()
	for range 6 {
		addBatch(branch, 1, 1)
		addBatch(branch, 2, 1)
		branch.Seal()
	}
	gateway := startGateway(t, branch, Limits{})
	gateway.subscribe(t, "/", "sequence", options{"fromBlock": 0}).expect("seal 0 of 0 final", "batch 1/0+3 final", "seal 1 of 3 final")
	gateway.subscribe(t, "/", "sequence", options{"fromBlock": "0x6"}).expect("batch 6/0+3 final", "seal 6 of 3 final")

	future := gateway.subscribe(t, "/", "sequence", options{"fromBlock": 8})
	addBatch(branch, 1, 1)
	gateway.publishAll(branch)
	future.expectHeartbeats(1)
	branch.Seal()
	addBatch(branch, 2, 1)
	gateway.publishAll(branch)
	future.expect("batch 8/0+2 preconfirmed")
}

func TestBatchesWaitForFinalityWhileTheLogIsStale(t *testing.T) {
	t.Parallel()
	branch := network.NewBranch()
	gateway := startGateway(t, branch, Limits{})
	gateway.SetFreshness(chainview.Freshness{Final: true, Provisional: true})
	reader := gateway.subscribe(t, "/", "sequence", nil)
	addBatch(branch, 2, 1)
	gateway.publishAll(branch)
	assert.False(t, reader.expectHeartbeats(3).Preconfirming)

	branch.Seal()
	addBatch(branch, 1, 1)
	gateway.publishAll(branch)
	reader.expect("batch 1/0+2 final", "seal 1 of 2 final")
	gateway.SetFreshness(chainfixture.Fresh)
	reader.expect("batch 2/0+1 preconfirmed")
}

func TestVoidOnEveryKindOfGateway(t *testing.T) {
	t.Parallel()
	abandoned := network.NewBranch()
	shared := addBatch(abandoned, 2, 1)
	solo := abandoned.Fork(shared)
	addBatch(abandoned, 3, 1)
	witness := startGateway(t, abandoned, Limits{})
	live := witness.subscribe(t, "/", "sequence", options{"fromBlock": 1})
	live.expect("batch 1/0+5 preconfirmed")
	resume := options{"cursor": live.cursor}

	behind := startGateway(t, solo, Limits{})
	waiting := behind.subscribe(t, "/", "sequence", resume)
	waiting.expectHeartbeats(2)

	solo.OpenSoloEpoch()
	addBatch(solo, 1, 2)
	solo.Seal()
	restarted := startGateway(t, solo, Limits{})
	witness.publishAll(solo)
	behind.publishAll(solo)
	readers := []*testReader{live, waiting, witness.subscribe(t, "/", "sequence", resume), restarted.subscribe(t, "/", "sequence", resume)}
	for _, reader := range readers {
		reader.expect("void 1/2")
	}

	solo.OpenQuorumEpoch()
	solo.Seal()
	for _, gateway := range []*testGateway{witness, behind, restarted} {
		gateway.publishAll(solo)
	}
	for _, reader := range readers {
		reader.expect("batch 1/2+1 final", "seal 1 of 3 final", "seal 2 of 0 final")
	}
}

func TestVoidPrecedesAMarkThatIsPastTheDivergence(t *testing.T) {
	t.Parallel()
	quorum := network.NewBranch()
	oldLeader := quorum.Fork(addBatch(quorum, 1, 1))
	quorum.OpenQuorumEpoch()
	addBatch(quorum, 5, 1)
	reader := startGateway(t, quorum, Limits{}).subscribe(t, "/", "sequence", options{"fromBlock": 1})
	reader.expect("batch 1/0+6 preconfirmed")

	// The old leader's uncommitted batch puts its void mark at index 3, but the chains differ from index 1.
	addBatch(oldLeader, 2, 2)
	oldLeader.OpenSoloEpoch()
	oldLeader.Seal()
	startGateway(t, oldLeader, Limits{}).subscribe(t, "/", "sequence", options{"cursor": reader.cursor}).expect("void 1/0")
}

func TestProvisionalBlocksAreConfirmedOrVoided(t *testing.T) {
	t.Parallel()
	solo := network.NewBranch()
	solo.OpenSoloEpoch()
	addBatch(solo, 2, 1)
	kept := solo.Fork(solo.Seal())
	addBatch(solo, 1, 1)
	solo.Seal()
	gateway := startGateway(t, solo, Limits{})
	gateway.SetFreshness(chainview.Freshness{Provisional: true})
	plain := gateway.subscribe(t, "/", "sequence", options{"fromBlock": 1})
	reader := gateway.subscribe(t, "/provisional", "sequence", options{"fromBlock": 1})
	reader.expect("batch 1/0+2 provisional", "seal 1 of 2 provisional", "batch 2/0+1 provisional", "seal 2 of 1 provisional")
	heartbeat := plain.expectHeartbeats(1)
	assert.EqualValues(t, []int{2, 0}, []int{int(heartbeat.SealedHeight), int(heartbeat.FinalHeight)})

	kept.OpenQuorumEpoch()
	addBatch(kept, 3, 2)
	kept.Seal()
	gateway.publishAll(kept)
	reader.expect("void 2/0", "seal 1 of 2 final", "batch 2/0+3 final", "seal 2 of 3 final")
	plain.expect("batch 1/0+2 final", "seal 1 of 2 final", "batch 2/0+3 final")
}

func TestProtobufStreamSharesCursorsWithJSON(t *testing.T) {
	t.Parallel()
	branch := network.NewBranch()
	payments := addBatch(branch, 2, 1).Payments()
	seal := branch.Seal()
	gateway := startGateway(t, branch, Limits{})
	reader := gateway.subscribe(t, "/", "sequence", options{"fromBlock": 1, "encoding": "protobuf"})
	readEvent := func() *readerpb.Event {
		for {
			messageType, message, err := reader.socket.ReadMessage()
			require.NoError(t, err)
			require.Equal(t, websocket.BinaryMessage, messageType)
			next := new(readerpb.Event)
			require.NoError(t, proto.Unmarshal(message, next))
			require.Equal(t, reader.id, next.GetSubscription())
			if next.GetHeartbeat() == nil {
				return next
			}
		}
	}
	batch := readEvent()
	assert.Equal(t, [][]byte{payments[0].Raw, payments[1].Raw}, batch.GetBatch().GetTransactions())
	assert.Equal(t, bytes.Repeat(payments[0].Sender[:], 2), batch.GetBatch().GetSenders())
	assert.Equal(t, readerpb.Confirmation_CONFIRMATION_FINAL, batch.GetBatch().GetConfirmation())
	assert.Equal(t, seal.Seal().BlockHash[:], readEvent().GetSeal().GetBlockHash())
	gateway.subscribe(t, "/", "sequence", options{"cursor": batch.GetCursor()}).expect("seal 1 of 2 final")
}

func TestExpiredCursor(t *testing.T) {
	t.Parallel()
	branch := network.NewBranch()
	for range 8 {
		branch.Seal()
	}
	gateway := startGateway(t, branch, Limits{})
	reader := gateway.subscribe(t, "/", "sequence", options{"fromBlock": 1})
	reader.expect("seal 1 of 0 final")
	gateway.Prune(3)
	for _, start := range []options{{"cursor": reader.cursor}, {"fromBlock": 0}} {
		_, refusal := gateway.trySubscribe(t, "/", "sequence", start)
		require.NotNil(t, refusal)
		assert.Equal(t, jsonrpc.CodeNotFound, refusal.Code)
	}

	// The gateway jumps over blocks that nobody retains.
	live := gateway.subscribe(t, "/", "sequence", nil)
	for range 8 {
		branch.Seal()
	}
	gateway.Prune(12)
	gateway.publishAll(branch)
	assert.Contains(t, live.readCloseReason(), "cursor expired: block 9")
}
