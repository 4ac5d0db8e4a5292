package walletapi

import (
	"cmp"
	"time"

	"github.com/zamora-pay/zanzibar/internal/api/jsonrpc"
	"github.com/zamora-pay/zanzibar/internal/base/ctxtime"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/protocol/chainview"
)

const outageRetryDelay = 25 * time.Millisecond

var waitLimits = [...]chainview.WaitLimit{
	jsonrpc.StageInline: chainview.WaitNever, jsonrpc.StageGroup: chainview.WaitForProbe, jsonrpc.StageAlone: chainview.WaitUnlimited,
}

// newRequest returns the context in which the backend serves call.
func newRequest(call *jsonrpc.Call) *chainview.Request {
	return &chainview.Request{
		Context: call.Context(), ArrivalTime: call.ArrivalTime(), ConnectionID: call.ConnectionID(), WaitLimit: waitLimits[call.Stage()],
		IntentScope: selectIntentScope(call),
	}
}

// selectIntentScope lets only a status find an intent ID. A stock client does not compare the hash of a receipt or a
// transaction with the one that it asked for, so it would take the intent ID for a second payment.
func selectIntentScope(call *jsonrpc.Call) chainview.IntentScope {
	if call.Method() != methodGetStatus {
		return chainview.IntentScope{IsRestricted: true}
	}
	return chainview.IntentScope{IsRestricted: !call.Grant().IsOperator(), Senders: call.Grant().ListAddresses()}
}

// getHeldView returns the newest view, fresh or not.
func (a *api) getHeldView() *chainview.View {
	view, _ := a.backend.GetView()
	return view
}

func (a *api) waitForBarrier(call *jsonrpc.Call) (*chainview.View, error) {
	return a.backend.WaitForView(newRequest(call), chainview.Consistency{Provisional: call.IsProvisional(), Barrier: true, RefusesOldView: true})
}

// waitDuringBriefOutage pauses before another attempt at a read that was refused. It returns false once the outage, or the call, has lasted too long.
func (a *api) waitDuringBriefOutage(call *jsonrpc.Call) bool {
	return a.backend.GetFreshness().Recent && time.Since(call.ArrivalTime()) < a.genesis.Scale(chainview.BriefOutageDuration) &&
		ctxtime.Sleep(call.Context(), outageRetryDelay) == nil
}

func (a *api) isFresh(call *jsonrpc.Call) bool {
	freshness := a.backend.GetFreshness()
	return freshness.Final || freshness.Provisional && call.IsProvisional()
}

// getLatestSeal returns the seal of the block that the tag latest names.
func getLatestSeal(view *chainview.View, isProvisional bool) *chain.Entry {
	if isProvisional {
		return view.Sealed()
	}
	return view.Final
}

// blockReference is a block that exists.
type blockReference struct {
	view   *chainview.View
	number uint64
	// status is StatusFinal, StatusProvisional, or StatusAccepted for the pending block.
	status chainview.Status
	// published is the block, if this producer has sealed it and view lacks it.
	published *chain.Block
}

func referToSealedBlock(view *chainview.View, number uint64) *blockReference {
	if number > view.Final.Block {
		return &blockReference{view: view, number: number, status: chainview.StatusProvisional}
	}
	return &blockReference{view: view, number: number, status: chainview.StatusFinal}
}

