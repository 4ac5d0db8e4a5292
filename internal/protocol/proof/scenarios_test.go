package proof_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// scenario is a published sequence of inputs for one new verifier.
type scenario struct {
	Name  string `json:"name"`
	Steps []step `json:"steps"`
}

// step has either ConfigChanges or Proof.
type step struct {
	ConfigChanges []chain.ConfigChange `json:"configChanges,omitempty"`
	Proof         json.RawMessage      `json:"proof,omitempty"`
	IsValid       bool                 `json:"valid"`
}

func checkScenarios(t *testing.T, genesis *chain.Genesis, scenarios []scenario) {
	require.NotEmpty(t, scenarios)
	for _, published := range scenarios {
		verifier, err := proof.NewVerifier(genesis)
		require.NoError(t, err)
		for index, input := range published.Steps {
			if input.Proof == nil {
				err = verifier.LearnConfigChanges(input.ConfigChanges)
			} else if parsed, parseError := proof.ParsePaymentProof(input.Proof); assert.NoError(t, parseError) {
				err = verifier.VerifyPaymentProof(parsed)
			}
			assert.Equal(t, input.IsValid, err == nil, "step %d of %q: %v", index, published.Name, err)
		}
	}
}

// keyChangeHeight is the first block of the new keys. Producer 1 leads that block and the one before it.
const keyChangeHeight = 12

// newChangedChain returns a chain with one payment in each of those two blocks, on which configure has made its changes.
func newChangedChain(t *testing.T, configure func(*chainfixture.Network)) *vectorChain {
	network := chainfixture.NewVersion1Network(1)
	c := &vectorChain{t: t, network: network, branch: network.NewBranch()}
	configure(network)
	for block := range uint64(2) {
		c.branch.SealUntil(keyChangeHeight - 1 + block)
		c.batches = append(c.batches, c.branch.AddTransfers(chainfixture.Transfer{Sender: 1, Receiver: 2, Value: 3}))
	}
	c.branch.Seal()
	return c
}

// listProofSteps returns a preconfirmation by producer 1 and brokers 0 to 2, and a finality proof by producers 0 and 1.
func (c *vectorChain) listProofSteps(block uint64, schedule chain.Schedule, isValid bool) []step {
	batch := int(block + 1 - keyChangeHeight)
	preconfirmation, finality := c.buildPreconfirmation(0, batch, batch, batch, batch), c.buildFinality(block, 0, 0, 1)
	preconfirmation.AttachConfigChanges(schedule)
	finality.AttachConfigChanges(schedule)
	return []step{{Proof: c.encodeJSON(preconfirmation), IsValid: isValid}, {Proof: c.encodeJSON(finality), IsValid: isValid}}
}

func offerChanges(isValid bool, changes ...*chain.ConfigChange) []step {
	offer := step{IsValid: isValid}
	for _, change := range changes {
		offer.ConfigChanges = append(offer.ConfigChanges, *change)
	}
	return []step{offer}
}

