package simulator

import (
	"context"
	"errors"
	"math/big"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

func TestRandomSeedsWithPaymentTypes(t *testing.T) {
	if isRaceEnabled {
		t.Skip("a run has one goroutine, so the race detector only slows it")
	}
	t.Parallel()
	for firstSeed, seedCount := range map[uint64]uint64{
		0: 160, FirstActivationSeed: 8, FirstRecoverySeed: 8, FirstFiveProducerSeed: 24,
	} {
		if testing.Short() {
			seedCount /= 8
		}
		ctx, cancel := context.WithCancel(t.Context())
		t.Log(RunSeeds(ctx, FirstPaymentTypesSeed+firstSeed, seedCount, runtime.GOMAXPROCS(0), func(result Result) {
			t.Errorf("seed %d: %v", result.Seed, result.Violation)
			cancel()
		}))
		cancel()
	}
}

// enableAuthority gives a scenario the authority and the checks of the payment types, but not their random load.
func enableAuthority(parameters *settings) {
	parameters.hasPaymentTypes = true
	parameters.hasOnlyPlainLoad = true
	parameters.allowsVoids = true
	parameters.paymentPeriod = 50 * millisecond
	parameters.walletCount = 16
}

// waitForAnswer makes one call for p, and returns it once it has ended.
func (s scenario) waitForAnswer(n *node, p *payment) *call {
	s.t.Helper()
	s.submit(n, chainview.GoalSealed, 5*time.Second, p)
	made := p.calls[len(p.calls)-1]
	s.waitUntil("the call ends", 6*time.Second, func() bool { return made.endedAt != 0 })
	return made
}

func TestOtherHashOfAnIntentNamesTheOneThatExecuted(t *testing.T) {
	t.Parallel()
	for _, windowBytes := range []int{1, 1 << 30} {
		s := newScenario(t, 1, func(parameters *settings) {
			enableAuthority(parameters)
			parameters.limits.WindowBytes = windowBytes
		})
		wallets, gateway := s.clients.wallets, s.drawNode(s.gateways)
		expiring := s.draftEnvelope(4, newNativeCall(wallets[2], 5))
		expiring.IsSponsored = true
		keyed := expiring
		keyed.NonceKey.SetUint64(9)
		keyed.Nonce = 0
		var executed []*payment
		for _, content := range []envelope.Envelope{expiring, keyed} {
			executed = append(executed, s.newEnvelope(wallets[1], wallets[3], content))
			require.NoError(t, s.waitForAnswer(gateway, executed[len(executed)-1]).err)
		}
		// The second round comes after the expiry, when the ledger no longer knows the expiring nonce.
		for range 2 {
			for _, first := range executed {
				other := s.newEnvelope(wallets[1], wallets[4], *first.Envelope.Envelope)
				invalid, isInvalid := errors.AsType[*chainview.InvalidPaymentError](s.waitForAnswer(gateway, other).err)
				require.True(t, isInvalid)
				require.Equal(t, first.Hash, invalid.ExecutedHash, invalid.Message)
				resend := s.waitForAnswer(s.drawNode(s.gateways), first)
				require.NoError(t, resend.err)
				require.Equal(t, first.finalSlot, resend.record.Slot)
			}
			s.advance(6 * time.Second)
		}
		late := s.newEnvelope(wallets[1], nil, s.draftEnvelope(0, newNativeCall(wallets[2], 5)))
		s.advance(2 * time.Second)
		require.ErrorContains(t, s.waitForAnswer(gateway, late).err, rule.ErrExpired.Error())
		s.end()
	}
}

// voidPayments preconfirms payments, and loses both producers that hold them. It runs whileSolo, and then lets them
// return once the survivor's blocks void the payments.
func (s scenario) voidPayments(payments []*payment, whileSolo func(survivor *node)) {
	s.t.Helper()
	survivor := s.findFollower()
	healProducers := s.cut(survivor.toSet(), s.producers, false)
	healLog := s.cut(survivor.toSet(), s.gateways, false)
	leader := s.findLeader()
	for _, p := range payments {
		require.Equal(s.t, chainview.StatusPreconfirmed, s.waitForAnswer(leader, p).record.Status)
	}
	others := s.producers &^ survivor.toSet()
	start := s.applyToEach(others, (*node).stop)
	s.clients.avoided = others
	s.advance(2 * time.Second)
	whileSolo(survivor)
	s.advance(4 * time.Second)
	healProducers()
	start()
	s.advance(time.Second)
	healLog()
	s.clients.avoided = 0
	s.end()
}

func TestVoidedPaymentThatHasExpiredIsRejected(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, enableAuthority)
	wallets := s.clients.wallets
	short := s.newEnvelope(wallets[1], nil, s.draftEnvelope(3, newNativeCall(wallets[2], 5)))
	long := s.newEnvelope(wallets[1], nil, s.draftEnvelope(60, newNativeCall(wallets[2], 5)))
	s.voidPayments([]*payment{short, long}, func(*node) {})
	require.Equal(t, "expired", short.rejection)
	require.True(t, long.isFinal())
	require.NotEqual(t, long.calls[0].record.Slot, long.finalSlot)
}

