package chainfixture

import (
	"crypto/ed25519"
	"crypto/sha256"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

// replacedSigner signs with after from height on.
type replacedSigner struct {
	before, after chain.Signer
	height        uint64
}

func (s replacedSigner) Sign(domain chain.Domain, block uint64, statement []byte) chain.Signature {
	if block < s.height {
		return s.before.Sign(domain, block, statement)
	}
	return s.after.Sign(domain, block, statement)
}

// GetSchedule returns the changes that ChangeSetting and ReplaceKey have made.
func (n *Network) GetSchedule() chain.Schedule {
	return chain.Schedule{Genesis: n.Genesis, Changes: n.changes}
}

// NewVerifier returns a verifier that knows no change.
func (n *Network) NewVerifier() *chain.Verifier { return must(chain.NewVerifier(n.Genesis)) }

// DraftChange returns the next change, approved by the producers with those indexes. It does not alter the network.
func (n *Network) DraftChange(height uint64, setting chain.Setting, index uint8, value []byte, approvers ...uint8) *chain.ConfigChange {
	change := n.GetSchedule().NewChange(height, setting, index, value)
	for _, producer := range approvers {
		change.Approve(producer, n.Producers[producer])
	}
	return change
}

// ChangeSetting adds a change, approved by Approvers, to the schedule of the network. Branch.AddConfigChange records it.
func (n *Network) ChangeSetting(height uint64, setting chain.Setting, index uint8, value []byte) *chain.ConfigChange {
	change := n.DraftChange(height, setting, index, value, n.Approvers...)
	n.changes = must(n.GetSchedule().Extend(change)).Changes
	return change
}

// ReplaceKey is ChangeSetting for a new key, with which the node then signs from height on.
func (n *Network) ReplaceKey(height uint64, setting chain.Setting, index uint8) *chain.ConfigChange {
	seed := sha256.Sum256(chain.MustEncodeRLP([]any{n.GetSchedule().ComputeHeadHash(), hexutil.Uint64(height)}))
	change := n.ChangeSetting(height, setting, index, ed25519.NewKeyFromSeed(seed[:])[ed25519.SeedSize:])
	signers := n.Brokers
	if setting == chain.SettingProducerKey {
		signers = n.Producers
	}
	signers[index] = replacedSigner{signers[index], chain.NewSigner(n.Genesis, seed), height}
	return change
}

// AddConfigChange appends the entry that records change.
func (b *Branch) AddConfigChange(change *chain.ConfigChange) *chain.Entry {
	return b.append(chain.NewConfigChangeEntry(b.newHeader(chain.KindNotice), change, b.getSigner()))
}

// SealUntil seals blocks until the one with that number is open.
func (b *Branch) SealUntil(number uint64) {
	for uint64(len(b.Blocks)) < number {
		b.Seal()
	}
}

func (b *Branch) fillConfigChanges(view *chainview.View) {
	for _, entry := range b.Entries[:view.Head().Sequence+1] {
		if change := entry.ConfigChange(); change != nil {
			view.ConfigChanges = append(view.ConfigChanges, *change)
			if entry.Sequence < view.Final.Sequence {
				view.FinalConfigChangeCount++
			}
		}
	}
}
