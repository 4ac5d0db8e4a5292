package node

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/base/monotime"
	"github.com/zamora-pay/zanzibar/internal/gateway/replica"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/storage/changefile"
	"github.com/zamora-pay/zanzibar/internal/storage/keyring"
)

const (
	// keyCheckPeriod is the time between two checks that the node has the keys of the coming blocks. It scales with the interval.
	keyCheckPeriod = 500 * time.Millisecond
	// stopMarginBlockCount is how many blocks before the first that it cannot sign a producer stops.
	stopMarginBlockCount  = 3
	missingKeyLogInterval = 10 * time.Second
)

func (p *process) initializeKeys() (err error) {
	p.keys, err = linkauth.NewKeyState(p.Genesis, p.ID, p.Keyring, p.Credentials)
	return err
}

// newSigner returns a signer for the final chain. Its signature for a block whose key it lacks is zero.
func (p *process) newSigner() *chain.ScheduledSigner {
	return &chain.ScheduledSigner{
		Setting: keyring.GetSetting(p.ID), Index: uint8(p.ID.Index), Keyring: p.Keyring, GetSchedule: p.keys.Final.GetSchedule, Fallback: chain.NullSigner{},
	}
}

// learnKeyChanges takes message if it is a gateway's announcement, and reports whether it is.
func (p *process) learnKeyChanges(from wire.Address, message wire.Message) bool {
	announcement, isAnnouncement := message.(*wire.KeyChanges)
	if isAnnouncement {
		if err := p.keys.LearnAnnouncement(p.clock.now(), announcement); err != nil {
			p.logger.Debug("ignored key changes", "from", from.Node.String(), "error", err)
		}
	}
	return isAnnouncement
}

// watchKeys loads the stored changes from path. It then stores new ones, and loads the keys that they need.
// The file makes a broker refuse a retired key from its start, and lets a producer check its archive before it has a ledger.
func (p *process) watchKeys(path string) {
	if err := loadConfigChanges(path, p.keys); err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.logger.Warn("ignored the stored configuration changes, which the node learns again", "path", path, "error", err)
	}
	stored := p.getFinalChanges()
	missingKeyLog := rate.Sometimes{Interval: missingKeyLogInterval}
	p.runTask(func() {
		for ctxtime.Sleep(p.ctx, p.Genesis.Scale(keyCheckPeriod)) == nil {
			if err := p.storeConfigChanges(path, &stored); err != nil {
				p.logger.Warn("cannot store the configuration changes", "path", path, "error", err)
			}
			if err := p.checkKeys(p.keys.Final.GetSchedule(), p.getChainHeight()+1, chain.NewestBlock); err != nil {
				missingKeyLog.Do(func() { p.logger.Warn("a signing key is missing", "error", err) })
			} else if p.ID.Role == wire.RoleProducer {
				// An attestation also needs the key of a change that the producer has never seen. checkKeys reports a failure once the chain needs a key.
				_ = p.Keyring.Reload()
			}
		}
	})
}

// finalChanges is what watchKeys stores. generation is 0 except on a broker.
type finalChanges struct {
	chain.Schedule
	generation uint64
}

func (p *process) getFinalChanges() finalChanges {
	if p.ID.Role != wire.RoleBroker {
		return finalChanges{Schedule: p.keys.Final.GetSchedule()}
	}
	changes, attested := p.keys.GetAttestedChanges()
	return finalChanges{chain.Schedule{Genesis: p.Genesis, Changes: changes}, attested.Generation}
}

// storeConfigChanges writes what differs from stored, and updates stored.
func (p *process) storeConfigChanges(path string, stored *finalChanges) error {
	current := p.getFinalChanges()
	if !current.HasSameChanges(stored.Schedule) {
		if err := changefile.Write(path, current.Changes); err != nil {
			return err
		}
		stored.Schedule = current.Schedule
		p.logger.Info("configuration changes stored", "count", len(current.Changes))
	}
	if current.generation != stored.generation {
		if err := changefile.WriteGeneration(path, current.generation); err != nil {
			return err
		}
		stored.generation = current.generation
	}
	return nil
}

func loadConfigChanges(path string, keys *linkauth.KeyState) error {
	changes, err := changefile.Read(path)
	if err != nil {
		return err
	}
	if _, err = keys.Final.LearnChanges(changes); err != nil {
		return err
	}
	generation, err := changefile.ReadGeneration(path)
	keys.RestoreGeneration(generation)
	return err
}

