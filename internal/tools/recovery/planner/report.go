package planner

import (
	"fmt"
	"strings"

	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	archived "github.com/zamora-pay/zanzibar/internal/storage/history"
)

// Report is the result of a plan. Its JSON is part of the plan file.
type Report struct {
	// Generation is the one in which the chain continues.
	Generation uint64         `json:"generation"`
	Sources    []SourceReport `json:"sources"`
	// Each of these positions is in the chain of the next. Final is the newest seal that is proven final, and Tip is
	// Best or the end of the solo chain that is kept.
	Base  chain.Position `json:"base"`
	Root  chain.Position `json:"root"`
	Final chain.Position `json:"final"`
	Best  chain.Position `json:"best"`
	Tip   chain.Position `json:"tip"`
	// OldestBlock is the first block that any producer retains.
	OldestBlock uint64 `json:"oldestBlock"`
	// BackupBlocks holds the blocks up to Base that a backup has and no producer.
	BackupBlocks archived.Coverage `json:"backupBlocks,omitempty"`
	SoleCopies   []HistoryReport   `json:"soleCopies,omitempty"`
	// RegainedBlocks holds the retained blocks up to Base that only the evidence has, and MissingBlocks those that
	// nothing has.
	RegainedBlocks archived.Coverage `json:"regainedBlocks,omitempty"`
	MissingBlocks  archived.Coverage `json:"missingBlocks,omitempty"`
	// ReplacedBlock is the first block of Best that an earlier recovery may have replaced, or 0. The entries of that
	// recovery's generation are not usable.
	ReplacedBlock uint64 `json:"replacedBlock,omitempty"`
	// KeptBlock is the newest sealed block of Best.
	KeptBlock uint64 `json:"keptBlock"`
	// Height is the block up to which each producer seals blocks with a void mark on Tip.
	Height uint64 `json:"height"`
	// IsHeightLimited is set if evidence names a block above Height.
	IsHeightLimited bool `json:"isHeightLimited"`
	// Changes is the new change list. Those blocks record its last RestoredChangeCount elements again.
	Changes             []chain.ConfigChange `json:"changes"`
	RestoredChangeCount int                  `json:"restoredChangeCount"`
	// DeferredChangeCount counts the further changes of the published list, which only a block above Height may record.
	DeferredChangeCount int `json:"deferredChangeCount"`
	// AbandonedBlockCount counts the provisional blocks that are not kept.
	AbandonedBlockCount int `json:"abandonedBlockCount"`
	// ForgedEntryCount counts the entries without a valid signature.
	ForgedEntryCount int `json:"forgedEntryCount"`
	// UncertifiedEntryCount counts the entries that only untrusted gateways hold, and that no certificate covers.
	UncertifiedEntryCount int `json:"uncertifiedEntryCount"`
	// Losses are those that the operator has accepted.
	Losses    []Loss                 `json:"losses"`
	Unhonored []UnhonoredCertificate `json:"unhonored"`
	// WitnessCount counts the sources with IsWitness.
	WitnessCount int `json:"witnessCount"`
	// KeepsPreconfirmations is the guarantee: every preconfirmation that was not void before is kept.
	KeepsPreconfirmations bool `json:"keepsPreconfirmations"`
}

// getLosslessHeight returns the block up to which the chain lacks nothing that it retains.
func (r *Report) getLosslessHeight() uint64 {
	height := r.KeptBlock
	if len(r.MissingBlocks) > 0 {
		height = r.MissingBlocks[0].First - 1
	}
	if r.ReplacedBlock > 0 {
		height = min(height, r.ReplacedBlock-1)
	}
	return height
}

// SourceReport describes one node, or the backups.
type SourceReport struct {
	Name        string `json:"name"`
	IsCollected bool   `json:"isCollected"`
	IsFenced    bool   `json:"isFenced"`
	IsLost      bool   `json:"isLost"`
	IsTrusted   bool   `json:"isTrusted"`
	// IsWitness is set for a fenced broker whose original disk reaches back to the root.
	IsWitness bool `json:"isWitness"`
}