func TestVoidedPaymentIsRejectedAfterItsOtherHashOrAFreeze(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, enableAuthority)
	wallets := s.clients.wallets
	content := s.draftEnvelope(60, newNativeCall(wallets[2], 5))
	content.IsSponsored = true
	first, other := s.newEnvelope(wallets[1], wallets[3], content), s.newEnvelope(wallets[1], wallets[4], content)
	stolen := s.newEnvelope(wallets[5], nil, s.draftEnvelope(60, newNativeCall(wallets[2], 5)))
	freeze := s.newEnvelope(wallets[0], nil,
		s.draftEnvelope(60, newCall(contract.AuthorityAddress, contract.Authority, "freeze", wallets[5].address)))
	s.voidPayments([]*payment{first, stolen}, func(survivor *node) {
		require.NoError(t, s.waitForAnswer(survivor, other).err)
		require.NoError(t, s.waitForAnswer(survivor, freeze).err)
	})
	require.Equal(t, other.Hash, rule.ParseExecutedHash(first.rejection), first.rejection)
	require.True(t, strings.HasPrefix(stolen.rejection, rule.ErrFrozen.Error()), stolen.rejection)
}

// The first fee payer is frozen during the void. The status "rejected" lets the sender sign again, so nobody who has
// the signed bytes may execute them with another fee payer.
func TestRejectedIntentExecutesWithNoOtherFeePayer(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, enableAuthority)
	wallets := s.clients.wallets
	content := s.draftEnvelope(60, newNativeCall(wallets[2], 5))
	content.IsSponsored = true
	first := s.newEnvelope(wallets[1], wallets[3], content)
	freeze := s.newEnvelope(wallets[0], nil,
		s.draftEnvelope(60, newCall(contract.AuthorityAddress, contract.Authority, "freeze", wallets[3].address)))
	s.voidPayments(
		[]*payment{first},
		func(survivor *node) { require.NoError(t, s.waitForAnswer(survivor, freeze).err) },
	)
	gateway := s.drawNode(s.gateways)
	require.ErrorContains(t, s.waitForAnswer(gateway, first).err, rule.ErrRejected.Error())
	other := s.newEnvelope(wallets[1], wallets[4], content)
	require.ErrorContains(t, s.waitForAnswer(gateway, other).err, "rejected with another hash")
	content.Nonce++
	require.NoError(t, s.waitForAnswer(gateway, s.newEnvelope(wallets[1], wallets[4], content)).err)
}

// A solo producer expires no hold, but its timestamps pass expiresAt, so the voided capture cannot execute again.
func TestVoidedCaptureIsRejectedIfItsHoldHasExpired(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, enableAuthority)
	payer, payee := s.clients.wallets[1], s.clients.wallets[2]
	var captures []*payment
	for index, seconds := range []uint64{4, 25} {
		id := common.Hash{byte(index)}
		authorize := s.newEnvelope(payer, nil, s.draftEnvelope(60, newCall(contract.HoldsAddress, contract.Holds,
			"authorize", id, payee.address, common.Address{}, big.NewInt(50), s.estimateUnixTime()+seconds)))
		require.NoError(t, s.waitForAnswer(s.findLeader(), authorize).err)
		captures = append(captures, s.newEnvelope(payee, nil, s.draftEnvelope(60,
			newCall(contract.HoldsAddress, contract.Holds, "capture", payer.address, id, big.NewInt(30)))))
	}
	s.advance(100 * millisecond)
	s.voidPayments(captures, func(*node) {})
	require.True(t, strings.HasPrefix(captures[0].rejection, rule.ErrInvalidHold.Error()), captures[0].rejection)
	require.True(t, captures[1].isFinal())
	held, _ := finalState{s.history.finalState}.GetAccount(contract.HoldsAddress)
	require.Zero(t, held)
}

// The payer has signed two holds with one ID, and each chain executes another. The capture keeps its hash and its slot.
func TestCaptureWithOtherAmountsAtItsSlotIsVoid(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 1, func(parameters *settings) {
		enableAuthority(parameters)
		parameters.paymentPeriod = time.Hour
	})
	payer, payee, id := s.clients.wallets[1], s.clients.wallets[2], common.Hash{1}
	var holds []*payment
	for _, amount := range []int64{50, 40} {
		authorize := newCall(contract.HoldsAddress, contract.Holds,
			"authorize", id, payee.address, common.Address{}, big.NewInt(amount), s.estimateUnixTime()+60)
		holds = append(holds, s.newEnvelope(payer, nil, s.draftEnvelope(60, authorize)))
	}
	capture := s.newEnvelope(payee, nil, s.draftEnvelope(60,
		newCall(contract.HoldsAddress, contract.Holds, "capture", payer.address, id, big.NewInt(30))))
	survivor := s.findFollower()
	healProducers, healLog := s.cut(survivor.toSet(), s.producers, false), s.cut(survivor.toSet(), s.gateways, false)
	s.submit(survivor, chainview.GoalSealed, 5*time.Second, holds[1], capture)
	leader := s.findLeader()
	s.waitForAnswer(leader, holds[0])
	promised := s.waitForAnswer(leader, capture).record
	require.Equal(t, chainview.StatusPreconfirmed, promised.Status)
	start := s.applyToEach(s.producers&^survivor.toSet(), (*node).stop)
	s.advance(6 * time.Second)
	healProducers()
	start()
	s.advance(time.Second)
	healLog()
	s.paymentPeriod = 50 * millisecond
	s.generateLoad()
	s.end()

	require.Equal(t, promised.Slot, capture.finalSlot)
	for n := range s.iterate(s.producers | s.gateways) {
		record, _ := n.follower.machine.Replica().GetPayment(capture.Hash, false)
		require.Equal(t, []chain.Slot{promised.Slot}, record.Voided, n)
	}
}
