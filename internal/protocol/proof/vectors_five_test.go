package proof_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/membership"
	"github.com/zamora-pay/zanzibar/internal/protocol/proof"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

const fiveProducerVectorsPath = "../../../docs/formats/proof-vectors-five.json"

func TestPublishedVectorsOfFiveProducers(t *testing.T) {
	checkVectorFile(t, fiveProducerVectorsPath, buildFiveProducerVectors)
}

// newFiveProducerChain returns a chain with one batch in each of the blocks before and at keyChangeHeight. Producer 4
// leads both, in an epoch that producer 0 would own among three.
func newFiveProducerChain(t *testing.T, configure func(*chainfixture.Network)) *vectorChain {
	const epoch = 39
	network := chainfixture.NewNetworkOfSize(5, 5)
	c := &vectorChain{t: t, network: network, branch: network.NewBranch()}
	configure(network)
	c.branch.SealUntil(keyChangeHeight - 1)
	c.branch.OpenEpoch(epoch)
	for range 2 {
		c.batches = append(c.batches, c.branch.AddTransfers(chainfixture.Transfer{Sender: 1, Receiver: 2, Value: 3}))
		c.branch.Seal()
	}
	return c
}

func buildFiveProducerVectors(t *testing.T) vectorFile {
	c := newFiveProducerChain(t, func(*chainfixture.Network) {})
	buildPreconfirmation := func() *proof.Preconfirmation { return c.buildPreconfirmation(0, 1, 1, 1, 1) }
	buildFinality := func() *proof.Finality { return c.buildFinality(keyChangeHeight, 0, 0, 3, 4) }
	return vectorFile{
		Genesis: c.encodeJSON(c.network.Genesis), GenesisHash: c.network.Genesis.ComputeHash(),
		Valid: []vector{
			c.newValidVector("preconfirmation: by producer 4",
				proof.PaymentProof{Preconfirmation: buildPreconfirmation()}),
			c.newValidVector("finality: three signatures", proof.PaymentProof{Finality: buildFinality()}),
		},
		Transfers: []vector{},
		Invalid: slices.Concat(
			buildInvalidVectors(c, "preconfirmation", buildPreconfirmation, c.listPreconfirmationChangesOfFive()),
			buildInvalidVectors(c, "finality", buildFinality, c.listFinalityChangesOfFive()),
		),
		Scenarios: buildFiveProducerScenarios(c),
	}
}

func (c *vectorChain) listPreconfirmationChangesOfFive() map[string]func(*proof.Preconfirmation) {
	promised := c.batches[1].Prefix()
	return map[string]func(*proof.Preconfirmation){
		"promise by the owner of the epoch among three": func(p *proof.Preconfirmation) {
			p.Producer.Index = 0
			p.Promise.Signature = new(c.network.Producers[0].Sign(chain.DomainCertificate, 0, promised.Statement(0)))[:]
		},
		"signed without members, as on a chain of three": func(p *proof.Preconfirmation) {
			unnamed := promised
			unnamed.Members = 0
			p.Version, p.Members, p.Producer = 1, 0, proof.OptionalIndex{}
			p.Promise.Signature = new(c.network.Producers[4].Sign(chain.DomainCertificate, 0, unnamed.Statement(4)))[:]
			for broker := range uint8(len(p.BrokerAcks)) {
				signature := c.network.Brokers[broker].Sign(chain.DomainBrokerAck, 0, unnamed.Statement(broker))
				p.BrokerAcks[broker].Signature = signature[:]
			}
		},
	}
}

func (c *vectorChain) listFinalityChangesOfFive() map[string]func(*proof.Finality) {
	sign := func(f *proof.Finality, members membership.ID, producers ...uint8) {
		block := chain.SummarizeBlock(c.branch.Blocks[keyChangeHeight].SealEntry())
		block.Members = members
		f.Signatures = slices.Repeat(f.Signatures[:1], len(producers))
		for index, signature := range c.network.SignFinality(block, producers...).Signatures {
			f.Signatures[index].Producer = hexutil.Uint64(signature.Producer)
			f.Signatures[index].Signature = signature.Signature[:]
		}
	}
	return map[string]func(*proof.Finality){
		"two signatures":     func(f *proof.Finality) { sign(f, 0b11111, 0, 1) },
		"four signatures":    func(f *proof.Finality) { sign(f, 0b11111, 0, 1, 2, 3) },
		"one producer twice": func(f *proof.Finality) { sign(f, 0b11111, 0, 1, 1) },
		"two signatures that name three members": func(f *proof.Finality) {
			f.Members = 0b111
			sign(f, 0b111, 0, 1)
		},
		"signed without members, as on a chain of three": func(f *proof.Finality) {
			f.Version, f.Members = 1, 0
			sign(f, 0, 0, 1, 2)
		},
	}
}

func buildFiveProducerScenarios(retired *vectorChain) []scenario {
	changed := newFiveProducerChain(retired.t, func(n *chainfixture.Network) {
		n.ReplaceKey(keyChangeHeight, chain.SettingProducerKey, 4)
	})
	draftFee := func(approvers ...uint8) *chain.ConfigChange {
		return retired.network.DraftChange(2000, chain.SettingBaseFee, 0, chain.EncodeInteger(9), approvers...)
	}
	offerProof := func(c *vectorChain, isValid bool) step {
		finality := c.buildFinality(keyChangeHeight, 0, 0, 3, 4)
		finality.AttachConfigChanges(c.network.GetSchedule())
		return step{Proof: c.encodeJSON(finality), IsValid: isValid}
	}
	return []scenario{
		{"a change needs three approvals", slices.Concat(
			offerChanges(false, draftFee(0, 1)), offerChanges(false, draftFee(0, 1, 2, 3)),
			offerChanges(true, draftFee(1, 3, 4)),
		)},
		{"the replaced key of producer 4 signs nothing", []step{
			offerProof(retired, true), offerProof(changed, true), offerProof(retired, false),
		}},
	}
}
