package checker_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
	. "github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// buildHistoryWithFinalityProof returns buildHistory with a finality proof of payment 0.
func buildHistoryWithFinalityProof(t *testing.T) *History {
	history, branch := buildHistory(t), network.NewBranch()
	branch.AddTransfers(chainfixture.Transfer{Sender: 0, Receiver: 1, Value: 1})
	branch.Seal()
	block := branch.Blocks[1]
	finality, err := new(proof.Cache).BuildFinality(block.SealEntry(), network.SignFinality(chain.SummarizeBlock(block.SealEntry()), 0, 1).Signatures,
		0, func() ([]*chain.Entry, error) { return block.Entries, nil })
	require.NoError(t, err)
	history.Blocks[1].Hash = finality.BlockHash
	history.Proofs[0].PaymentProof, history.Proofs[0].IsPaymentProofRequested = &proof.PaymentProof{Finality: finality}, true
	return history
}

func TestPaymentProofCheck(t *testing.T) {
	for name, test := range map[string]struct {
		violationCount int
		change         func(*History)
	}{
		"finality proof": {0, func(*History) {}},
		"preconfirmation": {0, func(h *History) {
			h.Proofs[0].PaymentProof = &proof.PaymentProof{Preconfirmation: h.Proofs[0].Preconfirmation}
		}},
		"forged":          {1, func(h *History) { h.Proofs[0].PaymentProof.Finality.Signatures[0].Signature[0]++ }},
		"another payment": {1, func(h *History) { h.Proofs[0].Payment = 1 }},
		"another block":   {1, func(h *History) { h.Blocks[1].Hash[0]++ }},
		"missing after a crash": {1, func(h *History) {
			h.Proofs[0].PaymentProof = nil
			addFault(h, second, "kill", gateways[:1], nil)
			addFault(h, second+time.Millisecond, "start", gateways[:1], nil)
		}},
	} {
		history := buildHistoryWithFinalityProof(t)
		test.change(history)
		decoded, err := Decode(bytes.NewReader(encodeHistory(t, history)))
		require.NoError(t, err)
		verdicts := Check(decoded).Verdicts
		index := slices.IndexFunc(verdicts, func(verdict Verdict) bool { return verdict.Name == "Every confirmed payment has a proof" })
		require.GreaterOrEqual(t, index, 0, name)
		assert.Equal(t, test.violationCount, verdicts[index].ViolationCount, name)
	}
}