// getChainHeight returns the newest block that the producer or the broker has reported, or chain.NewestBlock-1 before its first report.
func (p *process) getChainHeight() uint64 {
	if status := p.monitor.producer.Load(); status != nil {
		return status.SealedHeight
	} else if status := p.monitor.broker.Load(); status != nil && !status.IsRecovering {
		return status.Tip.Block
	}
	return chain.NewestBlock - 1
}

// checkKeys returns an error if the key file, read again, lacks the key of a block from firstBlock to lastBlock.
func (p *process) checkKeys(schedule chain.Schedule, firstBlock, lastBlock uint64) error {
	if _, isMissing := p.Keyring.FindMissingKey(schedule, firstBlock); !isMissing {
		return nil
	}
	reloadError := p.Keyring.Reload()
	block, isMissing := p.Keyring.FindMissingKey(schedule, firstBlock)
	if !isMissing {
		p.logger.Info("signing keys loaded", "path", p.Keyring.Path)
	}
	if !isMissing || block > lastBlock {
		return nil
	}
	return errors.Join(fmt.Errorf("field signing_key_file: %s lacks key %s, with which %s signs block %d",
		p.Keyring.Path, keyring.GetKey(schedule, p.ID, block), p.ID, block), reloadError)
}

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

// newLedgerSigner returns the signer of the sealer whose ledger is state, after the seal final. Only its event loop may use the signer.
func (s *sealer) newLedgerSigner(state *ledger.Ledger, final *chain.Entry) (chain.Signer, error) {
	changes := state.GetSchedule().Changes
	s.keys.FollowLedger(linkauth.LedgerState{Changes: changes, FinalCount: len(changes), FinalBlock: final.Block, Generation: chain.GetGeneration(final.Epoch)})
	signer := s.newSigner()
	signer.GetSchedule = state.GetSchedule
	signer.Fallback = missingKeySigner{s.Keyring, *signer}
	err := s.checkKeys(state.GetSchedule(), final.Block+1, final.Block+stopMarginBlockCount)
	if err != nil && !s.needsSnapshot {
		// A later change, which the peers have, may have replaced that key.
		err = fmt.Errorf("%w: %w", errNeedsSnapshot, err)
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
			err := s.explainMissingKey(fmt.Errorf("field signing_key_file: %s lacks the key with which %s signs block %d", s.Keyring.Path, s.ID, cause.block), cause.block)
			s.tasks.Go(func() error { return err })
		default:
			panic(cause)
		}
	}()
	if s.lacksKey {
		return s.clock.now() + s.Genesis.Interval()
	}
	return s.step()
}

// explainMissingKey adds errNeedsSnapshot to err if the chain has passed block. The restart skips the blocks that are final already.
func (s *sealer) explainMissingKey(err error, block uint64) error {
	if status := s.monitor.gateway.Load(); status != nil && status.KnownFinalHeight >= block {
		return fmt.Errorf("%w: %w", errNeedsSnapshot, err)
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
	if !s.learnKeyChanges(from, message) {
		return s.keys.Admit(s.clock.now(), from, message, s.authenticator.Admit)
	}
	if attestation := s.keys.AttestChanges(); attestation != nil {
		s.mesh.Send(from, attestation)
	}
	return nil
}

// stopBeforeMissingKey hands over and returns an error shortly before a block whose key the producer lacks.
func (s *sealer) stopBeforeMissingKey() error {
	for ctxtime.Sleep(s.ctx, s.Genesis.Scale(keyCheckPeriod)) == nil {
		if status := s.monitor.producer.Load(); status != nil {
			if err := s.checkKeys(s.keys.Final.GetSchedule(), status.SealedHeight+1, status.SealedHeight+stopMarginBlockCount); err != nil {
				s.drain()
				return s.explainMissingKey(err, status.SealedHeight+stopMarginBlockCount)
			}
		}
	}
	return nil
}

// configRecorder is an archiver that adds the changes of each final block to a verifier, before the archive can sign a later block.
type configRecorder struct {
	replica.Archiver
	final *chain.Verifier
}

func (r configRecorder) Append(block *chain.Block) {
	for _, entry := range block.Entries {
		if change := entry.ConfigChange(); change != nil {
			known := r.final.GetSchedule().Changes
			r.final.SetChanges(append(known[:len(known):len(known)], *change))
		}
	}
	r.Archiver.Append(block)
}

// ProposeConfigChange implements chainview.Backend.
func (b *backend) ProposeConfigChange(change *chain.ConfigChange) {
	if f := b.follower; f.isRunning.Load() {
		f.loop.schedule(func(monotime.Time) { f.machine.ProposeConfigChange(change) })
	}
}
