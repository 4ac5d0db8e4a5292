package walletapi

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
	"github.com/zamora-pay/zanzibar/internal/protocol/effects"
	"github.com/zamora-pay/zanzibar/internal/protocol/rule"
)

// maxStateAttempts bounds the reads of a state that the node drops between the view and the read.
const maxStateAttempts = 3

// stateReader is the rule.State after one entry. After its first error it returns zero values.
type stateReader struct {
	backend chainview.Backend
	after   chain.Position
	err     error
	// schedule, number and timestamp are those of the block that has the state.
	schedule          chain.Schedule
	number, timestamp uint64
}

// GetAccount implements rule.State.
func (s *stateReader) GetAccount(address common.Address) (balance uint256.Int, nonce uint64) {
	var account chainview.Account
	if s.err == nil {
		account, s.err = s.backend.GetAccount(address, s.after)
	}
	return account.Balance, account.Nonce
}

// GetRecord implements rule.State.
func (s *stateReader) GetRecord(key effects.Key) (record effects.Record) {
	if s.err == nil {
		record, s.err = s.backend.GetRecord(key, s.after)
	}
	return record
}

func (s *stateReader) getBlock() rule.Block { return rule.NewBlock(s.schedule, s.number, s.timestamp) }

// newPendingState returns the state after the head of view. The open block has about this node's time.
func (a *api) newPendingState(view *chainview.View) stateReader {
	sealed := view.Sealed()
	return stateReader{
		backend: a.backend, after: view.Head().Position(), schedule: view.GetSchedule(a.genesis),
		number: sealed.Block + 1, timestamp: max(sealed.Seal().Header.Time, uint64(time.Now().Unix())),
	}
}

// readState calls read with the state that selector names, and again if the head changes meanwhile. An error of the
// state takes precedence over that of read.
func (a *api) readState(call *jsonrpc.Call, selector blockSelector, read func(*stateReader) error) error {
	for range maxStateAttempts {
		reference, err := a.resolveBlock(call, selector)
		if err != nil {
			return err
		}
		if reference == nil {
			return jsonrpc.Errorf(jsonrpc.CodeInvalidInput, "header not found")
		}
		if reference.number+uint64(len(reference.view.Blocks)) < reference.view.Final.Block {
			return newOldStateError(reference)
		}
		state := a.newPendingState(reference.view)
		if reference.status != chainview.StatusAccepted {
			seal, err := a.loadReferencedSeal(newRequest(call), reference)
			if err != nil {
				return err
			}
			state.after = seal.Position()
			state.number = seal.Block
			state.timestamp = seal.Seal().Header.Time
		}
		err = read(&state)
		if !errors.Is(state.err, chainview.ErrPruned) {
			return cmp.Or(state.err, err)
		}
		if !selector.isTag() {
			return newOldStateError(reference)
		}
	}
	return fmt.Errorf("%w: the head changed during each of %d reads", chainview.ErrUnavailable, maxStateAttempts)
}
