// Package check compares a record with the promises. It reads only the record, never the cluster.
package check

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"
	"sync"

	"github.com/zamora-pay/zanzibar/test/audit/record"
	"github.com/zamora-pay/zanzibar/test/audit/schedule"
)

// Input is a record. Calls and payments are too many to hold, so they are read from disk at each scan.
type Input struct {
	Plan              record.Plan
	Summaries         []record.Summary
	Chain             record.Chain
	Blocks            []record.Block
	Steps             []schedule.Step
	Statuses          []record.Status
	Heads             []record.Head
	VoidPolls         []record.VoidPoll
	ProvisionalBlocks []record.ProvisionalBlock
	Probes            []record.Probe
	ReaderEvents      []record.ReaderEvent
	HistoryHealth     []record.HistoryHealth
	Stalls            []record.Stall
	Intents           []record.Intent
	IntentAnswers     []record.IntentAnswer
	StateReads        []record.StateRead
	Listings          []record.Listing
	AccessProbes      []record.AccessProbe
	Uploads           []record.Upload
	ScanCalls         func(visit func(*record.Call)) error
	ScanPayments      func(visit func(*record.ChainPayment)) error
	// validProofs has the SHA-256 of each proof that a run verified. Corrupted copies share it, which saves most of their time.
	validProofs *sync.Map
}

// ReadInput reads the record in directory.
func ReadInput(directory string) (Input, error) {
	input := Input{
		validProofs: &sync.Map{},
		ScanCalls:   func(visit func(*record.Call)) error { return record.ScanRows(directory, record.CallsFile, visit) },
		ScanPayments: func(visit func(*record.ChainPayment)) error {
			return record.ScanRows(directory, record.PaymentsFile, visit)
		},
	}
	var errs [19]error
	input.Plan, errs[0] = record.ReadJSON[record.Plan](filepath.Join(directory, record.PlanFile))
	input.Chain, errs[1] = record.ReadJSON[record.Chain](filepath.Join(directory, "chain", record.ChainFile))
	input.Blocks, errs[2] = record.ReadLines[record.Block](directory, record.BlocksFile)
	input.Steps, errs[3] = record.ReadLines[schedule.Step](directory, record.FaultsFile)
	input.Statuses, errs[4] = record.ReadLines[record.Status](directory, record.StatusesFile)
	input.Heads, errs[5] = record.ReadLines[record.Head](directory, record.HeadsFile)
	input.VoidPolls, errs[6] = record.ReadLines[record.VoidPoll](directory, record.VoidsFile)
	input.ProvisionalBlocks, errs[7] = record.ReadLines[record.ProvisionalBlock](directory, record.ProvisionalFile)
	input.Probes, errs[8] = record.ReadLines[record.Probe](directory, record.ProbesFile)
	input.ReaderEvents, errs[9] = record.ReadLines[record.ReaderEvent](directory, record.ReadersFile)
	input.Stalls, errs[10] = record.ReadLines[record.Stall](directory, record.StallsFile)
	input.HistoryHealth, errs[12] = record.ReadLines[record.HistoryHealth](directory, record.HistoryFile)
	input.Intents, errs[13] = record.ReadLines[record.Intent](directory, record.IntentsFile)
	input.IntentAnswers, errs[14] = record.ReadLines[record.IntentAnswer](directory, record.IntentAnswersFile)
	input.StateReads, errs[15] = record.ReadLines[record.StateRead](directory, record.StateReadsFile)
	input.Listings, errs[16] = record.ReadLines[record.Listing](directory, record.ListingsFile)
	input.AccessProbes, errs[17] = record.ReadLines[record.AccessProbe](directory, record.AccessFile)
	input.Uploads, errs[18] = record.ReadLines[record.Upload](directory, record.UploadsFile)
	var summaryPaths []string
	summaryPaths, errs[11] = record.ListFiles(directory, record.SummaryFile)
	for _, path := range summaryPaths {
		summary, err := record.ReadJSON[record.Summary](path)
		input.Summaries, errs[11] = append(input.Summaries, summary), errors.Join(errs[11], err)
	}
	slices.SortFunc(input.Blocks, func(a, b record.Block) int { return cmp.Compare(a.Number, b.Number) })
	slices.SortFunc(input.Statuses, func(a, b record.Status) int { return cmp.Compare(a.AnsweredAt, b.AnsweredAt) })
	slices.SortFunc(input.VoidPolls, func(a, b record.VoidPoll) int { return cmp.Compare(a.AnsweredAt, b.AnsweredAt) })
	slices.SortFunc(input.Probes, func(a, b record.Probe) int { return cmp.Compare(a.AnsweredAt, b.AnsweredAt) })
	return input, errors.Join(errs[:]...)
}