// resolveBlock returns the block that selector names, or nil if a barrier view proves that there is none.
func (a *api) resolveBlock(call *jsonrpc.Call, selector blockSelector) (*blockReference, error) {
	if selector.kind == selectPending {
		view, err := a.backend.WaitForView(newRequest(call), chainview.Consistency{
			Provisional: call.IsProvisional(), Barrier: true, Pending: true, RefusesOldView: true,
		})
		if err != nil {
			return nil, err
		}
		if !call.IsProvisional() {
			view = view.SelectAccepted()
		}
		return &blockReference{view: view, number: view.Sealed().Block + 1, status: chainview.StatusAccepted}, nil
	}
	if selector.isTag() {
		view, err := a.backend.WaitForView(newRequest(call), chainview.Consistency{Provisional: call.IsProvisional(), RefusesOldView: selector.kind == selectFinalized})
		if err != nil {
			return nil, err
		}
		return referToSealedBlock(view, getLatestSeal(view, call.IsProvisional() && selector.kind == selectLatest).Block), nil
	}
	// A provisional block may have been abandoned, so only a fresh view may show it.
	showsProvisional := call.IsProvisional() && a.isFresh(call)
	if reference := findHeldBlock(a.getHeldView(), selector, showsProvisional); reference != nil {
		return reference, nil
	}
	if reference := a.findPublishedBlock(selector); reference != nil && call.IsProvisional() {
		return reference, nil
	}
	view, barrierError := a.waitForBarrier(call)
	if barrierError == nil {
		if reference := findHeldBlock(view, selector, call.IsProvisional()); reference != nil {
			return reference, nil
		}
	}
	if selector.kind == selectNumber {
		return nil, barrierError
	}
	number, found, err := a.backend.FindFinalBlock(newRequest(call), selector.hash)
	// A producer may know a block that became final after the barrier. It counts as absent until it is here.
	if view = a.getHeldView(); found && number <= view.Final.Block {
		return referToSealedBlock(view, number), nil
	}
	return nil, cmp.Or(barrierError, err)
}

// resolveNewestBlock is resolveBlock for a read of a block itself, which needs no state.
func (a *api) resolveNewestBlock(call *jsonrpc.Call, selector blockSelector) (*blockReference, error) {
	if selector.kind == selectLatest {
		if reference := a.findLatestOwnBlock(call); reference != nil {
			return reference, nil
		}
	}
	return a.resolveBlock(call, selector)
}

// findLatestOwnBlock returns the solo block that this producer has just sealed, if it is above the
// view and call is at /provisional. Otherwise it returns nil. A view takes no such block while the producer still
// receives or executes the entries that replace it.
func (a *api) findLatestOwnBlock(call *jsonrpc.Call) *blockReference {
	if !call.IsProvisional() {
		return nil
	}
	block := chainview.GetCurrentSoloBlock(a.backend)
	view := a.getHeldView()
	if block == nil || block.Number() <= view.Sealed().Block {
		return nil
	}
	return &blockReference{view: view, number: block.Number(), status: chainview.StatusProvisional, published: block}
}

// findPublishedBlock returns this producer's newest block if selector names it, or nil. It needs no fresh view, so every
// header that the producer announces comes with its block. For a number, a block of the view takes precedence.
func (a *api) findPublishedBlock(selector blockSelector) *blockReference {
	block, _ := chainview.GetPublishedBlock(a.backend)
	view := a.getHeldView()
	if block == nil || block.Number() <= view.Final.Block {
		return nil
	}
	isSelected := selector.hash == block.SealEntry().Seal().BlockHash
	if selector.kind == selectNumber {
		isSelected = selector.number == block.Number() && (selector.number > view.Sealed().Block || holdsSeal(view, block.SealEntry()))
	}
	if !isSelected {
		return nil
	}
	return &blockReference{view: view, number: block.Number(), status: chainview.StatusProvisional, published: block}
}

// findHeldBlock returns a block that view proves to exist, or nil.
func findHeldBlock(view *chainview.View, selector blockSelector, showsProvisional bool) *blockReference {
	latest := getLatestSeal(view, showsProvisional).Block
	if selector.kind == selectNumber {
		if selector.number > latest {
			return nil
		}
		return referToSealedBlock(view, selector.number)
	}
	for number := latest; ; number-- {
		seal := getHeldSeal(view, number)
		if seal == nil {
			return nil
		}
		if seal.Seal().BlockHash == selector.hash {
			return referToSealedBlock(view, number)
		}
	}
}

// getHeldSeal returns the seal of a final or provisional block, or nil if view does not hold it.
func getHeldSeal(view *chainview.View, number uint64) *chain.Entry {
	if number == view.Final.Block {
		return view.Final
	}
	if number > view.Sealed().Block {
		return nil
	}
	entries := view.GetEntries(number)
	if len(entries) == 0 {
		return nil
	}
	return entries[len(entries)-1]
}
