package simulator

import (
	"encoding/binary"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/contract"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/envelope"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
)

const (
	// FirstPaymentTypesSeed is the least seed whose run mixes in envelopes, freezes, an asset and holds. Otherwise its
	// settings are those of the seed that is less by this.
	FirstPaymentTypesSeed = 10_000_000_000
	// paymentTypesPercent of the payments of such a run are of these types.
	paymentTypesPercent = 40
	// freezableCount is the number of wallets, after the authority, that it freezes.
	freezableCount = 3
)

// simulatedAsset is the first asset, whose issuer is the authority.
var simulatedAsset = effects.GetAssetAddress(1)

// finalState implements rule.State on the reference ledger.
type finalState struct{ *ledger.Ledger }

func (s finalState) GetAccount(address common.Address) (uint256.Int, uint64) {
	account, _ := s.Ledger.GetAccount(address, s.Checkpoint())
	return account.Balance, account.Nonce
}

func (s finalState) GetRecord(key effects.Key) effects.Record {
	record, _ := s.Ledger.GetRecord(key, s.Checkpoint())
	return record
}

// estimateUnixTime returns what a wallet's clock shows.
func (c *cluster) estimateUnixTime() uint64 {
	return uint64((simulatedEpoch + c.now) / time.Second)
}

func newCall(to common.Address, of *abi.ABI, function string, arguments ...any) envelope.Call {
	return envelope.Call{To: to, Input: must(of.Pack(function, arguments...))}
}

func newNativeCall(to *wallet, value uint64) envelope.Call {
	return envelope.Call{To: to.address, Value: uint256.Int{value}}
}

// draftEnvelope returns an envelope with an expiring nonce that is valid for validSeconds.
func (c *cluster) draftEnvelope(validSeconds uint64, calls ...envelope.Call) envelope.Envelope {
	return envelope.Envelope{
		ChainID: c.genesis.ChainID, MaxFee: uint256.Int{c.drawGasPrice()}, Calls: calls,
		NonceKey: envelope.ExpiringNonceKey, Nonce: uint64(len(c.clients.payments)),
		ValidBefore: c.estimateUnixTime() + validSeconds,
	}
}

// signDigest returns a signature whose v is 0 or 1. Without a key it is the number of the next payment.
func (c *cluster) signDigest(signer *wallet, digest common.Hash) []byte {
	if signer.key != nil {
		return must(crypto.Sign(digest[:], signer.key))
	}
	signature := make([]byte, envelope.Secp256k1Bytes)
	binary.BigEndian.PutUint64(signature[8:], uint64(len(c.clients.payments)+1))
	signature[63] = 1
	return signature
}

// newEnvelope returns the signed payment of content. sponsor is nil unless content.IsSponsored is set.
func (c *cluster) newEnvelope(sender, sponsor *wallet, content envelope.Envelope) *payment {
	content.Gas = chain.ComputeEnvelopeGas(&content)
	content.SenderSignature = c.signDigest(sender, content.ComputeSenderDigest())
	content.SenderSignature[crypto.RecoveryIDOffset] += envelope.SenderVOffset
	var feePayer common.Address
	if sponsor != nil {
		feePayer = sponsor.address
		content.FeePayerSignature = c.signDigest(sponsor, content.ComputeFeePayerDigest(sender.address))
	}
	parsed := must(chain.ParsePayment(c.genesis, content.Encode()))
	parsed.SetSigners(sender.address, feePayer)
	if known := c.clients.byHash[parsed.Hash]; known != nil {
		return known
	}
	p := &payment{Payment: parsed, sender: sender}
	c.clients.payments = append(c.clients.payments, p)
	c.clients.byHash[parsed.Hash] = p
	return p
}

// newCalls returns an envelope that often expires during a fault.
func (c *cluster) newCalls(sender *wallet, calls ...envelope.Call) *payment {
	return c.newEnvelope(sender, nil, c.draftEnvelope(c.drawValidSeconds(), calls...))
}

func (c *cluster) drawValidSeconds() uint64 { return drawElement[uint64](c.random, 0, 1, 2, 3, 5, 60) }

// runLater runs submit after a random part of one of a few delays, unless the load has stopped by then.
func (c *cluster) runLater(submit func()) {
	c.runAfter(c.drawDuration(0, c.drawMilliseconds(1, 300, 2000, 5000)), func() {
		if !c.clients.isStopped {
			submit()
		}
	})
}

