package walletapi

import (
	"cmp"
	"sync"
	"time"

	"github.com/zamora-pay/zanzibar/internal/chain"
	"github.com/zamora-pay/zanzibar/internal/chainview"
	"github.com/zamora-pay/zanzibar/internal/jsonrpc"
)

// getHeldView returns the newest view, fresh or not.
func (a *api) getHeldView() *chainview.View {
	view, _ := a.backend.GetView()
	return view
}

func (a *api) waitForBarrier(call *jsonrpc.Call) (*chainview.View, error) {
	return a.backend.WaitForView(call.Context(), chainview.Consistency{Provisional: call.IsProvisional(), Barrier: true})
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

// waitForLatest returns a fresh view for a read at the tag latest.
//
// A fresh view may still lack a block that another gateway has just reported, so a client that got
// its receipt there would read an old balance here. A barrier rules that out, but costs the leader a
// probe. So the read takes a barrier only while a new block may be due.
func (a *api) waitForLatest(call *jsonrpc.Call) (*chainview.View, error) {
	predictor := &a.finalSeals
	if call.IsProvisional() {
		predictor = &a.provisionalSeals
	}
	if a.isFresh(call) {
		view := a.getHeldView()
		if !predictor.isSealDue(getLatestSeal(view, call.IsProvisional()).Block, call.ArrivalTime(), a.genesis.Interval()) {
			return view, nil
		}
	}
	view, err := a.waitForBarrier(call)
	if err == nil {
		predictor.recordBarrier(getLatestSeal(view, call.IsProvisional()).Block, call.ArrivalTime())
		return view, nil
	}
	if a.isFresh(call) {
		return a.getHeldView(), nil
	}
	return nil, err
}

// sealPredictor bounds the time of the next seal from below. If a barrier that began at time t shows
// height h, block h+1 appears after t, and block h+2 about one interval later still.
type sealPredictor struct {
	mutex sync.Mutex
	// current is the newest barrier, and previous the newest one that showed a lower height.
	current, previous barrierResult
}

type barrierResult struct {
	height    uint64
	startTime time.Time
}

func (p *sealPredictor) recordBarrier(height uint64, startTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if height > p.current.height {
		p.previous = p.current
	} else if !startTime.After(p.current.startTime) {
		return
	}
	p.current = barrierResult{height: height, startTime: startTime}
}

// isSealDue reports whether the block after height may exist at now.
func (p *sealPredictor) isSealDue(height uint64, now time.Time, interval time.Duration) bool {
	// The rest of the interval allows for a block that became final late.
	const quietPercent = 75
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, barrier := range [...]barrierResult{p.current, p.previous} {
		if barrier.height+1 == height && now.Sub(barrier.startTime) < interval*quietPercent/100 {
			return false
		}
	}
	return true
}

// blockReference is a block that exists.
type blockReference struct {
	view   *chainview.View
	number uint64
	// status is StatusFinal, StatusProvisional, or StatusAccepted for the pending block.
	status chainview.Status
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
		view, err := a.waitForBarrier(call)
		if err != nil {
			return nil, err
		}
		return &blockReference{view: view, number: view.Sealed().Block + 1, status: chainview.StatusAccepted}, nil
	}
	if selector.isTag() {
		view, err := a.waitForLatest(call)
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
	view, barrierError := a.waitForBarrier(call)
	if barrierError == nil {
		if reference := findHeldBlock(view, selector, call.IsProvisional()); reference != nil {
			return reference, nil
		}
	}
	if selector.kind == selectNumber {
		return nil, barrierError
	}
	number, found, err := a.backend.FindFinalBlock(call.Context(), selector.hash)
	// A producer may know a block that became final after the barrier. It counts as absent until it is here.
	if view = a.getHeldView(); found && number <= view.Final.Block {
		return referToSealedBlock(view, number), nil
	}
	return nil, cmp.Or(barrierError, err)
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
