package gatewayloop

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"golang.org/x/time/rate"

	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/changefile"
)

// A chain that restarts from a backup lacks the configuration changes after it, so their retired keys would sign again.
// A gateway outlives the producers' disks. It keeps a copy of the final changes, and submits those that the chain has lost.
// A change names no block but that of its effect, so the same bytes are valid again, and so are the published lists.

const (
	// lostChangeCheckPeriod scales with the interval.
	lostChangeCheckPeriod = 100 * time.Millisecond
	lostChangeLogInterval = 10 * time.Second
)

var errChangesUnchecked = errors.New("the node has not compared its stored configuration changes with the chain's yet")

// WatchLostChanges keeps the final changes in the file at path.
// The node is not ready while the chain uses a key that they retire.
func (b *backend) WatchLostChanges(path string) {
	f := b.follower
	stored := chain.Schedule{Genesis: f.Genesis}
	changes, err := changefile.Read(path)
	if err == nil {
		stored, err = stored.Merge(changes)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.Logger.Warn("ignored the stored configuration changes, which the node learns again", "path", path, "error", err)
	}
	if len(stored.Changes) > 0 {
		f.Monitor.RetiredKeyError.Store(new(errChangesUnchecked))
	}
	f.RunTask(func() {
		// The file is rewritten right after the warning of a loss, so no other message may suppress that warning.
		log, lossLog := rate.Sometimes{Interval: lostChangeLogInterval}, rate.Sometimes{Interval: lostChangeLogInterval}
		for ctxtime.Sleep(f.Context, f.Genesis.Scale(lostChangeCheckPeriod)) == nil {
			// A view that a quorum vouches for has every change that was final before.
			if !b.GetFreshness().Final {
				continue
			}
			view, _ := b.GetView()
			final := view.GetFinalSchedule(f.Genesis)
			storedHash := stored.ComputeHeadHash()
			if final.ComputeHeadHash() == storedHash {
				f.Monitor.RetiredKeyError.Store(nil)
				continue
			}
			if len(stored.Changes) > 0 && !final.Contains(storedHash) {
				keyError := checkNoRetiredKey(final, stored)
				if keyError != nil {
					keyError = fmt.Errorf("%w; see \"Recover from lost producers\" in docs/operations.md, and %s", keyError, path)
				}
				f.Monitor.RetiredKeyError.Store(&keyError)
				if next, isPossible := findNextLostChange(view.GetSchedule(f.Genesis), stored, view.Head().Block); isPossible {
					log.Do(func() { f.Logger.Warn("the chain has lost configuration changes; submitting them again") })
					if next != nil {
						b.ProposeConfigChange(next)
					}
					continue
				} else if keyError != nil {
					log.Do(func() { f.Logger.Error("a lost key change cannot be recorded again", "error", keyError) })
					continue
				}
				lossLog.Do(func() {
					f.Logger.Warn(
						"the chain lacks configuration changes that were final; publish its list again", "lost_last_change",
						&stored.Changes[len(stored.Changes)-1],
					)
				})
			}
			f.Monitor.RetiredKeyError.Store(nil)
			if err := changefile.Write(path, final.Changes); err != nil {
				log.Do(func() { f.Logger.Warn("cannot store the configuration changes", "path", path, "error", err) })
			} else {
				stored = final
			}
		}
	})
}

// findNextLostChange returns the change of stored that follows recorded, or nil if recorded has them all. It reports
// false if recorded has another change in its place, or if block is too near its height or that of its cancellation.
func findNextLostChange(recorded, stored chain.Schedule, block uint64) (_ *chain.ConfigChange, isPossible bool) {
	if recorded.Contains(stored.ComputeHeadHash()) {
		return nil, true
	} else if len(recorded.Changes) >= len(stored.Changes) {
		return nil, false
	}
	next := &stored.Changes[len(recorded.Changes)]
	return next, next.PreviousHash == recorded.ComputeHeadHash() && next.CheckNotice(block) == nil && stored.CheckCancellation(len(recorded.Changes), block) == nil
}

// checkNoRetiredKey fails if the newest key that current gives a node is one that stored has replaced.
func checkNoRetiredKey(current, stored chain.Schedule) error {
	for count, change := range stored.Changes {
		if !change.Setting.IsKey() {
			continue
		}
		earlier := chain.Schedule{Genesis: stored.Genesis, Changes: stored.Changes[:count]}
		retiredKey := earlier.GetKey(change.Setting, uint8(change.Index), chain.NewestBlock)
		if current.GetKey(change.Setting, uint8(change.Index), chain.NewestBlock) == retiredKey {
			return fmt.Errorf("the chain uses the retired key %s, because a restore has lost this change: %s", retiredKey, &change)
		}
	}
	return nil
}
