package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

// The intents use the devnet wallets from Plan.WalletCount on: issuers, sponsors, and then customers.
const (
	// IntentWalletCount is the number of those wallets.
	IntentWalletCount = 96
	assetCount        = 2
	sponsorCount      = 8
	// The last freezableCount customers get frozen.
	freezableCount = 16
	passkeyCount   = 16
	// authorityWallet also sends plain load, so its intents have sponsors and expiring nonces.
	authorityWallet = 0

	openingAssetBalance = 2000
	maxAssetAmount      = 400
	maxNativeAmount     = 1e15
	maxCallCount        = 256
	// intentsPerFlow is the mean, rounded.
	intentsPerFlow = 2
)

// ListIntentWallets returns the addresses of the funded wallets that send the intents of plan.
func ListIntentWallets(plan record.Plan) (addresses []common.Address) {
	for index := range IntentWalletCount {
		addresses = append(addresses, getWalletAddress(uint32(plan.WalletCount+index)))
	}
	return addresses
}

func (w *intentWorker) getIssuer(asset byte) uint32 {
	return uint32(w.shard.plan.WalletCount + int(asset) - 1)
}

func (w *intentWorker) drawFreezableWallet() uint32 {
	return uint32(w.shard.plan.WalletCount + IntentWalletCount - 1 - rand.IntN(freezableCount))
}

func (w *intentWorker) drawSponsor() uint32 {
	if rand.IntN(20) == 0 {
		return w.drawFreezableWallet()
	}
	return uint32(w.shard.plan.WalletCount + assetCount + rand.IntN(sponsorCount))
}

// getIntentWallet returns a funded wallet for an index below IntentWalletCount, and else a passkey wallet.
func getIntentWallet(plan record.Plan, index int) uint32 {
	if index >= IntentWalletCount {
		return uint32(firstPasskeyWallet + index)
	}
	return uint32(plan.WalletCount + index)
}

func (w *intentWorker) drawWallet() uint32 {
	return getIntentWallet(w.shard.plan, rand.IntN(IntentWalletCount+passkeyCount))
}

// drawTransfer returns a transfer of an asset with a number from firstAsset on.
func (w *intentWorker) drawTransfer(function record.Function, firstAsset byte) record.Operation {
	o := record.Operation{
		Function: function, Asset: firstAsset + rand.N(assetCount+1-firstAsset),
		To: getWalletAddress(w.drawWallet()), Amount: 1 + rand.Uint64N(maxAssetAmount),
	}
	if o.Asset == 0 {
		o.Amount = 1 + rand.Uint64N(maxNativeAmount)
	}
	if function == record.Transfer && rand.IntN(2) == 0 {
		o.Memo = fmt.Appendf(nil, "order %026d", rand.Uint32())
	}
	return o
}

func (w *intentWorker) drawTransfers() (operations []record.Operation) {
	if rand.IntN(400) == 0 {
		for range maxCallCount - rand.IntN(2)*rand.IntN(maxCallCount) {
			// A sponsor is never frozen.
			o := w.drawTransfer(record.Transfer, 0)
			o.To, o.Amount = getWalletAddress(getIntentWallet(w.shard.plan, assetCount+rand.IntN(sponsorCount))), 1
			operations = append(operations, o)
		}
		return operations
	}
	for range 1 + rand.IntN(2)*rand.IntN(4) {
		operations = append(operations, w.drawTransfer(record.Transfer, 0))
	}
	return operations
}

// sendUntilSequenced signs operations again after each failure, so they must be safe to repeat.
func (w *intentWorker) sendUntilSequenced(sender uint32, operations ...record.Operation) {
	for !w.sendIntent(sender, operations...).IsSequenced() && sleepFor(w.ctx, retryDelay) {
	}
}

// createAssets runs before the first fault.
func (w *intentWorker) createAssets() {
	var creations []record.Operation
	for asset := byte(1); asset <= assetCount; asset++ {
		issuer := getWalletAddress(w.getIssuer(asset))
		creations = append(creations, record.Operation{Function: record.CreateAsset, Asset: asset, To: issuer})
	}
	w.sendUntilSequenced(authorityWallet, creations...)
	for asset := byte(1); asset <= assetCount; asset++ {
		var mints []record.Operation
		for index := range IntentWalletCount + passkeyCount {
			to := getWalletAddress(getIntentWallet(w.shard.plan, index))
			mint := record.Operation{Function: record.Mint, Asset: asset, To: to, Amount: openingAssetBalance}
			mints = append(mints, mint)
		}
		w.sendUntilSequenced(w.getIssuer(asset), mints...)
	}
}

// generateIntents starts flows as Poisson arrivals, and returns when the load and all flows have ended.
func (w *intentWorker) generateIntents(ctx context.Context) {
	plan := w.shard.plan
	ctx, cancel := context.WithTimeout(ctx, time.Duration(plan.StartAt-record.Now())+plan.Duration)
	defer cancel()
	w.ctx = ctx
	w.createAssets()
	w.flows.Go(func() { w.shard.pollState(ctx, w) })
	for at := max(plan.StartAt, record.Now()); sleepFor(ctx, time.Duration(at-record.Now())); {
		at += int64(rand.ExpFloat64() * intentsPerFlow / plan.IntentRate * float64(time.Second))
		w.flows.Go(w.runRandomFlow)
	}
	w.flows.Wait()
}

