package shell

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/linkauth"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/storage/changefile"
	"github.com/zamora-pay/zanzibar/internal/storage/keyring"
)

const (
	// KeyCheckPeriod is the time between two checks that the node has the keys of the coming blocks.
	// It scales with the interval.
	KeyCheckPeriod = 500 * time.Millisecond
	// StopMarginBlockCount is how many blocks before the first that it cannot sign a producer stops.
	StopMarginBlockCount  = 3
	missingKeyLogInterval = 10 * time.Second
)

func (p *Process) InitializeKeys() (err error) {
	p.Keys, err = linkauth.NewKeyState(p.Genesis, p.ID, p.Keyring, p.Credentials)
	return err
}

// NewSigner returns a signer for the final chain. Its signature for a block whose key it lacks is zero.
func (p *Process) NewSigner() *chain.ScheduledSigner {
	return &chain.ScheduledSigner{
		Setting: keyring.GetSetting(
			p.ID,
		),
		Index:       uint8(p.ID.Index),
		Keyring:     p.Keyring,
		GetSchedule: p.Keys.Final.GetSchedule,
		Fallback:    chain.NullSigner{},
	}
}

// LearnKeyChanges takes message if it is a gateway's announcement, and reports whether it is.
func (p *Process) LearnKeyChanges(from wire.Address, message wire.Message) bool {
	announcement, isAnnouncement := message.(*wire.KeyChanges)
	if isAnnouncement {
		if err := p.Keys.LearnAnnouncement(p.Clock.Now(), announcement); err != nil {
			p.Logger.Debug("ignored key changes", "from", from.Node.String(), "error", err)
		}
	}
	return isAnnouncement
}

// WatchKeys loads the stored changes from path. It then stores new ones, and loads the keys that they need.
// The file makes a broker refuse a retired key from its start,
// and lets a producer check its archive before it has a ledger.
func (p *Process) WatchKeys(path string) {
	if err := LoadConfigChanges(path, p.Keys); err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.Logger.Warn("ignored the stored configuration changes, which the node learns again", "path", path, "error", err)
	}
	stored := p.GetFinalChanges()
	missingKeyLog := rate.Sometimes{Interval: missingKeyLogInterval}
	p.RunTask(func() {
		for ctxtime.Sleep(p.Context, p.Genesis.Scale(KeyCheckPeriod)) == nil {
			if err := p.StoreConfigChanges(path, &stored); err != nil {
				p.Logger.Warn("cannot store the configuration changes", "path", path, "error", err)
			}
			if err := p.CheckKeys(p.Keys.Final.GetSchedule(), p.getChainHeight()+1, chain.NewestBlock); err != nil {
				missingKeyLog.Do(func() { p.Logger.Warn("a signing key is missing", "error", err) })
			}
		}
	})
}

// finalChanges is what watchKeys stores. generation is 0 except on a broker.
type finalChanges struct {
	chain.Schedule
	generation uint64
}

func (p *Process) GetFinalChanges() finalChanges {
	if p.ID.Role != wire.RoleBroker {
		return finalChanges{Schedule: p.Keys.Final.GetSchedule()}
	}
	changes, generation := p.Keys.GetInstalledChanges()
	return finalChanges{chain.Schedule{Genesis: p.Genesis, Changes: changes}, generation}
}

// StoreConfigChanges writes what differs from stored, and updates stored.
func (p *Process) StoreConfigChanges(path string, stored *finalChanges) error {
	current := p.GetFinalChanges()
	if !current.HasSameChanges(stored.Schedule) {
		if err := changefile.Write(path, current.Changes); err != nil {
			return err
		}
		stored.Schedule = current.Schedule
		p.Logger.Info("configuration changes stored", "count", len(current.Changes))
	}
	if current.generation != stored.generation {
		if err := changefile.WriteGeneration(path, current.generation); err != nil {
			return err
		}
		stored.generation = current.generation
	}
	return nil
}

func LoadConfigChanges(path string, keys *linkauth.KeyState) error {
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

// getChainHeight returns the newest block that the producer or the broker has reported,
// or chain.NewestBlock-1 before its first report.
func (p *Process) getChainHeight() uint64 {
	if status := p.Monitor.Producer.Load(); status != nil {
		return status.SealedHeight
	} else if status := p.Monitor.Broker.Load(); status != nil && !status.IsRecovering {
		return status.Tip.Block
	}
	return chain.NewestBlock - 1
}

// CheckKeys returns an error if the key file, read again, lacks the key of a block from firstBlock to lastBlock.
func (p *Process) CheckKeys(schedule chain.Schedule, firstBlock, lastBlock uint64) error {
	if _, isMissing := p.Keyring.FindMissingKey(schedule, firstBlock); !isMissing {
		return nil
	}
	reloadError := p.Keyring.Reload()
	block, isMissing := p.Keyring.FindMissingKey(schedule, firstBlock)
	if !isMissing {
		p.Logger.Info("signing keys loaded", "path", p.Keyring.Path)
	}
	if !isMissing || block > lastBlock {
		return nil
	}
	return errors.Join(fmt.Errorf("field signing_key_file: %s lacks key %s, with which %s signs block %d",
		p.Keyring.Path, keyring.GetKey(schedule, p.ID, block), p.ID, block), reloadError)
}
