package check

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/zamora-pay/zanzibar/test/audit/record"
)

// Name identifies a check. The README gives the promise of each.
type Name string

// Names of the checks.
const (
	RecordComplete  Name = "record"
	SealGap         Name = "seal-gap"
	Durability      Name = "durability"
	HonoredOrVoid   Name = "honored-or-void"
	VoidDelay       Name = "void-delay"
	OneOutcome      Name = "one-outcome"
	OutcomeDelay    Name = "outcome-delay"
	FrozenView      Name = "frozen-view"
	SendAnswers     Name = "send-answers"
	Statuses        Name = "statuses"
	Reads           Name = "reads"
	Preconfirmation Name = "preconfirmation-proofs"
	Finality        Name = "finality-proofs"
	ProofAvailable  Name = "proof-availability"
	KeyChanges      Name = "key-changes"
	VoidMarks       Name = "void-marks"
	ChainIntegrity  Name = "chain"
	Scrub           Name = "scrub"
	Accounts        Name = "accounts"
	SequenceReaders Name = "sequence-readers"
	PaymentReaders  Name = "payment-readers"
	Heartbeats      Name = "heartbeats"

	LedgerRules    Name = "ledger-rules"
	HoldExpiry     Name = "hold-expiry"
	Transfers      Name = "transfers"
	LedgerState    Name = "ledger-state"
	Listings       Name = "listings"
	IntentAnswers  Name = "intent-answers"
	PrivateAccess  Name = "private-access"
	ExpiredHistory Name = "expired-history"
	UploadDelay    Name = "upload-delay"
	StorageOutage  Name = "storage-outage"
)

// commonNames lists the checks of every run, in the order of the report.
var commonNames = []Name{
	RecordComplete, SealGap, Durability, HonoredOrVoid, VoidDelay, OneOutcome, OutcomeDelay, FrozenView, SendAnswers, Statuses, Reads,
	Preconfirmation, Finality, ProofAvailable, KeyChanges, VoidMarks, ChainIntegrity, Scrub, Accounts, SequenceReaders, PaymentReaders, Heartbeats,
}

// listNames adds the checks of the features that plan has.
func listNames(plan record.Plan) []Name {
	names := slices.Clone(commonNames)
	if plan.IntentRate > 0 {
		names = append(names, LedgerRules, HoldExpiry, Transfers, LedgerState, Listings, IntentAnswers)
	}
	if plan.Access != nil {
		names = append(names, PrivateAccess)
	}
	if plan.HistoryURL != "" {
		names = append(names, ExpiredHistory, UploadDelay, StorageOutage)
	}
	return names
}

// After firstExampleCount violations, a check keeps examplesPerDoubling examples each time that their number doubles.
const firstExampleCount, examplesPerDoubling = 32, 4

// Result is the outcome of one check. With no cases, the run says nothing about that promise.
type Result struct {
	CaseCount, ViolationCount int64
	Examples                  []string
}

// Report is the outcome of all checks. Counts and Maxima are observations, not violations.
type Report struct {
	names   []Name
	Results map[Name]*Result
	Counts  map[string]int64
	Maxima  map[string]time.Duration
}

func newReport(names []Name) *Report {
	report := &Report{names: names}
	report.Results, report.Counts, report.Maxima = map[Name]*Result{}, map[string]int64{}, map[string]time.Duration{}
	for _, name := range names {
		report.Results[name] = &Result{}
	}
	return report
}

// expect counts a case, and a violation unless isMet. describe runs only for the examples.
func (r *Report) expect(name Name, isMet bool, describe func() string) {
	result := r.Results[name]
	result.CaseCount++
	if isMet {
		return
	}
	result.ViolationCount++
	powerOfTwo := int64(1) << (bits.Len64(uint64(result.ViolationCount)) - 1)
	if result.ViolationCount <= firstExampleCount || result.ViolationCount%(powerOfTwo/examplesPerDoubling) == 0 {
		result.Examples = append(result.Examples, describe())
	}
}

func (r *Report) expectf(name Name, isMet bool, format string, arguments ...any) {
	r.expect(name, isMet, func() string { return fmt.Sprintf(format, arguments...) })
}

func (r *Report) updateMaximum(label string, nanoseconds int64) {
	r.Maxima[label] = max(r.Maxima[label], time.Duration(nanoseconds))
}

// ListFailed returns the checks that have violations.
func (r *Report) ListFailed() []Name {
	return slices.DeleteFunc(slices.Clone(r.names), func(name Name) bool { return r.Results[name].ViolationCount == 0 })
}

// ListUntested returns the checks that have no cases.
func (r *Report) ListUntested() []Name {
	return slices.DeleteFunc(slices.Clone(r.names), func(name Name) bool { return r.Results[name].CaseCount > 0 })
}

func (r *Report) String() string {
	var text strings.Builder
	for _, name := range r.names {
		result, verdict := r.Results[name], "held"
		if result.ViolationCount > 0 {
			verdict = "VIOLATED"
		} else if result.CaseCount == 0 {
			verdict = "untested"
		}
		fmt.Fprintf(&text, "%-24s %-9s %10d cases %8d violations\n", name, verdict, result.CaseCount, result.ViolationCount)
		for _, example := range result.Examples {
			fmt.Fprintf(&text, "    %s\n", example)
		}
	}
	for _, label := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(&text, "%s: %d\n", label, r.Counts[label])
	}
	for _, label := range slices.Sorted(maps.Keys(r.Maxima)) {
		fmt.Fprintf(&text, "%s: %v\n", label, r.Maxima[label].Round(time.Millisecond))
	}
	return text.String()
}
