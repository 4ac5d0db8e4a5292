package planner

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/state/ledger"
	"github.com/zamora-pay/zanzibar/internal/tools/audit"
)

// maxExecutionCount bounds the chains that are tried. Only a lying producer signs one that fails.
const maxExecutionCount = 4

// Plan is the chain that continues. It reads from the Stores of its Input for as long as it is used.
type Plan struct {
	Report
	// BaseSource has the snapshot at Report.Base.
	BaseSource *Source

	input        *Input
	graph        *graph
	certificates *certificateSet
	baseSeal     *chain.Entry
	// root and best are elements of path, which ends at the tip.
	root, best *vertex
	path       path
	// earlier holds the entries of RegainedBlocks, in order.
	earlier path
	// lastSeal is the newest seal of path, and openEntries follow it. openRoots are the roots of their block.
	lastSeal    *chain.Entry
	openEntries []*chain.Entry
	openRoots   chain.Roots
	// recordBlocks holds the block that records each restored change.
	recordBlocks []uint64
}

// Build returns the plan for in, or the reason why there must be none. The result depends on nothing else.
func Build(in *Input) (*Plan, error) {
	if err := in.checkNodes(); err != nil {
		return nil, err
	}
	p := &Plan{input: in}
	accounts, err := p.selectBase()
	if err != nil {
		return nil, err
	}
	defer func() { accounts.Close() }()
	if p.graph, err = buildGraph(in, p.baseSeal, accounts.GetSchedule()); err != nil {
		return nil, err
	}
	p.graph.trustAncestors()
	p.certificates = verifyCertificates(p.graph, in)
	p.graph.trustAncestors()
	p.graph.dismissForks(in.Sources)
	for executionCount := 1; ; executionCount++ {
		p.selectChain()
		if err := p.decide(); err != nil {
			return nil, err
		}
		err := p.execute(accounts)
		if err == nil {
			return p, nil
		}
		isFinding := errors.Is(err, audit.ErrInvalidChain) || errors.Is(err, chain.ErrMalformedEntry)
		if !isFinding {
			return nil, err
		}
		err = fmt.Errorf("%w: %w", ErrInvalidChain, err)
		if executionCount == maxExecutionCount {
			return nil, err
		}
		p.graph.exclude(p.findSuspect(), err)
		reloaded, err := p.loadBase()
		if err != nil {
			return nil, err
		}
		accounts.Close()
		accounts = reloaded
	}
}

func (p *Plan) loadBase() (*ledger.Ledger, error) {
	accounts, seal, err := p.BaseSource.Store.LoadSnapshot()
	if err != nil {
		return nil, fmt.Errorf("%w: that of %s: %w", ErrNoBase, p.BaseSource.GetName(), err)
	}
	p.baseSeal = seal
	return accounts, nil
}

// selectChain sets root, best and path.
func (p *Plan) selectChain() {
	g := p.graph
	p.root = g.base
	current := g.traceCurrentChain()
	currentGeneration := chain.GetGeneration(current.getTip().position.Epoch)
	for _, source := range p.input.Sources {
		v := g.vertices[source.Final.Hash]
		if v == nil || chain.GetGeneration(v.position.Epoch) < currentGeneration && !current.contains(v.position) {
			// An earlier recovery has replaced a seal that the later generation lacks.
			continue
		}
		if source.provesFinal(v) && v.isUsable() && v.position.Outranks(p.root.position) {
			p.root = v
		}
	}
	p.best = p.root
	for _, v := range g.listUsableDescendants(p.root) {
		// A solo seal that is final has been committed by an epoch whose open may be lost.
		if (!v.isSolo || v.isFinal) && v.position.Outranks(p.best.position) {
			p.best = v
		}
	}
	tip := p.best
	// The election would ignore a misdated solo chain, and with it the void marks and changes that the plan adds.
	maxSoloTime := p.input.getMaxSoloTime(p.best.timestamp)
	for _, v := range g.listUsableDescendants(p.best) {
		if v.isSolo && v.timestamp <= maxSoloTime && v.getNextBlock() >= tip.getNextBlock() {
			tip = v
		}
	}
	p.path = buildPath(tip)
}

// execute checks path as an audit does, and sets lastSeal, openEntries and openRoots. accounts is the state of the
// base.
func (p *Plan) execute(accounts *ledger.Ledger) error {
	auditor, err := audit.NewAuditorAt(p.input.Genesis, accounts, p.baseSeal)
	if err != nil {
		// The cause is not wrapped, because no other chain would pass.
		return fmt.Errorf("%w: that of %s: %s", ErrNoBase, p.BaseSource.GetName(), err.Error())
	}
	p.lastSeal = p.baseSeal
	return p.path.visitBlocks(func(entries []*chain.Entry, isSealed bool) (err error) {
		if !isSealed {
			p.openEntries = entries
			p.openRoots, err = auditor.CheckOpenBlock(entries)
			return err
		}
		block := &chain.Block{Entries: entries}
		if err := auditor.CheckDecodedBlock(block); err != nil {
			return err
		}
		p.lastSeal = block.SealEntry()
		return nil
	})
}

// findSuspect returns the entry to give up after execute has failed in the block after lastSeal: the first that
// follows best if the block has one, and otherwise the block's first.
func (p *Plan) findSuspect() *vertex {
	rest := p.path[p.path.getIndex(p.lastSeal.Sequence)+1:]
	index := slices.IndexFunc(rest, func(v *vertex) bool { return v.parent == p.best })
	if index >= 0 && rest[index].position.Block == rest[0].position.Block {
		return rest[index]
	}
	return rest[0]
}