func (w *intentWorker) runRandomFlow() {
	switch draw := rand.Float64(); {
	case draw < 0.35:
		w.sendIntent(w.drawWallet(), w.drawTransfers()...)
	case draw < 0.6:
		w.runNonceFlow()
	case draw < 0.8:
		w.runHoldFlow()
	case draw < 0.9:
		w.runAllowanceFlow()
	case draw < 0.97:
		o := w.drawTransfer(record.Mint, 1)
		if rand.IntN(3) == 0 {
			o.Function, o.To = record.Burn, common.Address{}
		}
		w.sendIntent(w.getIssuer(o.Asset), o)
	case draw < 0.98:
		// Most of these senders lack the right.
		freeze := record.Operation{Function: record.Freeze, From: getWalletAddress(w.drawFreezableWallet())}
		w.sendIntent(w.drawWallet(), []record.Operation{freeze, w.drawTransfer(record.Mint, 1)}[rand.IntN(2)])
	case draw < 0.98+min(0.02, 2/w.shard.plan.IntentRate):
		w.runFreezeFlow()
	}
}

// runNonceFlow pipelines up to three nonces of one key, of which one may be signed twice.
func (w *intentWorker) runNonceFlow() {
	sender, key := w.drawWallet(), rand.Uint64N(nonceKeyCount)
	sequence := [2]uint64{uint64(sender), key}
	if _, isBusy := w.busySequences.LoadOrStore(sequence, true); isBusy {
		return
	}
	defer w.busySequences.Delete(sequence)
	read := record.Operation{Function: record.GetNonce, From: getWalletAddress(sender), Key: key}
	nonce := parseStateValue(read, w.shard.pickReadConnection().callMethod(encodeStateRead(read, "pending")))
	if nonce == nil {
		return
	}
	var outcomes []<-chan record.Outcome
	connectionIndex := rand.IntN(len(w.shard.sendConnections))
	for offset := range 1 + rand.Uint64N(3) {
		for copyIndex := range 1 + rand.IntN(10)/9 {
			d := w.newDraft(sender, w.drawTransfers()...)
			d.NonceKey, d.Nonce = key, nonce.ToInt().Uint64()+offset
			d.IsPlain = key == 0 && sender < firstPasskeyWallet && rand.IntN(2) == 0
			if d.IsPlain || rand.IntN(2) == 0 {
				d.ValidAfter, d.ValidBefore = 0, 0
			}
			if copyIndex == 0 {
				d.connectionIndex = connectionIndex
			}
			outcomes = append(outcomes, w.startIntent(d))
		}
	}
	for _, outcome := range outcomes {
		<-outcome
	}
}

// runHoldFlow lets captures, releases, a reuse of the ID and the expiry race each other.
func (w *intentWorker) runHoldFlow() {
	const maxHoldSeconds = 8
	payer, payee, hold := w.drawWallet(), w.drawWallet(), w.drawTransfer(record.Authorize, 0)
	hold.To, hold.Key, hold.ExpiresAt = getWalletAddress(payee), w.holdCount.Add(1), getTimestampAfter(2, maxHoldSeconds)
	if !w.sendIntent(payer, hold).IsSequenced() {
		return
	}
	for range rand.IntN(3) {
		w.flows.Go(func() {
			sleepFor(w.ctx, time.Duration(rand.IntN(2))*rand.N(maxHoldSeconds*time.Second))
			sender, o := payee, record.Operation{Function: record.Release, From: getWalletAddress(payer), Key: hold.Key}
			switch draw := rand.IntN(10); {
			case draw < 6:
				o.Function, o.Amount = record.Capture, 1+rand.Uint64N(hold.Amount+hold.Amount/8)
			case draw == 6:
				sender = payer
			case draw == 7:
				sender, o = payer, hold
				o.Amount, o.ExpiresAt = o.Amount+1, getTimestampAfter(2, maxHoldSeconds)
			}
			w.sendIntent(sender, o)
		})
	}
	w.shard.startStateRead(record.Operation{Function: record.GetHold, From: getWalletAddress(payer), Key: hold.Key})
}

// runAllowanceFlow sends two debits at once, which together may exceed the allowance. The second is an exchange.
func (w *intentWorker) runAllowanceFlow() {
	owner, spender, approval := w.drawWallet(), w.drawWallet(), w.drawTransfer(record.Approve, 1)
	approval.To = getWalletAddress(spender)
	if owner == spender || !w.sendIntent(owner, approval).IsSequenced() {
		return
	}
	debit, credit := w.drawTransfer(record.TransferFrom, 1), w.drawTransfer(record.Transfer, 0)
	debit.Asset, debit.From, debit.Amount = approval.Asset, getWalletAddress(owner), 1+rand.Uint64N(approval.Amount)
	credit.To = debit.From
	w.flows.Go(func() { w.sendIntent(spender, debit) })
	w.sendIntent(spender, debit, credit)
	w.shard.startStateRead(record.Operation{
		Function: record.Allowance, Asset: approval.Asset, From: debit.From, To: approval.To,
	})
}

func (w *intentWorker) runFreezeFlow() {
	const maxFreezeDuration = 4 * time.Second
	account := getWalletAddress(w.drawFreezableWallet())
	w.sendIntent(authorityWallet, record.Operation{Function: record.Freeze, From: account})
	if rand.IntN(3) == 0 {
		move := w.drawTransfer(record.MoveFrozenFunds, min(1, rand.N[byte](8)))
		move.From, move.Amount = account, 0
		w.sendIntent(authorityWallet, move)
	}
	sleepFor(w.ctx, rand.N(maxFreezeDuration))
	for range maxSendAttempts {
		if w.sendIntent(authorityWallet, record.Operation{Function: record.Unfreeze, From: account}).IsSequenced() {
			return
		}
	}
}