// submitPaymentType sends a payment that is not a plain transfer, and schedules those that belong to it.
func (c *cluster) submitPaymentType(sender *wallet) {
	wallets, state := c.clients.wallets, finalState{c.history.finalState}
	other := drawElement(c.random, wallets...)
	split := []envelope.Call{newNativeCall(other, 7), newNativeCall(drawElement(c.random, wallets...), 1)}
	switch kind := c.random.IntN(100); {
	case kind < 10:
		c.submitAnywhere(c.newCalls(sender, split...))
	case kind < 25:
		content := c.draftEnvelope(c.drawValidSeconds(), split...)
		content.NonceKey.SetUint64(1 + c.random.Uint64N(2))
		content.Nonce = rule.GetNonce(state, sender.address, content.NonceKey) + drawElement[uint64](c.random, 0, 0, 1)
		content.ValidBefore *= c.random.Uint64N(2)
		c.submitIntent(sender, content)
	case kind < 45:
		c.submitIntent(sender, c.draftEnvelope(c.drawValidSeconds(), split...))
	case kind < 55:
		c.submitAuthorityOrder(state)
	case kind < 70:
		amount := big.NewInt(c.random.Int64N(400))
		c.submitAnywhere(c.newCalls(sender,
			newCall(simulatedAsset, contract.Asset, "transfer", other.address, amount),
			newCall(simulatedAsset, contract.Asset, "approve", other.address, amount)))
		c.runLater(func() {
			c.submitAnywhere(c.newCalls(other,
				newCall(simulatedAsset, contract.Asset, "transferFrom", sender.address, other.address, amount)))
		})
	default:
		c.submitHold(drawElement(c.random, sender, wallets[1+c.random.IntN(freezableCount)]), other)
	}
}

// submitIntent sends content with two fee payers, which gives it two hashes.
func (c *cluster) submitIntent(sender *wallet, content envelope.Envelope) {
	content.IsSponsored = true
	submit := func() { c.submitAnywhere(c.newEnvelope(sender, drawElement(c.random, c.clients.wallets...), content)) }
	submit()
	c.runLater(submit)
}

func (c *cluster) submitAuthorityOrder(state finalState) {
	wallets := c.clients.wallets
	authority, target := wallets[0], wallets[1+c.random.IntN(freezableCount)]
	if rule.GetCode(state, rule.Block{HasCalls: true}, simulatedAsset) == nil {
		calls := []envelope.Call{
			newCall(
				contract.AuthorityAddress,
				contract.Authority,
				"createAsset",
				"Dollar",
				"USD",
				uint8(2),
				authority.address,
			),
		}
		for _, funded := range wallets[:min(len(wallets), envelope.MaxCallCount-1)] {
			calls = append(calls, newCall(simulatedAsset, contract.Asset, "mint", funded.address, big.NewInt(1000)))
		}
		c.submitAnywhere(c.newEnvelope(authority, nil, c.draftEnvelope(60, calls...)))
		return
	}
	calls := []envelope.Call{newCall(contract.AuthorityAddress, contract.Authority, "freeze", target.address)}
	if c.drawPercent(40) {
		calls = append(calls, newCall(contract.AuthorityAddress, contract.Authority, "moveFrozenFunds",
			target.address, authority.address, simulatedAsset))
	}
	c.submitAnywhere(c.newCalls(authority, calls...))
	c.runLater(func() {
		c.submitAnywhere(c.newCalls(authority,
			newCall(contract.AuthorityAddress, contract.Authority, "unfreeze", target.address),
			newCall(simulatedAsset, contract.Asset, "mint", target.address, big.NewInt(500))))
	})
}

// submitHold authorizes a hold that expires soon, and lets a capture and a release race with that and with each other.
func (c *cluster) submitHold(payer, payee *wallet) {
	id := common.Hash{byte(c.random.IntN(8))}
	asset := drawElement(c.random, common.Address{}, simulatedAsset)
	expiresAt := c.estimateUnixTime() + 1 + c.random.Uint64N(4)
	c.submitAnywhere(c.newCalls(
		payer,
		newCall(
			contract.HoldsAddress,
			contract.Holds,
			"authorize",
			id,
			payee.address,
			asset,
			big.NewInt(50),
			expiresAt,
		),
	))
	for _, call := range []envelope.Call{
		newCall(contract.HoldsAddress, contract.Holds, "capture", payer.address, id, big.NewInt(1+c.random.Int64N(50))),
		newCall(contract.HoldsAddress, contract.Holds, "release", payer.address, id),
	} {
		if c.drawPercent(50) {
			c.runLater(func() { c.submitAnywhere(c.newCalls(payee, call)) })
		}
	}
}
