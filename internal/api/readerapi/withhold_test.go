package readerapi

import (
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
)

// setWithholding sends the pong of a light gateway, and returns once a heartbeat shows its effect.
func (r *testReader) setWithholding(isWithholding bool) {
	payload := map[bool]string{true: "withhold preconfirmations", false: "resume preconfirmations"}[isWithholding]
	require.NoError(r.t, r.socket.WriteControl(websocket.PongMessage, []byte(payload), time.Now().Add(testTimeout)))
	for r.expectHeartbeats(1).Preconfirming == isWithholding {
		continue
	}
}

func TestLightGatewayWithoutTheLogGetsOnlyFinalEvents(t *testing.T) {
	t.Parallel()
	branch := network.NewBranch()
	gateway := startGateway(t, branch, Limits{})
	direct := gateway.subscribe(t, "/", "sequence", nil)
	sequence := gateway.subscribe(t, "/", "sequence", nil)
	payments := gateway.subscribe(t, "/", "payments", options{"addresses": getAddresses(1)})
	addBatch(branch, 1, 1)
	gateway.publishAll(branch)
	sequence.expect("batch 1/0+1 preconfirmed")
	payments.expect("payment 1/0 preconfirmed")

	sequence.setWithholding(true)
	payments.setWithholding(true)
	addBatch(branch, 1, 1)
	gateway.publishAll(branch)
	for direct.readEvent().FirstIndex != 1 {
		continue
	}
	branch.Seal()
	gateway.publishAll(branch)
	sequence.expect("batch 1/1+1 final", "seal 1 of 2 final")
	payments.expect("payment 1/0 final", "payment 1/1 final")

	sequence.setWithholding(false)
	payments.setWithholding(false)
	branch.Seal()
	addBatch(branch, 1, 1)
	gateway.publishAll(branch)
	sequence.expect("seal 2 of 0 final", "batch 3/0+1 preconfirmed")
	payments.expect("payment 3/0 preconfirmed")
}
