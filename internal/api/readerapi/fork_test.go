package readerapi

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
	"github.com/zamora-pay/zanzibar/internal/testing/knownbug"
)

const soloBlockCount = 12

var soloFreshness = chainview.Freshness{Provisional: true}

// buildSoloChain returns a chain of provisional blocks with two payments each, and a branch from before its first.
func buildSoloChain() (solo, other *chainfixture.Branch) {
	solo = network.NewBranch()
	other = solo.Fork(solo.Head())
	solo.OpenSoloEpoch()
	addBlocks(solo, soloBlockCount, 1)
	return solo, other
}

func TestCursorWithoutAFinalBlockResumesOnAShorterChain(t *testing.T) {
	t.Parallel()
	solo, quorum := buildSoloChain()
	witness := startGateway(t, solo, Limits{})
	reader := witness.subscribe(t, "/provisional", "sequence", options{"fromBlock": soloBlockCount})
	reader.expect("batch 12/0+2 provisional", "seal 12 of 2 provisional")

	quorum.OpenQuorumEpoch()
	addBlocks(quorum, 2, 2)
	restarted := startGateway(t, quorum, Limits{})
	readers := []*testReader{reader, restarted.subscribe(t, "/provisional", "sequence", options{"cursor": reader.cursor})}
	witness.publishAll(quorum)
	for _, reader := range readers {
		reader.expect("void 12/0")
	}
	addBlocks(quorum, soloBlockCount-2, 2)
	witness.publishAll(quorum)
	restarted.publishAll(quorum)
	for _, reader := range readers {
		reader.expect("batch 12/0+2 final", "seal 12 of 2 final")
	}
}

func TestVoidDoesNotWaitForTheHeightOfASoloChain(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		extend    func(*chainfixture.Branch)
		freshness chainview.Freshness
		next      string
	}{
		"new epoch": {func(branch *chainfixture.Branch) {
			branch.OpenQuorumEpoch()
			addBlocks(branch, 1, 2)
		}, chainfixture.Fresh, "payment 1/0 final"},
		"same epoch": {func(branch *chainfixture.Branch) { addBlocks(branch, soloBlockCount-2, 2) }, chainfixture.Fresh, "payment 1/0 final"},
		"other solo producer": {func(branch *chainfixture.Branch) {
			branch.OpenSoloEpoch()
			addBlocks(branch, 1, 2)
		}, soloFreshness, "payment 1/0 provisional"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			solo, other := buildSoloChain()
			start := options{"addresses": getAddresses(1)}
			start["cursor"] = startGateway(t, solo, Limits{}).subscribe(t, "/provisional", "payments", start).expectHeartbeats(1).Checkpoint
			test.extend(other)
			gateway := startGateway(t, other, Limits{})
			gateway.SetFreshness(test.freshness)
			gateway.subscribe(t, "/provisional", "payments", start).expect("void 1/0", test.next)
		})
	}
}

func TestGatewayThatLagsOnTheSameSoloChainSendsNoVoid(t *testing.T) {
	t.Parallel()
	solo, _ := buildSoloChain()
	cursor := startGateway(t, solo, Limits{}).subscribe(t, "/provisional", "sequence", nil).expectHeartbeats(1).Checkpoint
	behind := startGateway(t, solo, Limits{})
	behind.SetFreshness(soloFreshness)
	behind.Publish(solo, solo.Blocks[soloBlockCount-2].SealEntry())
	reader := behind.subscribe(t, "/provisional", "sequence", options{"cursor": cursor})
	reader.expectHeartbeats(2)
	addBlocks(solo, 1, 1)
	behind.publishAll(solo)
	reader.expect("batch 13/0+2 provisional")
}

func TestGatewayThatNeverSawAPaymentNamesItsVoid(t *testing.T) {
	t.Parallel()
	abandoned := network.NewBranch()
	solo := abandoned.Fork(abandoned.Head())
	// The voids fill several windows.
	const paymentCount = 3000
	for range paymentCount {
		addBatch(abandoned, 1, 1)
	}
	reader := startGateway(t, abandoned, Limits{}).subscribe(t, "/", "payments", options{"addresses": getAddresses(1), "fromBlock": 1})
	var openPayments []options
	for range paymentCount {
		received := reader.readEvent()
		openPayments = append(openPayments,
			options{"hash": received.Hash, "blockNumber": received.BlockNumber, "transactionIndex": received.TransactionIndex})
	}
	solo.OpenSoloEpoch()
	solo.Seal()
	resumed := startGateway(t, solo, Limits{}).subscribe(t, "/", "payments",
		options{"addresses": getAddresses(1), "cursor": reader.cursor, "openPayments": openPayments})
	for index := paymentCount - 1; index >= 0; index-- {
		next := resumed.readEvent()
		require.Equal(t, fmt.Sprintf("payment 1/%d void", index), next.String())
		require.Equal(t, openPayments[index]["hash"], next.Hash)
	}
	resumed.expect("void 1/0")
}

func TestKnownIssueCursorAloneNamesNoVoidPayment(t *testing.T) {
	t.Parallel()
	abandoned := network.NewBranch()
	solo := abandoned.Fork(abandoned.Head())
	addBatch(abandoned, 1, 1)
	start := options{"addresses": getAddresses(1), "fromBlock": 1}
	reader := startGateway(t, abandoned, Limits{}).subscribe(t, "/", "payments", start)
	reader.expect("payment 1/0 preconfirmed")
	solo.OpenSoloEpoch()
	solo.Seal()
	start = options{"addresses": getAddresses(1), "cursor": reader.cursor}
	next := startGateway(t, solo, Limits{}).subscribe(t, "/", "payments", start).readEvent().String()
	knownbug.ExpectFailure(t, "api-14", func() error {
		if next == "void 1/0" {
			return errors.New("the subscriber gets only the void of the position")
		}
		require.Equal(t, "payment 1/0 void", next)
		return nil
	})
}
