package client

// A proof that was forged with a retired key omits the change that retired it. So a Verifier takes the list of changes
// from other sources than the proof: a published file, and several gateways. The list is signed, so one source that
// has it suffices, and the others can only omit it.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/storage/changefile"
)

const (
	// changeSampleCount is the number of requests for the list. Behind a balancer they reach different gateways.
	changeSampleCount = 3
	// changeSampleTimeout bounds the wait for those requests. It exceeds the 500 ms for which a stale node holds a read.
	changeSampleTimeout = 2 * time.Second
	// changeRetryTimeout is how long a refresh that gets no list is repeated. It outlasts a takeover.
	changeRetryTimeout = 3 * time.Second
	// changeListLifetimeBlocks is below the notice of a change, so a list is refreshed before a new change takes effect.
	changeListLifetimeBlocks = chain.MinNoticeBlockCount / 2
)

// ErrNoConfigChanges means that no gateway sent a valid list of configuration changes.
var ErrNoConfigChanges = errors.New("no gateway sent its configuration changes, so retired keys cannot be ruled out")

// LoadVerifier is NewVerifier for the genesis file at genesisPath. It also learns the configuration changes in the
// file changes.json of the same directory, if that exists.
func LoadVerifier(genesisPath string) (*Verifier, error) {
	genesisJSON, err := os.ReadFile(genesisPath)
	if err != nil {
		return nil, err
	}
	verifier, err := NewVerifier(genesisJSON)
	if err != nil {
		return nil, err
	}
	changesPath := filepath.Join(filepath.Dir(genesisPath), changefile.PublishedName)
	changes, err := changefile.Read(changesPath)
	if errors.Is(err, fs.ErrNotExist) {
		return verifier, nil
	} else if err != nil {
		return nil, err
	}
	if err := verifier.LearnConfigChanges(changes); err != nil {
		return nil, fmt.Errorf("%s does not fit %s: %w", changesPath, genesisPath, err)
	}
	return verifier, nil
}

// RefreshConfigChanges gives verifier the configuration changes that up to three gateways report within 2 s. It fails
// with ErrNoConfigChanges if none answers for 3 s, and with ErrInvalidConfigChange if two signed lists conflict, which
// suggests that retired producer keys were stolen.
func (c *Client) RefreshConfigChanges(ctx context.Context, verifier *Verifier) error {
	return c.refreshChanges(ctx, verifier, chain.NewestBlock)
}

// RefreshConfigChangesForBlock is RefreshConfigChanges for the proofs up to blockNumber. It reuses a list that no new
// change can have outdated, and needs no quorum if that block is final. ProvePayment and VerifyPayment call it.
func (c *Client) RefreshConfigChangesForBlock(ctx context.Context, verifier *Verifier, blockNumber uint64) error {
	refreshTime := verifier.refreshTime.Load()
	if refreshTime != nil && time.Since(*refreshTime) < changeListLifetimeBlocks*verifier.genesis.Interval() {
		return nil
	}
	return c.refreshChanges(ctx, verifier, blockNumber)
}

func (c *Client) refreshChanges(ctx context.Context, verifier *Verifier, blockNumber uint64) error {
	deadline := time.Now().Add(changeRetryTimeout)
	for failureCount := 0; ; failureCount++ {
		startTime := time.Now()
		err := c.sampleConfigChanges(ctx, verifier)
		if err == nil {
			verifier.refreshTime.Store(&startTime)
		}
		if errors.Is(err, ErrNoConfigChanges) && blockNumber != chain.NewestBlock {
			blockError := c.sampleConfigChanges(ctx, verifier, hexutil.Uint64(blockNumber))
			if !errors.Is(blockError, ErrNoConfigChanges) {
				return blockError
			}
		}
		if !errors.Is(err, ErrNoConfigChanges) || time.Now().After(deadline) {
			return err
		}
		if c.waitAfterMissingAnswer(ctx, failureCount, err) != nil {
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		}
	}
}

func (c *Client) sampleConfigChanges(ctx context.Context, verifier *Verifier, params ...any) error {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, changeSampleTimeout)
	defer cancel()
	type answer struct {
		changes []ConfigChange
		err     error
	}
	answers := make(chan answer, changeSampleCount)
	for _, target := range c.selectChangeSources() {
		go func() {
			changes, err := target.fetchChanges(ctx, verifier.genesis, startTime.Add(changeSampleTimeout), params)
			answers <- answer{changes, err}
		}()
	}
	var failures []error
	for range changeSampleCount {
		next := <-answers
		if next.err != nil {
			failures = append(failures, next.err)
		} else if err := verifier.LearnConfigChanges(next.changes); err != nil {
			return err
		}
	}
	if len(failures) == changeSampleCount {
		return fmt.Errorf("%w: %s", ErrNoConfigChanges, failures[0].Error())
	}
	return nil
}

// selectChangeSources returns changeSampleCount gateways: the current one and those after it that have no penalty,
// with repeats if they are too few.
func (c *Client) selectChangeSources() []*gateway {
	current, _ := c.selectGateway()
	index := slices.Index(c.gateways, current)
	others := slices.DeleteFunc(slices.Concat(c.gateways[index+1:], c.gateways[:index]), (*gateway).isPenalized)
	return slices.Repeat(append([]*gateway{current}, others...), changeSampleCount)[:changeSampleCount]
}

// fetchChanges fails unless the gateway sends a valid list. It penalizes a gateway that is silent at deadline.
func (g *gateway) fetchChanges(
	ctx context.Context, genesis *chain.Genesis, deadline time.Time, params []any,
) ([]ConfigChange, error) {
	var changes []ConfigChange
	if err := g.rpc.CallContext(ctx, &changes, "zanzibar_getConfigChanges", params...); err != nil {
		now := time.Now()
		if !now.Before(deadline) {
			g.timeoutTime.Store(&now)
		}
		return nil, err
	}
	schedule, err := chain.Schedule{Genesis: genesis}.Merge(changes)
	return schedule.Changes, err
}
