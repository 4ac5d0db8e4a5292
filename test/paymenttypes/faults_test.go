package paymenttypes

import (
	"context"
	"crypto/elliptic"
	"fmt"
	"math/big"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
)

const (
	// shortValidity is shorter than the outage with the void, so that voided payments and holds expire during it.
	shortValidity = 3 * time.Second
	longValidity  = 2 * time.Minute
	// orderInterval is the pause between two rounds of all payment types.
	orderInterval = 100 * time.Millisecond
	// maxVoidAttempts allows for a machine on which a seal overtakes the fault.
	maxVoidAttempts = 4
	assetSupply     = 1e12
)

// order is one payment that gives amount of asset to a receiver that nothing else pays.
type order struct {
	kind            string
	asset, receiver common.Address
	amount          int64
	// envelopes has one element for each sponsor.
	envelopes []*client.SignedEnvelope
	// firstResults are those of the sends during the faults.
	firstResults []client.Result
}

// workload sends orders of all types at a fixed rate.
type workload struct {
	*cluster
	t                           *testing.T
	ctx                         context.Context
	asset                       common.Address
	payer, passkey, suspect     account
	firstSponsor, secondSponsor account

	group  sync.WaitGroup
	mutex  sync.Mutex
	orders []*order
}

func (c *cluster) newWorkload(t *testing.T) *workload {
	w := &workload{
		cluster: c, t: t, ctx: newContext(t), payer: c.takeWallet(), passkey: createAccount(elliptic.P256()),
		suspect: c.takeWallet(), firstSponsor: c.takeWallet(), secondSponsor: c.takeWallet(),
	}
	w.asset = c.createAsset(t, w.payer, assetSupply)
	_, err := c.chain.WaitForFinal(w.ctx, c.pay(t, w.payer, newNativeCall(w.passkey.address, 1e18)).Hash)
	require.NoError(t, err)
	return w
}

// send signs unsigned, sends it through each sponsor at once, and reports whether it is paid.
func (w *workload) send(next *order, sender account, unsigned client.Envelope, sponsors ...account) bool {
	unsigned.IsSponsored = len(sponsors) > 0
	signed, err := w.chain.SignEnvelope(w.ctx, sender.key, unsigned)
	if !assert.NoError(w.t, err) {
		return false
	}
	for _, sponsor := range sponsors {
		sponsored, err := signed.Sponsor(sponsor.key, 0)
		assert.NoError(w.t, err)
		next.envelopes = append(next.envelopes, sponsored)
	}
	if len(sponsors) == 0 {
		next.envelopes = append(next.envelopes, signed)
	}
	next.firstResults = make([]client.Result, len(next.envelopes))
	var sends sync.WaitGroup
	for index, envelope := range next.envelopes {
		sends.Go(func() { next.firstResults[index] = w.chain.SendEnvelope(w.ctx, envelope) })
	}
	sends.Wait()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.orders = append(w.orders, next)
	return next.firstResults[0].IsPaid
}

func (w *workload) startRound(round int64) {
	validBefore := time.Now().Add(shortValidity)
	if round%2 == 0 {
		validBefore = time.Now().Add(longValidity)
	}
	startTransfer := func(kind string, asset common.Address, sender account, nonceKey *big.Int, sponsors ...account) {
		next := &order{kind: kind, asset: asset, receiver: createAddress(), amount: round}
		unsigned := client.Envelope{ValidBefore: validBefore, NonceKey: nonceKey, Calls: []client.Call{
			client.NewTransferCall(asset, next.receiver, big.NewInt(round), []byte(kind)),
			newNativeCall(w.firstSponsor.address, 1),
		}}
		if sender == w.suspect {
			// A payment that is refused for the freeze is settled only by its expiry.
			unsigned.ValidBefore = time.Now().Add(shortValidity)
		}
		w.group.Go(func() { w.send(next, sender, unsigned, sponsors...) })
	}
	startTransfer("two sponsors", client.NativeAsset, w.payer, nil, w.firstSponsor, w.secondSponsor)
	startTransfer("asset", w.asset, w.payer, big.NewInt(round))
	startTransfer("passkey", client.NativeAsset, w.passkey, nil)
	startTransfer("suspect", client.NativeAsset, w.suspect, nil)
	w.group.Go(func() { w.runHold(round) })
	if round%5 == 0 {
		call := client.NewFreezeCall(w.suspect.address)
		if round%10 == 0 {
			call = client.NewUnfreezeCall(w.suspect.address)
		}
		unsigned := client.Envelope{Calls: []client.Call{call}, ValidBefore: time.Now().Add(shortValidity)}
		w.group.Go(func() { w.send(&order{kind: "freeze", receiver: createAddress()}, authority, unsigned) })
	}
}