// Loss is evidence of something that the recovered chain lacks.
type Loss struct {
	Evidence string `json:"evidence"`
	// Position has only its Block set if the evidence is a finality certificate, and is zero for a source that
	// was not read.
	Position chain.Position `json:"position"`
	// IsUnproven is set if it rests on the word of untrusted gateways, or is only possible.
	IsUnproven bool `json:"isUnproven"`
}

func (l Loss) String() string {
	if l.Position == (chain.Position{}) {
		return l.Evidence
	}
	return fmt.Sprintf("%s at height %d", l.Evidence, l.Position.Block)
}

// UnhonoredCertificate is a valid preconfirmation certificate whose entry the recovered chain lacks.
type UnhonoredCertificate struct {
	Position chain.Position `json:"position"`
	// WasVoid is set if the chain had put a void mark on that block before the failure.
	WasVoid bool `json:"wasVoid"`
}

func (s SourceReport) describe() string {
	var states []string
	for _, state := range []struct {
		holds bool
		text  string
	}{
		{s.IsLost, "lost"}, {s.IsCollected, "collected"}, {s.IsFenced, "fenced"}, {s.IsTrusted, "trusted"},
		{s.IsWitness, "reaches back to the root"},
	} {
		if state.holds {
			states = append(states, state.text)
		}
	}
	return strings.Join(states, ", ")
}

// String returns the text for the operator.
func (r *Report) String() string {
	var text strings.Builder
	addLine := func(format string, arguments ...any) { fmt.Fprintf(&text, format+"\n", arguments...) }
	addLine("Sources")
	for _, source := range r.Sources {
		addLine("  %-12s %s", source.Name, source.describe())
	}
	addLine("Chain of generation %d", r.Generation)
	addLine("  Root: final block %d", r.Root.Block)
	addLine("  Tip: %s", r.Tip)
	addLine("  Blocks gained: %d, up to block %d", r.KeptBlock-r.Root.Block, r.KeptBlock)
	if r.Tip != r.Best {
		addLine("  Solo chain kept: up to block %d", r.Tip.Block)
	}
	addLine("  Provisional blocks abandoned: %d", r.AbandonedBlockCount)
	addLine("  Void marks: blocks %d to %d", r.KeptBlock+1, r.Height)
	if r.IsHeightLimited {
		addLine("  Evidence names later blocks, which get no void mark.")
	}
	for _, change := range r.Changes[len(r.Changes)-r.RestoredChangeCount:] {
		addLine("  Change recorded again: %s", &change)
	}
	if r.DeferredChangeCount > 0 {
		addLine("  Changes to submit again once their protocol version is active: %d", r.DeferredChangeCount)
	}
	if r.ForgedEntryCount > 0 {
		addLine("  Entries ignored for an invalid signature or a retired key: %d", r.ForgedEntryCount)
	}
	if r.UncertifiedEntryCount > 0 {
		addLine("  Entries ignored because only untrusted gateways hold them: %d", r.UncertifiedEntryCount)
	}
	for _, loss := range r.Losses {
		addLine("  Loss accepted: %s", loss)
	}
	for _, certificate := range r.Unhonored {
		note := ""
		if certificate.WasVoid {
			note = ", void before the failure"
		}
		addLine("  Certificate not honored: %s%s", certificate.Position, note)
	}
	for _, sole := range r.SoleCopies {
		addLine("  History that no other producer has: %s on %s", FormatBlocks(sole.Blocks), sole.Name)
	}
	if len(r.RegainedBlocks) > 0 {
		addLine("  History taken from the evidence: %s", FormatBlocks(r.RegainedBlocks))
	}
	if len(r.BackupBlocks) > 0 {
		addLine("  History that only a backup has: %s. Restore it on the lost producers.", FormatBlocks(r.BackupBlocks))
	}
	if r.KeepsPreconfirmations {
		addLine("Guarantee: every preconfirmation is kept.")
		addLine("A block after %d is lost if it became final before a surviving node had its seal.", r.KeptBlock)
	} else {
		addLine("Guarantee: none after block %d. Later preconfirmations and final blocks may be lost.",
			r.getLosslessHeight())
		addLine("Fenced brokers whose original disk reaches back to the root: %d.", r.WitnessCount)
	}
	return text.String()
}
