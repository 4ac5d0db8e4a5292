package simulator

import (
	"crypto/ecdsa"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/state/allocation"
	"github.com/zamora-pay/zanzibar/internal/state/commitment"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

const (
	openingBalance = 1_000_000_000_000_000_000
	largeMemoBytes = 120 << 10
	// minCallTimeout is how long a call with a shorter timeout may wait for a verdict. maxCallOverrun covers the period of the timers.
	minCallTimeout = 400 * time.Millisecond
	maxCallOverrun = 100 * time.Millisecond
)

type wallet struct {
	address   common.Address
	nextNonce uint64
	// key is nil unless settings.hasRealSignatures.
	key *ecdsa.PrivateKey
}

// usesProvisionalPath is true for half of the wallets. Only their payments get into solo blocks while no quorum is in reach.
func (w *wallet) usesProvisionalPath() bool { return w.address[common.AddressLength-1]%2 == 0 }

// getGoal returns the goal of eth_sendRawTransactionSync on the wallet's path.
func (w *wallet) getGoal() chainview.Goal {
	if w.usesProvisionalPath() {
		return chainview.GoalSealed
	}
	return chainview.GoalConfirmed
}

// payment is one signed payment, with what happened to it.
type payment struct {
	*chain.Payment
	sender *wallet
	calls  []*call
	// batches holds the entries that sequenced the payment, in any chain.
	batches    []*entryRecord
	finalSlot  chain.Slot
	isRejected bool
	// rejection is the reason in the first final rejection notice.
	rejection string
	// acceptedAt is the time of the first call or status that reported acceptance, and resolvedAt that of the outcome.
	acceptedAt, resolvedAt time.Duration
	// hasProvisionalReceipt is set once a call has ended with one. That is no acceptance.
	hasProvisionalReceipt bool
}

func (p *payment) String() string { return fmt.Sprintf("%x", p.Hash[:4]) }

func (p *payment) isFinal() bool { return p.finalSlot.Block != 0 }

// call is one submission of a payment to one node.
type call struct {
	payment            *payment
	node               *node
	goal               chainview.Goal
	timeout            time.Duration
	startedAt, endedAt time.Duration
	record             chainview.PaymentRecord
	err                error
}

func (c *call) isAccepted() bool {
	return c.endedAt != 0 && (c.err == nil && !c.hasProvisionalReceipt() || errors.Is(c.err, chainview.ErrNotConfirmed))
}

func (c *call) hasProvisionalReceipt() bool {
	return c.err == nil && c.goal == chainview.GoalSealed && c.record.Status == chainview.StatusProvisional
}

// isRefused reports whether the client was told that the call did not take the payment.
func (c *call) isRefused() bool {
	return c.err != nil && !c.isAccepted() && !errors.Is(c.err, chainview.ErrOutcomeUnknown)
}

// clients are the wallets, and the record of what they sent and were told.
type clients struct {
	wallets  []*wallet
	payments []*payment
	byHash   map[common.Hash]*payment
	// avoided holds the nodes that get no payments.
	avoided                nodeSet
	isStopped              bool
	readCount, statusCount int
	// handOffCount counts the calls that a light gateway has repeated on the full one.
	handOffCount int
	// lightPromises holds the preconfirmations of light gateways until their block is final on the full one.
	lightPromises []*lightPromise
}

// createWallets funds the wallets in the genesis, and returns the opening state.
func (c *cluster) createWallets() *ledger.Ledger {
	state := ledger.New(c.genesis)
	c.clients.byHash = map[common.Hash]*payment{}
	for range c.walletCount {
		funded := c.newWallet()
		c.clients.wallets = append(c.clients.wallets, funded)
		if err := state.Fund(funded.address, uint256.NewInt(openingBalance)); err != nil {
			panic(err)
		}
	}
	if c.hasPaymentTypes {
		c.genesis.Authority = c.clients.wallets[0].address
	}
	lattice := commitment.ComputeLattice(state)
	c.genesis.State, c.genesis.TotalSupply = lattice[:], state.GetTotalSupply()
	return state
}

func (c *cluster) newWallet() *wallet {
	if c.hasRealSignatures {
		key := allocation.DeriveDevnetKey(c.random.Uint64())
		return &wallet{address: crypto.PubkeyToAddress(key.PublicKey), key: key}
	}
	return &wallet{address: common.BytesToAddress(binary.BigEndian.AppendUint64(nil, c.random.Uint64()))}
}

// newPayment returns a well-formed payment with a preset sender. A serial number makes it unique: that is its signature,
// or, if the wallet has a key, a surplus of its gas limit.
func (c *cluster) newPayment(sender *wallet, nonce uint64, to common.Address, value uint64, memoBytes int) *payment {
	const protectedVOffset = 35
	memo, serial := make([]byte, memoBytes), uint64(len(c.clients.payments)+1)
	gasPrice, gas := c.drawGasPrice(), chain.ComputeGasUsed(memo, 0, 0)
	raw := chain.MustEncodeRLP([]any{
		nonce, gasPrice, gas, to, value, memo, protectedVOffset + 2*c.genesis.ChainID, serial, uint64(1),
	})
	if sender.key != nil {
		signer := types.NewEIP155Signer(new(big.Int).SetUint64(c.genesis.ChainID))
		raw = must(types.MustSignNewTx(sender.key, signer, &types.LegacyTx{
			Nonce: nonce, GasPrice: new(big.Int).SetUint64(gasPrice), Gas: gas + serial, To: &to,
			Value: new(big.Int).SetUint64(value), Data: memo,
		}).MarshalBinary())
	}
	content := must(chain.ParsePayment(c.genesis, raw))
	content.Sender = sender.address
	p := &payment{Payment: content, sender: sender}
	c.clients.payments, c.clients.byHash[content.Hash] = append(c.clients.payments, p), p
	return p
}

// newTransfer returns the next payment of sender, to a random wallet.
func (c *cluster) newTransfer(sender *wallet, memoBytes int) *payment {
	account, _ := c.history.finalState.GetAccount(sender.address, c.history.finalState.Checkpoint())
	sender.nextNonce = max(sender.nextNonce, account.Nonce) + 1
	return c.newPayment(sender, sender.nextNonce-1, drawElement(c.random, c.clients.wallets...).address, 1+c.random.Uint64N(1000), memoBytes)
}

func (c *cluster) generateLoad() {
	c.runAfter(c.drawDuration(0, 2*c.paymentPeriod), c.generateLoad)
	if c.clients.isStopped {
		return
	}
	sender := drawElement(c.random, c.clients.wallets...)
	if c.hasPaymentTypes && !c.hasOnlyPlainLoad && c.drawPercent(paymentTypesPercent) {
		c.submitPaymentType(sender)
	} else if !c.drawPercent(c.irregularPercent) || len(c.clients.payments) == 0 {
		c.submitAnywhere(c.newTransfer(sender, c.memoBytes))
	} else {
		c.submitIrregular(sender)
	}
	if n := c.drawNode(c.producers | c.gateways); n.incarnation != nil && n.follower != nil {
		c.startRead(n.follower)
	}
}

func (c *cluster) submitIrregular(sender *wallet) {
	submitLater := func(p *payment) {
		c.runAfter(c.drawDuration(0, drawElement(c.random, time.Millisecond, 100*time.Millisecond, 2500*time.Millisecond)), func() {
			if !c.clients.isStopped {
				c.submitAnywhere(p)
			}
		})
	}
	first := drawElement(c.random, c.clients.payments...)
	switch kind := c.random.IntN(200); {
	case kind < 40: // An old payment again.
	case kind < 80: // The same bytes to two nodes.
		first = c.newTransfer(sender, 0)
		submitLater(first)
	case kind < 120: // Two payments with one nonce.
		first = c.newTransfer(sender, 0)
		submitLater(c.newPayment(sender, first.Nonce, sender.address, 1, 0))
	case kind < 160: // Two payments out of order.
		submitLater(c.newTransfer(sender, 0))
		first = c.newTransfer(sender, 0)
	case kind < 199: // A payment ahead of the money that funds it, which may never come.
		unfunded := c.newWallet()
		first = c.newPayment(unfunded, 0, sender.address, 1, 0)
		if c.drawPercent(70) {
			sender.nextNonce++
			submitLater(c.newPayment(sender, sender.nextNonce-1, unfunded.address, openingBalance/1000, 0))
		}
	default:
		c.submitLargeBurst(c.drawNode(c.gateways), 4)
		return
	}
	c.submitAnywhere(first)
}

// submitLargeBurst sends count payments of largeMemoBytes from one wallet to n.
func (c *cluster) submitLargeBurst(n *node, count int) (burst []*payment) {
	sender := drawElement(c.random, c.clients.wallets...)
	for range count {
		burst = append(burst, c.newTransfer(sender, largeMemoBytes))
	}
	c.submit(n, chainview.GoalConfirmed, 5*time.Second, burst...)
	return burst
}

func (c *cluster) submitAnywhere(p *payment) {
	goal, timeout := p.sender.getGoal(), 5*time.Second
	if c.drawPercent(c.irregularPercent) {
		goal = drawElement(c.random, chainview.GoalAccepted, chainview.GoalSealed, chainview.GoalConfirmed)
		timeout = drawElement(c.random, 100*time.Millisecond, time.Second, 3*time.Second)
	}
	c.submit(c.drawNode((c.producers|c.gateways)&^c.clients.avoided), goal, timeout, p)
}

// submit makes one call for each of payments, unless n does not accept connections.
func (c *cluster) submit(n *node, goal chainview.Goal, timeout time.Duration, payments ...*payment) {
	if n.incarnation == nil || n.follower == nil {
		payments[0].releaseNonce()
		return
	}
	f := n.follower
	var calls []*call
	var submissions []*chainview.Submission
	for _, p := range payments {
		made := &call{payment: p, node: n, goal: goal, timeout: timeout, startedAt: c.now}
		calls, p.calls, f.calls = append(calls, made), append(p.calls, made), append(f.calls, made)
		if c.tracer.Output != nil {
			c.trace("client sends %s (wallet %x, nonce %d, goal %d, timeout %s) to %s", p, p.Sender[16:], p.Nonce, goal, timeout, n)
		}
		submissions = append(submissions, &chainview.Submission{
			Payment: p.Payment, Goal: goal, Timeout: timeout, AllowsSolo: goal == chainview.GoalSealed || goal == chainview.GoalAccepted && p.sender.usesProvisionalPath(),
			Done: func(record chainview.PaymentRecord, err error) { c.finishCall(f, made, record, err) },
		})
	}
	f.process.post(0, func(now monotime.Time) {
		for _, submission := range submissions {
			f.machine.Submit(now, submission)
		}
		f.runAfterVisible(max(timeout, minCallTimeout)+timeout/50+maxCallOverrun, func() {
			// The process may have been paused until now, so it gets one more step.
			f.process.post(monitorPeriod, func(monotime.Time) { c.checkCallsEnded(calls) })
		})
	})
}

func (c *cluster) finishCall(f *follower, made *call, record chainview.PaymentRecord, err error) {
	p := made.payment
	if made.endedAt != 0 {
		c.fail(CheckAnswer, "%s answered one call for payment %s twice", f.node, p)
	}
	made.endedAt, made.record, made.err = c.now, record, err
	f.calls = slices.DeleteFunc(f.calls, func(other *call) bool { return other == made })
	if c.tracer.Output != nil {
		c.trace("%s answers %s: %s %v, error %v", f.node, p, record.Status, record.Slot, err)
	}
	if _, needsReplica := errors.AsType[*chainview.NeedsReplicaError](err); needsReplica && c.tryHandOff(made) {
		return
	}
	c.checkAnswer(f, made)
	if record.Status == chainview.StatusPreconfirmed {
		f.preconfirmedAt = max(f.preconfirmedAt, made.startedAt)
		c.recordPromise(f, &promise{payment: p, slot: record.Slot})
		certificate := f.machine.Replica().GetCertificates(record.Slot.Block).Attached
		f.proofs.owed = append(f.proofs.owed, promise{payment: p, slot: record.Slot, certificate: certificate})
	}
	switch {
	case made.isAccepted() && p.acceptedAt == 0:
		// Every barrier covers a preconfirmed payment, so lookups of it would only slow the run.
		if p.acceptedAt = c.now; record.Status != chainview.StatusPreconfirmed {
			c.lookUpAcceptedPayment(p)
		}
	case made.hasProvisionalReceipt():
		p.hasProvisionalReceipt = true
		c.lookUpAcceptedPayment(p)
	case made.isAccepted() || c.clients.isStopped:
	case !made.isRefused() || errors.Is(err, chainview.ErrUnavailable) && c.drawPercent(50):
		c.runAfter(c.drawDuration(0, 100*time.Millisecond), func() { c.submitAnywhere(p) })
	default:
		p.releaseNonce()
	}
}

// releaseNonce lets the sender reuse the nonce of a payment that did not enter the chain.
func (p *payment) releaseNonce() {
	if p.acceptedAt == 0 && len(p.batches) == 0 && p.UsesAccountNonce() {
		p.sender.nextNonce = min(p.sender.nextNonce, p.Nonce)
	}
}

// dropCalls handles the clients of a node that has stopped. Their payments may still be in transit, so they send the same bytes to another node.
func (f *follower) dropCalls() {
	c := f.node.cluster
	for _, dropped := range f.calls {
		c.runAfter(0, func() {
			if others := (c.producers | c.gateways) &^ c.clients.avoided &^ f.node.toSet(); others != 0 && !c.clients.isStopped {
				c.submit(c.drawNode(others), dropped.payment.sender.getGoal(), 5*time.Second, dropped.payment)
			}
		})
	}
}

func (c *cluster) startRead(f *follower) {
	h := &c.history
	recent := c.clients.payments[max(0, len(c.clients.payments)-16):]
	read := barrierRead{startedAt: f.node.readClock(), committed: h.shownCommitted, height: h.shownHeight, payment: drawElement(c.random, recent...)}
	f.process.post(1, func(now monotime.Time) {
		f.reads = append(f.reads, read)
		f.startStatusLookups(now, read.payment, c.clients.payments[c.clients.readCount%len(c.clients.payments)])
		f.startStatusLookups(now, f.listMissingPayments()...)
		f.machine.RequestBarrier(read.startedAt)
	})
}