// runHold captures every second hold, and leaves the others to expire.
func (w *workload) runHold(round int64) {
	payee, id, expiresAt := createAccount(crypto.S256()), common.BigToHash(big.NewInt(round)), time.Now().Add(shortValidity)
	hold := client.Hold{Payee: payee.address, Asset: w.asset, Amount: big.NewInt(2 * round), ExpiresAt: expiresAt}
	authorization := client.Envelope{Calls: []client.Call{client.NewAuthorizeCall(id, hold)}, ValidBefore: expiresAt}
	if !w.send(&order{kind: "authorize", receiver: createAddress()}, w.payer, authorization) || round%2 == 0 {
		return
	}
	capture := client.NewCaptureCall(w.payer.address, id, big.NewInt(round))
	w.send(&order{kind: "capture", asset: w.asset, receiver: payee.address, amount: round}, payee,
		client.Envelope{Calls: []client.Call{capture}, ValidBefore: expiresAt}, w.firstSponsor)
}

// start returns a function that ends the load and waits for its sends.
func (w *workload) start() (stop func()) {
	ctx, cancel := context.WithCancel(w.ctx)
	w.group.Go(func() {
		for round := int64(1); ctxtime.Sleep(ctx, orderInterval) == nil; round++ {
			w.startRound(round)
		}
	})
	return func() {
		cancel()
		w.group.Wait()
	}
}

// testFaults checks that each payment executes at most once, and that every result of the SDK was true.
func (c *cluster) testFaults(t *testing.T) {
	w := c.newWorkload(t)
	stop := w.start()
	defer stop()
	time.Sleep(time.Second)
	killed := c.Fault("kill", "leader").Nodes[0]
	time.Sleep(time.Second)
	c.Fault("start", killed)
	c.WaitUntilPreconfirming()
	for attempt := 1; !w.causeVoid(); attempt++ {
		require.Less(t, attempt, maxVoidAttempts, "no attempt has voided a payment")
	}
	stop()

	results := w.resolveOrders()
	w.checkBalances(results)
	// The wiped nodes load another's snapshot, and the others their own.
	c.Fault("wipe", "producer-1,gateway-0")
	c.Stop()
	c.Resume()
	c.WaitUntilPreconfirming()
	w.checkResends(results)
	w.checkBalances(results)
	c.run(t, "verify")
}

// causeVoid lets one producer miss the preconfirmed payments of a block and then seal alone, and reports whether that
// has voided one.
func (w *workload) causeVoid() bool {
	genesis := w.ReadGenesis()
	getTurnOwner := func(block uint64) uint8 { return genesis.Members().GetTurnOwner(block, genesis.TurnLength) }
	var open uint64
	for open == 0 || getTurnOwner(open) == 2 || getTurnOwner(open-1) != getTurnOwner(open) {
		view, err := w.chain.WaitForFinalView(w.ctx)
		require.NoError(w.t, err)
		open = view.BlockNumber() + 1
	}
	const survivor, others = "producer-2", "producer-0,producer-1,brokers"
	w.Fault("cut", survivor, "producers,gateways")
	time.Sleep(3 * orderInterval)
	w.Fault("kill", others)
	// The gateways would give the survivor what it lacks, so the cut stays until it has sealed.
	time.Sleep(shortValidity)
	w.Fault("heal")
	w.Fault("start", others)
	w.WaitUntilPreconfirming()

	var marks []struct{ FirstIndex hexutil.Uint64 }
	require.NoError(w.t, w.chain.Call(w.ctx, &marks, "zanzibar_getVoids", hexutil.Uint64(open), hexutil.Uint64(open)))
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, sent := range w.orders {
		receipt := sent.firstResults[0].Receipt
		isPreconfirmed := receipt != nil && receipt.Confirmation == client.StatusPreconfirmed && receipt.BlockNumber == open
		if isPreconfirmed && len(marks) > 0 && receipt.TransactionIndex >= uint64(marks[0].FirstIndex) {
			return true
		}
	}
	return false
}