func buildScenarios(t *testing.T) []scenario {
	var brokerKey, baseFee, producerKey, expired *chain.ConfigChange
	changed := newChangedChain(t, func(n *chainfixture.Network) {
		brokerKey = n.ReplaceKey(keyChangeHeight, chain.SettingBrokerKey, 2)
		baseFee = n.ChangeSetting(1000, chain.SettingBaseFee, 0, chain.EncodeInteger(7))
		producerKey = n.ReplaceKey(keyChangeHeight, chain.SettingProducerKey, 1)
	})
	// The other chains have the same genesis. retired signs with its keys throughout.
	retired := newChangedChain(t, func(*chainfixture.Network) {})
	newChangedChain(t, func(n *chainfixture.Network) { expired = n.ReplaceKey(keyChangeHeight-1, chain.SettingProducerKey, 1) })
	upgraded := newChangedChain(t, func(n *chainfixture.Network) {
		n.ChangeSetting(1000, chain.SettingProtocolVersion, 0, chain.EncodeInteger(3))
		n.ReplaceKey(keyChangeHeight, chain.SettingProducerKey, 1)
	})
	schedule, unchanged := changed.network.GetSchedule(), retired.network.GetSchedule()
	draftFee := func(n *chainfixture.Network, approvers ...uint8) *chain.ConfigChange {
		return n.DraftChange(2000, chain.SettingBaseFee, 0, chain.EncodeInteger(9), approvers...)
	}
	approvedByRetiredKey := draftFee(changed.network, 0)
	approvedByRetiredKey.Approve(1, retired.network.Producers[1])
	approvedTwice := draftFee(retired.network, 0)
	approvedTwice.Approvals = slices.Repeat(approvedTwice.Approvals, 2)
	// rival is longer than the real list, and its approvers include the retired key.
	rivalNetwork := chainfixture.NewVersion1Network(1)
	var rival []*chain.ConfigChange
	for range 3 {
		rival = append(rival, rivalNetwork.ChangeSetting(2000, chain.SettingBaseFee, 0, chain.EncodeInteger(9)))
	}
	rival = append(rival, draftFee(rivalNetwork, 0, 1))
	wrongVersion := changed.buildFinality(keyChangeHeight, 0, 0, 1)
	wrongVersion.ConfigChanges = schedule.Changes

	return []scenario{
		{"proofs from before and after key changes need only the genesis", slices.Concat(
			changed.listProofSteps(keyChangeHeight-1, schedule, true), changed.listProofSteps(keyChangeHeight, schedule, true),
		)},
		{"new keys count only with their changes", slices.Concat(
			changed.listProofSteps(keyChangeHeight, unchanged, false), []step{{Proof: changed.encodeJSON(wrongVersion)}},
		)},
		{"a proof teaches its changes", slices.Concat(
			retired.listProofSteps(keyChangeHeight, unchanged, true), changed.listProofSteps(keyChangeHeight, schedule, true)[:1],
			retired.listProofSteps(keyChangeHeight, unchanged, false), retired.listProofSteps(keyChangeHeight-1, unchanged, true)[:1],
		)},
		{"a shorter list makes the verifier forget nothing", slices.Concat(
			offerChanges(true, brokerKey, baseFee, producerKey), offerChanges(true, brokerKey), retired.listProofSteps(keyChangeHeight, unchanged, false)[1:],
		)},
		{"a replaced broker key acknowledges nothing", slices.Concat(
			offerChanges(true, brokerKey), retired.listProofSteps(keyChangeHeight, unchanged, false)[:1], retired.listProofSteps(keyChangeHeight, unchanged, true)[1:],
		)},
		{"a change needs the current keys of two producers", slices.Concat(
			offerChanges(false, draftFee(retired.network, 1)), offerChanges(false, approvedTwice),
			offerChanges(false, draftFee(chainfixture.NewVersion1Network(2), 0, 1)), offerChanges(false, brokerKey, producerKey),
			offerChanges(false, brokerKey, baseFee, producerKey, approvedByRetiredKey), offerChanges(true, brokerKey, baseFee, producerKey, draftFee(changed.network, 0, 1)),
		)},
		{"a change needs a valid value", slices.Concat(
			offerChanges(false, retired.network.DraftChange(20, chain.SettingProducerKey, 1, schedule.Genesis.ProducerKeys[0][:], 0, 2)),
			offerChanges(false, retired.network.DraftChange(20, chain.SettingProducerKey, 3, producerKey.Value, 0, 2)),
			offerChanges(false, retired.network.DraftChange(20, chain.SettingBaseFee, 0, chain.EncodeInteger(0), 0, 2)),
			offerChanges(false, retired.network.DraftChange(20, chain.SettingFeeAccount, 0, []byte{1}, 0, 2)),
		)},
		{"a setting that concerns no signer passes, even if it is unknown", slices.Concat(
			offerChanges(false, retired.network.DraftChange(20, "producerSet", 0, []byte{1}, 0, 2)),
			offerChanges(false, retired.network.DraftChange(20, "laterSetting", 0, []byte{1}, 0)),
			offerChanges(false, retired.network.DraftChange(20, chain.SettingBlockGasLimit, 0, chain.EncodeInteger(1), 0, 2)),
			offerChanges(true, retired.network.DraftChange(20, "laterSetting", 0, []byte{1}, 0, 2)),
		)},
		{"a proof carries the changes of other settings that precede a key change", upgraded.listProofSteps(
			keyChangeHeight, upgraded.network.GetSchedule(), true,
		)},
		{"a retired key cannot rewrite the known changes", slices.Concat(
			offerChanges(true, brokerKey, baseFee, producerKey), offerChanges(false, rival...), retired.listProofSteps(keyChangeHeight, unchanged, false)[1:],
		)},
		{"a retry replaces a change that was never recorded", slices.Concat(
			offerChanges(true, expired), offerChanges(true, brokerKey), offerChanges(false, expired), changed.listProofSteps(keyChangeHeight-1, schedule, true)[1:],
		)},
	}
}
