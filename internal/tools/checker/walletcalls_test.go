package checker_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	. "github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// addWalletCalls gives each payment a right fill, which takes 1 ms, and a right proof.
func addWalletCalls(history *History) *History {
	for index, payment := range history.Payments {
		history.WalletCalls = append(history.WalletCalls, WalletCalls{
			Payment: uint32(index), Nonce: payment.Nonce, FillLatency: 1000, ProofLatency: 6000,
			ProofSlot: payment.Slot, Fill: WalletAnswered, Proof: WalletAnswered,
		})
	}
	return history
}

// overlapPayments starts payment 5 after the fill of payment 4, and before its confirmation.
func overlapPayments(h *History) { h.Payments[5].ScheduledAt = h.Payments[4].AnsweredAt() - 1 }

func voidPayment(h *History) { addVoid(h, movePayment(h, 6).Slot, 5*second, true) }

func TestWalletCalls(t *testing.T) {
	for _, test := range []struct {
		name, problem string
		change        func(h *History)
	}{
		{"unchanged", "", func(*History) {}},
		{"used nonce", "had used", func(h *History) { h.WalletCalls[5].Nonce-- }},
		{"skipped nonce", "not been sent", func(h *History) { h.WalletCalls[5].Nonce++ }},
		{"nonce beyond the run", "not been sent", func(h *History) { h.WalletCalls[5].Nonce = 1 << 31 }},
		{"nonce from before the run", "had used", func(h *History) {
			for index := range h.Payments {
				h.Payments[index].Nonce += 7
				h.WalletCalls[index].Nonce += 7
			}
			h.WalletCalls[0].Nonce--
		}},
		{"nonce of another sender", "", func(h *History) {
			h.Payments[blockCount-1].Sender++
			h.Payments[blockCount-1].Nonce = 0
			h.WalletCalls[blockCount-1].Nonce = 0
		}},
		{"nonce after a payment in flight", "", overlapPayments},
		{"nonce of a payment in flight", "", func(h *History) {
			overlapPayments(h)
			h.WalletCalls[5].Nonce--
		}},
		{"nonce below a payment in flight", "had used", func(h *History) {
			overlapPayments(h)
			h.WalletCalls[5].Nonce -= 2
		}},
		{"nonce after a payment that awaits its fill", "not been sent", func(h *History) {
			h.Payments[5].ScheduledAt = h.Payments[4].ScheduledAt
			h.WalletCalls[5].FillLatency--
		}},
		{"nonce after a payment that was never sent", "not been sent", func(h *History) {
			h.WalletCalls[blockCount-2].Fill = WalletRefused
		}},
		{"nonce of a voided payment", "", func(h *History) {
			voidPayment(h)
			h.WalletCalls[5].Nonce--
		}},
		{"wrong field", "wrong field", func(h *History) { h.WalletCalls[5].Fill = WalletWrong }},
		{"refused proof", "", func(h *History) { h.WalletCalls[4].Proof = WalletRefused }},
		{"invalid proof", "is invalid", func(h *History) { h.WalletCalls[4].Proof = WalletWrong }},
		{"null proof", "was null", func(h *History) { h.WalletCalls[4].Proof = WalletNull }},
		{"null proof after a void", "", func(h *History) {
			voidPayment(h)
			h.WalletCalls[4].Proof = WalletNull
		}},
		{"proof of another position", "is for block 5 index 1", func(h *History) { h.WalletCalls[4].ProofSlot.Index++ }},
		{"proof of the position after a void", "", func(h *History) {
			voidPayment(h)
			h.WalletCalls[4].ProofSlot = chain.Slot{Block: 6, Index: 1}
		}},
		{"proof of another position after a void", "is for block 7", func(h *History) {
			voidPayment(h)
			h.WalletCalls[4].ProofSlot = chain.Slot{Block: 7}
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			history := addWalletCalls(buildHistory(t))
			history.Readers, history.Merchants = nil, nil
			test.change(history)
			verdicts := Check(history).Verdicts
			verdict := verdicts[len(verdicts)-1]
			require.Contains(t, verdict.Name, "Wallets")
			if test.problem == "" {
				assert.Empty(t, verdict.Counterexamples)
				return
			}
			require.Len(t, verdict.Counterexamples, 1)
			assert.Contains(t, verdict.Counterexamples[0], test.problem)
		})
	}
}

func TestWalletCallsAreStoredAndMerged(t *testing.T) {
	first, other := splitHistory(t)
	addWalletCalls(first)
	decoded, err := Decode(bytes.NewReader(encodeHistory(t, addWalletCalls(other))))
	require.NoError(t, err)
	require.Equal(t, other.WalletCalls, decoded.WalletCalls)
	require.NoError(t, first.Merge(other))
	assert.Len(t, first.WalletCalls, blockCount)
	assert.Zero(t, countViolations(first))

	other.WalletCalls[3].Payment = blockCount
	_, err = Decode(bytes.NewReader(encodeHistory(t, other)))
	assert.ErrorContains(t, err, "wallet calls 3")
}

// A history without wallet calls has the same values in versions 2 to 4.
func TestEarlierVersionsOpen(t *testing.T) {
	encoded := encodeHistory(t, buildHistory(t))
	for _, version := range []string{"0002", "0003"} {
		history, err := Decode(bytes.NewReader(bytes.Replace(encoded, []byte("0004"), []byte(version), 1)))
		require.NoError(t, err)
		assert.Len(t, history.Payments, blockCount)
		assert.Zero(t, countViolations(history))
	}
}
