package simulator

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"

	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/keyring"
	"github.com/zamora-pay/zanzibar/internal/testing/chainfixture"
)

// fakeSigner returns a constant signature, which the state machines can tell from an absent one.
// Only a run with configuration changes has real signatures, which make it many times slower.
type fakeSigner struct{}

func (fakeSigner) Sign(chain.Domain, uint64, []byte) chain.Signature { return chain.Signature{1} }

// signingKeys is the chain.Keyring of all nodes.
type signingKeys map[chain.PublicKey]chain.Signer

func (k signingKeys) FindSigner(key chain.PublicKey) chain.Signer { return k[key] }

// revokeTLSKeys makes every node refuse the TLS signatures of nodes.
func (c *cluster) revokeTLSKeys(nodes nodeSet) {
	for revoked := range c.iterate(nodes) {
		c.revokedNodes[revoked.id] = true
	}
}

func (c *cluster) drawKey() (seed [ed25519.SeedSize]byte, _ chain.PublicKey) {
	binary.BigEndian.PutUint64(seed[:], c.random.Uint64())
	return seed, chain.PublicKey(ed25519.NewKeyFromSeed(seed[:])[ed25519.SeedSize:])
}

// createGenesisKeys completes the genesis, whose hash every signature covers.
func (c *cluster) createGenesisKeys() {
	seeds := map[chain.PublicKey][ed25519.SeedSize]byte{}
	for _, keys := range [][]chain.PublicKey{c.genesis.ProducerKeys, c.genesis.BrokerKeys} {
		for index := range keys {
			seed, key := c.drawKey()
			keys[index], seeds[key] = key, seed
		}
	}
	c.signingKeys = signingKeys{}
	for key, seed := range seeds {
		c.signingKeys[key] = chain.NewSigner(c.genesis, seed)
	}
}

func (c *cluster) newKeyState(id wire.NodeID) *linkauth.KeyState {
	state, err := linkauth.NewKeyState(c.genesis, id, c.signingKeys, chainfixture.TLSKeys{Node: id, Revoked: c.revokedNodes})
	if err != nil {
		panic(err)
	}
	return state
}

// initializeKeys gives a started node its keys and its authenticator. Half of a broker's starts find the changes that it knew.
func (n *node) initializeKeys() {
	c, previous := n.cluster, n.keys
	if !n.id.Role.HasSigningKey() {
		return
	}
	if n.keys = c.newKeyState(n.id); c.signingKeys != nil {
		if previous != nil && n.id.Role == wire.RoleBroker && !c.drawPercent(50) {
			changes, generation := previous.GetInstalledChanges()
			n.keys.Final.SetChanges(changes)
			n.keys.RestoreGeneration(generation)
		}
		n.authenticator = linkauth.New(n.id.Role, n.keys.Links)
	}
}

func (n *node) newSigner(getSchedule func() chain.Schedule) chain.Signer {
	if n.authenticator == nil {
		return fakeSigner{}
	}
	return n.cluster.newScheduledSigner(n.id, getSchedule)
}

func (c *cluster) newScheduledSigner(id wire.NodeID, getSchedule func() chain.Schedule) chain.Signer {
	return &chain.ScheduledSigner{
		Setting: keyring.GetSetting(id), Index: uint8(id.Index), Keyring: c.signingKeys, GetSchedule: getSchedule,
	}
}

// admitMessage reports whether the state machine of a producer or a broker may see received.message.
func (n *node) admitMessage(now monotime.Time, received *input) bool {
	if announcement, isAnnouncement := received.message.(*wire.KeyChanges); isAnnouncement {
		if err := n.keys.LearnAnnouncement(now, announcement); errors.Is(err, chain.ErrInvalidConfigChange) {
			n.cluster.fail(CheckConfiguration, "%s refuses the changes that %s announces: %v", n, received.from.Node, err)
		}
		if attestation := n.keys.AttestChanges(); attestation != nil {
			n.cluster.send(n, false, received.from, attestation)
		}
		return false
	}
	received.message = n.keys.Admit(now, received.from, received.message, func(from wire.Address, message wire.Message) bool {
		return n.authenticator == nil || n.authenticator.Admit(from, message)
	})
	return received.message != nil
}