// forEachEnvelope calls visit concurrently.
func (w *workload) forEachEnvelope(visit func(sent *order, index int)) {
	const maxConcurrentCalls = 256
	var group errgroup.Group
	group.SetLimit(maxConcurrentCalls)
	for _, sent := range w.orders {
		for index := range sent.envelopes {
			group.Go(func() error {
				visit(sent, index)
				return nil
			})
		}
	}
	require.NoError(w.t, group.Wait())
}

// resolveOrders returns the hash with which each order has executed, or zero.
func (w *workload) resolveOrders() map[*order]common.Hash {
	executed, counts := map[*order]common.Hash{}, map[string]int{}
	w.forEachEnvelope(func(sent *order, index int) {
		first, last := sent.firstResults[index], w.chain.ResolveEnvelope(w.ctx, sent.envelopes[index])
		var hash common.Hash
		if last.IsPaid {
			hash = last.Receipt.Hash
		}
		assert.False(w.t, last.MayExecute, "%s: %v", sent.kind, last.Err)
		assert.False(w.t, first.IsSafeToSignAgain && last.IsPaid, "%s executed after %v", sent.kind, first.Err)
		if first.IsPaid && !last.IsPaid {
			status, err := w.chain.GetPaymentStatus(w.ctx, first.Receipt.Hash)
			if assert.NoError(w.t, err) {
				assert.Equal(w.t, client.StatusRejected, status.Status, "%s was confirmed, and has not executed", sent.kind)
				assert.NotEmpty(w.t, status.Voided, "%s was confirmed and rejected without a void", sent.kind)
			}
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if other, isResolved := executed[sent]; isResolved {
			assert.Equal(w.t, other, hash, "the sponsors of one payment")
		}
		executed[sent] = hash
		counts[fmt.Sprintf("%s, confirmed %t, executed %t", sent.kind, first.IsPaid, last.IsPaid)]++
	})
	w.t.Log(counts)
	for _, kind := range []string{"two sponsors", "asset", "passkey", "suspect", "freeze", "authorize", "capture"} {
		assert.Positive(w.t, counts[kind+", confirmed true, executed true"], kind)
	}
	return executed
}

// checkResends sends every envelope again, also those that have expired.
func (w *workload) checkResends(executed map[*order]common.Hash) {
	w.forEachEnvelope(func(sent *order, index int) {
		result := w.chain.SendEnvelope(w.ctx, sent.envelopes[index])
		if executed[sent] == (common.Hash{}) {
			assert.True(w.t, result.IsSafeToSignAgain, "%s: %+v", sent.kind, result)
		} else if assert.NoError(w.t, result.Err, sent.kind) {
			assert.Equal(w.t, executed[sent], result.Receipt.Hash, sent.kind)
		}
	})
}

// checkBalances also waits until every hold has ended, and requires that the asset is conserved.
func (w *workload) checkBalances(executed map[*order]common.Hash) {
	for w.getBalance(w.t, w.asset, client.HoldsAddress) != 0 {
		require.NoError(w.t, ctxtime.Sleep(w.ctx, orderInterval))
	}
	assetTotal := w.getBalance(w.t, w.asset, w.payer.address)
	for _, sent := range w.orders {
		expected := sent.amount
		if executed[sent] == (common.Hash{}) {
			expected = 0
		}
		require.Equal(w.t, expected, w.getBalance(w.t, sent.asset, sent.receiver), sent.kind)
		if sent.asset == w.asset {
			assetTotal += expected
		}
	}
	require.EqualValues(w.t, int64(assetSupply), assetTotal)
}
