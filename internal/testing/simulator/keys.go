package simulator

import (
	"crypto/ed25519"
	"encoding/binary"

	"github.com/zamora-pay/zanzibar/internal/producer/rotation"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/keyring"
)

// fakeSigner returns a constant signature, which the state machines can tell from an absent one.
// Only a run with configuration changes has real signatures, which make it many times slower.
type fakeSigner struct{}

func (fakeSigner) Sign(chain.Domain, uint64, []byte) chain.Signature { return chain.Signature{1} }

// signingKeys is the chain.Keyring of all nodes.
type signingKeys map[chain.PublicKey]chain.Signer

func (k signingKeys) FindSigner(key chain.PublicKey) chain.Signer { return k[key] }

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

func (c *cluster) newKeyState(role wire.Role) linkauth.KeyState {
	state, err := linkauth.NewKeyState(c.genesis, role)
	if err != nil {
		panic(err)
	}
	return state
}

// initializeKeys gives a started node its authenticator. Half of a broker's starts find the changes that it knew.
func (n *node) initializeKeys() {
	if c := n.cluster; c.changeCount > 0 && n.id.Role.HasSigningKey() {
		if n.keys.Final == nil || n.id.Role == wire.RoleProducer || c.drawPercent(50) {
			n.keys = c.newKeyState(n.id.Role)
		}
		n.authenticator = linkauth.New(n.id.Role, n.keys.Links)
	}
}

func (n *node) newSigner(getSchedule func() chain.Schedule) chain.Signer {
	if n.authenticator == nil {
		return fakeSigner{}
	}
	return &chain.ScheduledSigner{Setting: keyring.GetSetting(n.id), Index: uint8(n.id.Index), Keyring: n.cluster.signingKeys, GetSchedule: getSchedule}
}

// admitMessage reports whether the state machine of a producer or a broker may see received.message.
func (n *node) admitMessage(received *input) bool {
	if n.authenticator == nil {
		return true
	}
	switch message := received.message.(type) {
	case *wire.KeyChanges:
		if err := n.keys.LearnAnnouncement(message); err != nil {
			n.cluster.fail(CheckConfiguration, "%s refuses the changes that %s announces: %v", n, received.from.Node, err)
		}
		return false
	case *wire.Probe:
		// Admit may modify a probe, which other receivers share.
		received.message = new(*message)
	}
	return n.authenticator.Admit(received.from, received.message)
}

// publishSchedule makes the authenticator follow the sealer's ledger.
func (s *sealer) publishSchedule() {
	if s.authenticator != nil {
		s.keys.FollowLedger(s.state.GetSchedule().Changes, s.machine.GetRole() == rotation.RoleLeader)
		s.keys.Links.ObserveBlock(s.follower.getFinalHeight())
	}
}
