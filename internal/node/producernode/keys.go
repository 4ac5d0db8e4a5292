package producernode

import (
	"fmt"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/node/shell"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/keyring"
)

// missingKeyPanic ends the step of a sealer that lacks its key for block. Its peers take its entries on the strength of
// TLS, so a wrong signature would stay in the chain for ever.
type missingKeyPanic struct{ block uint64 }

// missingKeySigner signs for a block whose key the producer has not loaded. It may have learned of the change only now.
type missingKeySigner struct {
	file *keyring.File
	// scheduled has a Fallback of zero signatures.
	scheduled chain.ScheduledSigner
}

func (m missingKeySigner) Sign(domain chain.Domain, block uint64, statement []byte) chain.Signature {
	// The error of a failed reload shows in the log of watchKeys.
	_ = m.file.Reload()
	signature := m.scheduled.Sign(domain, block, statement)
	if signature == (chain.Signature{}) {
		panic(missingKeyPanic{block})
	}
	return signature
}

// newLedgerSigner returns the signer of the sealer whose ledger is state, after the seal final.
// Only its event loop may use the signer.
func (s *sealer) newLedgerSigner(state *ledger.Ledger, final *chain.Entry) (chain.Signer, error) {
	changes := state.GetSchedule().Changes
	s.Keys.FollowLedger(
		linkauth.LedgerState{
			Changes:    changes,
			FinalCount: len(changes),
			FinalBlock: final.Block,
			Generation: chain.GetGeneration(final.Epoch),
		},
	)
	signer := s.NewSigner()
	signer.GetSchedule = state.GetSchedule
	signer.Fallback = missingKeySigner{s.Keyring, *signer}
	err := s.CheckKeys(state.GetSchedule(), final.Block+1, final.Block+shell.StopMarginBlockCount)
	if err != nil && !s.NeedsSnapshot {
		// A later change, which the peers have, may have replaced that key.
		err = fmt.Errorf("%w: %w", shell.ErrNeedsSnapshot, err)
	}
	return signer, err
}

// stepUntilKeyIsMissing is step. After a missingKeyPanic it ends the process, and runs no further step.
func (s *sealer) stepUntilKeyIsMissing() (wakeAt monotime.Time) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case missingKeyPanic:
			s.lacksKey = true
			err := s.explainMissingKey(
				fmt.Errorf(
					"field signing_key_file: %s lacks the key with which %s signs block %d", s.Keyring.Path, s.ID, cause.block,
				),
				cause.block,
			)
			s.Tasks.Go(func() error { return err })
		default:
			panic(cause)
		}
	}()
	if s.lacksKey {
		return s.Clock.Now() + s.Genesis.Interval()
	}
	return s.step()
}

// explainMissingKey adds errNeedsSnapshot to err if the chain has passed block.
// The restart skips the blocks that are final already.
func (s *sealer) explainMissingKey(err error, block uint64) error {
	if status := s.Monitor.Gateway.Load(); status != nil && status.KnownFinalHeight >= block {
		return fmt.Errorf("%w: %w", shell.ErrNeedsSnapshot, err)
	}
	return err
}

// admitMessage returns what the sealer may see of message, or nil. It answers a gateway's announcement itself.
func (s *sealer) admitMessage(from wire.Address, message wire.Message) wire.Message {
	if result, isResult := message.(*wire.FetchResult); isResult && from.Node.Role == wire.RoleGateway {
		for _, entry := range result.Entries {
			entry.IsRelayed = true
		}
	}
	if !s.LearnKeyChanges(from, message) {
		return s.Keys.Admit(s.Clock.Now(), from, message, s.authenticator.Admit)
	}
	if attestation := s.Keys.AttestChanges(); attestation != nil {
		s.mesh.Send(from, attestation)
	}
	return nil
}

// stopBeforeMissingKey hands over and returns an error shortly before a block whose key the producer lacks.
func (s *sealer) stopBeforeMissingKey() error {
	for ctxtime.Sleep(s.Context, s.Genesis.Scale(shell.KeyCheckPeriod)) == nil {
		if status := s.Monitor.Producer.Load(); status != nil {
			if err := s.CheckKeys(
				s.Keys.Final.GetSchedule(), status.SealedHeight+1, status.SealedHeight+shell.StopMarginBlockCount,
			); err != nil {
				s.Drain()
				return s.explainMissingKey(err, status.SealedHeight+shell.StopMarginBlockCount)
			}
		}
	}
	return nil
}
