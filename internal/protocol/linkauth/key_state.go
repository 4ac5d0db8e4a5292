package linkauth

import (
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// KeyState is what a node knows of the configuration changes. It is safe for concurrent use.
type KeyState struct {
	// Final holds the changes of the final chain. A broker has them from the gateways, and the others from their ledger.
	Final *chain.Verifier
	// Links checks what gateways relay. On a broker it is Final. On a producer it follows the sealer's ledger.
	Links *chain.Verifier
	// announced holds the changes that gateways have sent, for Links while a producer is behind.
	announced *chain.Verifier
}

// NewKeyState returns the state of a node with that role that knows no change.
func NewKeyState(genesis *chain.Genesis, role wire.Role) (state KeyState, err error) {
	for _, verifier := range []**chain.Verifier{&state.Final, &state.Links, &state.announced} {
		if *verifier, err = chain.NewVerifier(genesis); err != nil {
			return KeyState{}, err
		}
	}
	if role == wire.RoleBroker {
		state.Links, state.announced = state.Final, state.Final
	}
	return state, nil
}

// LearnAnnouncement verifies and keeps the changes that a gateway has sent.
func (s KeyState) LearnAnnouncement(announcement *wire.KeyChanges) error {
	_, err := s.announced.LearnChanges(announcement.Changes)
	return err
}

// FollowLedger sets Links to the changes of a sealer's ledger. A quorum leader has every change, and ignores announcements.
func (s KeyState) FollowLedger(changes []chain.ConfigChange, isQuorumLeader bool) {
	if announced := s.announced.GetSchedule().Changes; len(announced) > len(changes) && !isQuorumLeader {
		changes = announced
	}
	s.Links.SetChanges(changes)
}
