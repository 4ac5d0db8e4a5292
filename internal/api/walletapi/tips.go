package walletapi

import (
	"math/rand/v2"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
)

// Stock clients sign deterministically, so two purchases with one nonce, receiver and amount would be one payment.
// The suggested tip, which is not charged, is therefore random. The second purchase then has its own hash, and is
// refused for its nonce.

const (
	// A random part of a fee is below the base fee, so that a tip fits under a fee cap of eth_gasPrice. These bounds
	// apply to a base fee that is too small to keep two answers apart, or so large that a sum could overflow.
	minFeeSpread = 1 << 24
	maxFeeSpread = 1 << 40
	// filledTipMarker is the low byte of the tips of eth_fillTransaction, and of no other suggestion. No client reuses
	// a filled transaction for another purchase, as ethers does with a fee, so a repeat of one is a resend.
	filledTipMarker = 0xb7
	tipMarkerMask   = 0xff
)

// feeQuote holds the base fee of the newest final block, and the greatest one from there on. Only the base fee is
// charged, so a wallet that offers the greatest pays no more, and its payment survives a raise.
type feeQuote struct{ current, greatest uint64 }

func (a *api) getFeeQuote() feeQuote {
	view := a.getHeldView()
	schedule, block := view.GetSchedule(a.genesis), view.Final.Block
	_, greatest := schedule.GetBaseFeeRange(block)
	return feeQuote{current: schedule.GetBaseFee(block), greatest: greatest}
}

func (q feeQuote) drawAddition() uint64 {
	return rand.Uint64N(min(max(q.current, minFeeSpread), maxFeeSpread) - tipMarkerMask)
}

// drawTip covers a pending raise, because stock wallets add the tip to the base fee of the latest block.
func (q feeQuote) drawTip() uint64 {
	return avoidTipMarker(q.greatest - q.current + q.drawAddition())
}

func avoidTipMarker(tip uint64) uint64 {
	if tip&tipMarkerMask == filledTipMarker {
		return tip + 1
	}
	return tip
}

func (q feeQuote) drawFilledTip() uint64 { return q.drawAddition()&^tipMarkerMask | filledTipMarker }

// hasFilledTip reports whether eth_fillTransaction has chosen the fees of payment, or a random nonce keeps it apart.
func hasFilledTip(payment *chain.Payment) bool {
	if signed := payment.Envelope; signed != nil {
		return signed.HasExpiringNonce() || signed.MaxPriorityFee.Uint64()&tipMarkerMask == filledTipMarker
	}
	fields, err := payment.DecodeFields()
	return err == nil && fields.TipCap != fields.FeeCap && fields.TipCap.Uint64()&tipMarkerMask == filledTipMarker
}
