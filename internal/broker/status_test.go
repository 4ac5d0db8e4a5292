package broker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

func TestBrokerWithoutItsKeySendsNothingUnsignedAndSaysSo(t *testing.T) {
	b, blocks := newRecoveredBroker(1)
	signer := b.Signer
	b.Signer, b.sent = chain.NullSigner{}, nil
	b.receiveEntries(honestGateway, blocks[0][0])
	b.HandleMessage(b.now, honestGateway, &wire.LogRead{})
	b.stepAndWrite()
	require.Empty(t, b.sent)
	require.Contains(t, b.GetStatus(b.now).Impairment, "signing key")

	b.Signer = signer
	b.receiveEntries(honestGateway, blocks[0][0])
	b.stepAndWrite()
	require.Equal(t, []chain.Position{blocks[0][0].Position()}, b.listAcked())
	require.Empty(t, b.GetStatus(b.now).Impairment)
}

func TestBrokerThatIsCutOffIsImpaired(t *testing.T) {
	b, blocks := newRecoveredBroker(2 + maxLagBlockCount)
	b.receiveEntries(honestGateway, blocks[0]...)
	b.stepAndWrite()
	advance := func(peerTip *chain.Entry, peerCount uint8) string {
		for range 4 {
			b.now += time.Second
			b.stepAndWrite()
			b.receiveReports(peerTip.Position(), peerCount)
		}
		return b.GetStatus(b.now).Impairment
	}
	require.Empty(t, advance(blocks[0][2], 4), "the whole log is idle")
	require.Contains(t, advance(blocks[0][2], 2), "hears no gateway", "three brokers are cut off together")
	last := blocks[len(blocks)-1]
	require.Contains(t, advance(last[0], 4), "does not get the entries")
	b.receiveEntries(honestGateway, last[0])
	require.Empty(t, b.GetStatus(b.now).Impairment)

	b.Step(b.now)
	b.now += 2 * impairmentTimeout
	b.receiveReports(last[0].Position(), 4)
	require.Contains(t, b.GetStatus(b.now).Impairment, "its disk")
}

func TestBrokerWithUnconfirmedKeysIsImpaired(t *testing.T) {
	b, blocks := newRecoveredBroker(1)
	b.receiveEntries(honestGateway, blocks[0]...)
	b.stepAndWrite()
	isConfirmed := false
	b.AreKeysConfirmed = func(monotime.Time) bool { return isConfirmed }
	b.now += 2 * impairmentTimeout
	// Only the probes of one gateway still reach the machine.
	b.HandleMessage(b.now, honestGateway, &wire.Probe{})
	b.stepAndWrite()
	require.Contains(t, b.GetStatus(b.now).Impairment, "confirm its keys")

	isConfirmed = true
	require.Empty(t, b.GetStatus(b.now).Impairment)
}
