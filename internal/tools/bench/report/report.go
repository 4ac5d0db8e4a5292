// Package report turns a history into figures and verdicts, as text, JSON and HTML.
package report

import (
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

const (
	// FormatVersion is the version of the JSON form of a Report.
	FormatVersion = 3
	// minMergeableVersion is the first version with histograms.
	minMergeableVersion = 2
)

// Report holds everything that is printed about a run. Optional parts are nil if the run has no such traffic.
type Report struct {
	FormatVersion   int       `json:"formatVersion"`
	StartedAt       time.Time `json:"startedAt"`
	DurationSeconds float64   `json:"durationSeconds"`
	Seed            uint64    `json:"seed"`
	Description     []string  `json:"description"`

	PaymentCount  int            `json:"paymentCount"`
	OutcomeCounts map[string]int `json:"outcomeCounts"`
	ResendCount   int            `json:"resendCount"`
	// StrandedCount is the number of valid payments that no resend got accepted.
	StrandedCount int     `json:"strandedCount"`
	OfferedRate   float64 `json:"offeredRate"`
	// Goodput is the rate of confirmations during the load, resent payments included.
	Goodput float64 `json:"goodput"`
	// Latency runs from the scheduled send to the preconfirmation or the final receipt. It leaves out bursts.
	Latency          Latency  `json:"latency"`
	LargeLatency     *Latency `json:"largeLatency,omitempty"`
	HotSenderLatency *Latency `json:"hotSenderLatency,omitempty"`
	// AdmittedLatency runs from the last send of each confirmed payment, and RefusalLatency from a send to its refusal.
	// Both are nil if no call was refused.
	AdmittedLatency *Latency `json:"admittedLatency,omitempty"`
	RefusalLatency  *Latency `json:"refusalLatency,omitempty"`
	// SchedulingLag is the generator's own delay from the scheduled send to the write, which is that of the fill
	// with --wallet-calls.
	SchedulingLag  Latency  `json:"schedulingLag"`
	ReadLatency    *Latency `json:"readLatency,omitempty"`
	OldReadLatency *Latency `json:"oldReadLatency,omitempty"`
	// FillLatency runs from the scheduled time to a wallet's filled transaction, and ProofLatency from the
	// confirmation to its proof.
	FillLatency  *Latency `json:"fillLatency,omitempty"`
	ProofLatency *Latency `json:"proofLatency,omitempty"`
	// MerchantLag runs from the payer's preconfirmation to the merchant's first event. Earlier counts as 0.
	MerchantLag            *Latency `json:"merchantLag,omitempty"`
	MerchantReconnectCount int      `json:"merchantReconnectCount"`
	// ReaderLag runs from the first sighting of a block to its seal event, for readers that do not stall.
	ReaderLag            *Latency `json:"readerLag,omitempty"`
	ReaderReconnectCount int      `json:"readerReconnectCount"`
	ExpiredCursorCount   int      `json:"expiredCursorCount"`

	Blocks         BlockSummary `json:"blocks"`
	VoidedCount    int          `json:"voidedCount"`
	WorstVoidDelay Milliseconds `json:"worstVoidDelayMs"`
	Usage          []RoleUsage  `json:"usage"`
	Floor          *Floor       `json:"floor,omitempty"`

	Seconds  []Second          `json:"seconds"`
	Faults   []Fault           `json:"faults"`
	Findings []checker.Finding `json:"findings"`
	Verdicts []checker.Verdict `json:"verdicts"`
}

// BlockSummary describes the blocks. The payment counts cover final blocks that were open only during the load.
type BlockSummary struct {
	WorstGap Milliseconds `json:"worstGapMs"`
	// GapLimit is the bound of promise 1, or 0 for a plain Ethereum endpoint.
	GapLimit       Milliseconds `json:"gapLimitMs"`
	MinPayments    int          `json:"minPayments"`
	MedianPayments int          `json:"medianPayments"`
	MaxPayments    int          `json:"maxPayments"`
	Gaps           []BlockGap   `json:"gaps"`
	// FinalHashes holds the hash of each final block by its number.
	FinalHashes map[uint64]common.Hash `json:"finalHashes"`
}

// BlockGap is the wait for one height.
type BlockGap struct {
	Number    uint64       `json:"number"`
	AtSeconds float64      `json:"atSeconds"`
	Gap       Milliseconds `json:"gapMs"`
}

// RoleUsage sums the processes of one role. The Max fields describe its busiest and its largest process.
type RoleUsage struct {
	Role           string  `json:"role"`
	ProcessCount   int     `json:"processCount"`
	CPUCores       float64 `json:"cpuCores"`
	MaxCPUCores    float64 `json:"maxCpuCores"`
	MemoryBytes    uint64  `json:"memoryBytes"`
	MaxMemoryBytes uint64  `json:"maxMemoryBytes"`
}

// Floor is checker.Floor in the units of a report.
type Floor struct {
	RoundTripP50   Milliseconds `json:"roundTripP50Ms"`
	FsyncP50       Milliseconds `json:"fsyncP50Ms"`
	QuorumWriteP50 Milliseconds `json:"quorumWriteP50Ms"`
	QuorumWriteP99 Milliseconds `json:"quorumWriteP99Ms"`
}

// Second holds the latency of the payments scheduled in one second, and the confirmations received in it.
type Second struct {
	Latency           Latency `json:"latency"`
	PreconfirmedCount int     `json:"preconfirmedCount"`
	FinalCount        int     `json:"finalCount"`
}

// Fault is an action of a scenario.
type Fault struct {
	AtSeconds float64 `json:"atSeconds"`
	Text      string  `json:"text"`
}

// Build checks history and computes its figures.
func Build(history *checker.History) *Report {
	result := checker.Check(history)
	report := &Report{
		FormatVersion: FormatVersion, StartedAt: history.Origin, DurationSeconds: history.Duration.Seconds(),
		Seed: history.Seed, Description: history.Description, PaymentCount: len(history.Payments),
		Blocks: summarizeBlocks(history, result), Usage: summarizeUsage(history.Usage),
		VoidedCount: result.VoidedCount, WorstVoidDelay: ToMilliseconds(result.WorstVoidDelay),
		Findings: history.Findings, Verdicts: result.Verdicts,
	}
	report.addPayments(history)
	report.addSchedulingLag(history)
	report.addRefusals(history)
	report.addSeconds(history)
	report.addReads(history)
	report.addWalletCalls(history)
	report.addReaders(history)
	report.addMerchants(history)
	for _, fault := range history.Faults {
		report.Faults = append(report.Faults, Fault{fault.BeganAt.Seconds(), fault.Text})
	}
	if floor := history.Floor; floor != nil {
		report.Floor = &Floor{
			ToMilliseconds(floor.RoundTripMedian), ToMilliseconds(floor.FsyncMedian),
			ToMilliseconds(floor.QuorumWriteMedian), ToMilliseconds(floor.QuorumWriteP99),
		}
	}
	return report
}

// Judge returns an error if a check found a violation, a fault had no effect, or no payment was
// accepted. Speed targets play no part.
func (r *Report) Judge() error {
	for _, verdict := range r.Verdicts {
		if verdict.ViolationCount > 0 {
			return fmt.Errorf("check failed: %s (violations: %d)", verdict.Name, verdict.ViolationCount)
		}
	}
	for _, finding := range r.Findings {
		if finding.IsRequired && !finding.IsMet {
			return fmt.Errorf("an expected effect was not observed: %s", finding.Name)
		}
	}
	for outcome := checker.OutcomeAccepted; outcome < checker.OutcomeCount; outcome++ {
		if r.OutcomeCounts[outcome.String()] > 0 {
			return nil
		}
	}
	return fmt.Errorf("none of the %d payments was accepted", r.PaymentCount)
}

func summarizeIfUsed(latencies *distribution) *Latency {
	if summary := latencies.summarizeWithHistogram(); summary.Count > 0 {
		return &summary
	}
	return nil
}

func (r *Report) addPayments(history *checker.History) {
	small, large, hotSender := newDistribution(), newDistribution(), newDistribution()
	var outcomeCounts [checker.OutcomeCount]int
	confirmedCount := 0
	for index := range history.Payments {
		payment := &history.Payments[index]
		outcomeCounts[payment.Outcome]++
		r.ResendCount += max(0, int(payment.AttemptCount)-1)
		if isStranded(history.Payments, index) {
			r.StrandedCount++
		}
		if payment.Outcome.IsConfirmed() && payment.AnsweredAt() <= history.Duration {
			confirmedCount++
		}
		if payment.Flags&checker.FlagLarge != 0 {
			large.addPayment(payment)
			continue
		}
		small.addPayment(payment)
		if payment.Flags&checker.FlagHotSender != 0 {
			hotSender.addPayment(payment)
		}
	}
	r.OutcomeCounts = map[string]int{}
	for outcome, count := range outcomeCounts {
		r.OutcomeCounts[checker.Outcome(outcome).String()] = count
	}
	if r.DurationSeconds > 0 {
		r.OfferedRate, r.Goodput = float64(r.PaymentCount)/r.DurationSeconds, float64(confirmedCount)/r.DurationSeconds
	}
	r.Latency = small.summarizeWithHistogram()
	r.LargeLatency, r.HotSenderLatency = summarizeIfUsed(large), summarizeIfUsed(hotSender)
}

func (r *Report) addSchedulingLag(history *checker.History) {
	delays := make([]checker.Microseconds, len(history.Payments))
	for index := range history.Payments {
		delays[index] = history.Payments[index].FirstSendDelay
	}
	for _, calls := range history.WalletCalls {
		delays[calls.Payment] = calls.FillSendDelay
	}
	lag := newDistribution()
	for index, delay := range delays {
		if history.Payments[index].Flags&(checker.FlagLarge|checker.FlagHeld|checker.FlagFailed) == 0 {
			lag.add(delay.Duration())
		}
	}
	r.SchedulingLag = lag.summarizeWithHistogram()
}

func (r *Report) addWalletCalls(history *checker.History) {
	fills, proofs := newDistribution(), newDistribution()
	for _, calls := range history.WalletCalls {
		if calls.IsFilled() && !calls.WasFillRefused {
			fills.add(calls.FillLatency.Duration())
		} else {
			fills.addMiss()
		}
		if calls.Proof >= checker.WalletAnswered {
			proofs.add(calls.ProofLatency.Duration() - history.Payments[calls.Payment].Latency.Duration())
		} else if calls.Proof != checker.WalletNotRequested {
			proofs.addMiss()
		}
	}
	r.FillLatency = summarizeIfUsed(fills)
	r.ProofLatency = summarizeIfUsed(proofs)
}

// addSeconds covers the whole seconds of the load. A merged history is not in order of time, so it
// groups the payments first.
func (r *Report) addSeconds(history *checker.History) {
	const maxSeconds = 1 << 20
	r.Seconds = make([]Second, min(max(history.Duration/time.Second, 0), maxSeconds))
	scheduled := make([][]uint32, len(r.Seconds))
	for index := range history.Payments {
		payment := &history.Payments[index]
		if second := uint(payment.ScheduledAt / time.Second); second < uint(len(scheduled)) && payment.Flags&checker.FlagLarge == 0 {
			scheduled[second] = append(scheduled[second], uint32(index))
		}
		switch second := uint(payment.AnsweredAt() / time.Second); {
		case second >= uint(len(scheduled)):
		case payment.Outcome == checker.OutcomePreconfirmed:
			r.Seconds[second].PreconfirmedCount++
		case payment.Outcome == checker.OutcomeFinal:
			r.Seconds[second].FinalCount++
		}
	}
	for second, indexes := range scheduled {
		if len(indexes) == 0 {
			continue
		}
		latencies := newDistribution()
		for _, index := range indexes {
			latencies.addPayment(&history.Payments[index])
		}
		r.Seconds[second].Latency = latencies.summarizeWithHistogram()
	}
}

func (r *Report) addReads(history *checker.History) {
	recent, old := newDistribution(), newDistribution()
	for _, read := range history.Reads {
		latencies := recent
		if read.IsOld {
			latencies = old
		}
		if read.Result == checker.ReadFailed {
			latencies.addMiss()
		} else {
			latencies.add(read.Latency.Duration())
		}
	}
	r.ReadLatency, r.OldReadLatency = summarizeIfUsed(recent), summarizeIfUsed(old)
}

func indexSightings(history *checker.History) map[common.Hash]time.Duration {
	seenAt := make(map[common.Hash]time.Duration, len(history.Heads))
	for _, head := range slices.Backward(history.Heads) {
		seenAt[head.Hash] = head.SeenAt
	}
	return seenAt
}

func (r *Report) addReaders(history *checker.History) {
	seenAt, lags := indexSightings(history), newDistribution()
	for _, reader := range history.Readers {
		r.ReaderReconnectCount += reader.ReconnectCount
		r.ExpiredCursorCount += reader.ExpiredCursorCount
		for _, seal := range reader.Seals {
			if sightingTime, wasSeen := seenAt[seal.Hash]; wasSeen && !reader.IsStalling {
				lags.add(seal.ReceivedAt - sightingTime)
			}
		}
	}
	r.ReaderLag = summarizeIfUsed(lags)
}

func (r *Report) addMerchants(history *checker.History) {
	heardAt := make([]map[common.Hash]time.Duration, len(history.Merchants))
	for index, merchant := range history.Merchants {
		r.MerchantReconnectCount += merchant.ReconnectCount
		heardAt[index] = map[common.Hash]time.Duration{}
		for _, event := range slices.Backward(merchant.Events) {
			heardAt[index][event.Hash] = event.ReceivedAt
		}
	}
	lags := newDistribution()
	for index := range history.Payments {
		payment := &history.Payments[index]
		if payment.Merchant == 0 || payment.Outcome != checker.OutcomePreconfirmed {
			continue
		}
		if eventTime, wasHeard := heardAt[payment.Merchant-1][payment.Hash]; wasHeard {
			lags.add(eventTime - payment.AnsweredAt())
		} else {
			lags.addMiss()
		}
	}
	r.MerchantLag = summarizeIfUsed(lags)
}

func summarizeBlocks(history *checker.History, result *checker.Result) BlockSummary {
	summary := BlockSummary{GapLimit: ToMilliseconds(result.GapLimit), FinalHashes: map[uint64]common.Hash{}}
	for _, gap := range result.BlockGaps {
		summary.Gaps = append(summary.Gaps, BlockGap{gap.Number, gap.SeenAt.Seconds(), ToMilliseconds(gap.Gap)})
		summary.WorstGap = max(summary.WorstGap, ToMilliseconds(gap.Gap))
	}
	seenAt := indexSightings(history)
	var paymentCounts []int
	for _, block := range history.Blocks {
		summary.FinalHashes[block.Number] = block.Hash
		if seenAt[block.ParentHash] > 0 && seenAt[block.Hash] > 0 && seenAt[block.Hash] <= history.Duration {
			paymentCounts = append(paymentCounts, len(block.Payments))
		}
	}
	if slices.Sort(paymentCounts); len(paymentCounts) > 0 {
		summary.MinPayments, summary.MaxPayments = paymentCounts[0], paymentCounts[len(paymentCounts)-1]
		summary.MedianPayments = paymentCounts[len(paymentCounts)/2]
	}
	return summary
}

func summarizeUsage(processes []checker.Usage) []RoleUsage {
	var roles []RoleUsage
	for _, process := range processes {
		index := slices.IndexFunc(roles, func(role RoleUsage) bool { return role.Role == process.Node.Role })
		if index < 0 {
			index, roles = len(roles), append(roles, RoleUsage{Role: process.Node.Role})
		}
		role := &roles[index]
		role.ProcessCount++
		role.CPUCores, role.MaxCPUCores = role.CPUCores+process.CPUCores, max(role.MaxCPUCores, process.CPUCores)
		role.MemoryBytes, role.MaxMemoryBytes = role.MemoryBytes+process.PeakMemoryBytes, max(role.MaxMemoryBytes, process.PeakMemoryBytes)
	}
	return roles
}

// isStranded reports whether the resends of the payment at index ended without an answer. The second copy of a
// duplicate is never resent, so it counts only if the first is stranded too.
func isStranded(payments []checker.Payment, index int) bool {
	payment := &payments[index]
	wasDelayed := payment.Flags&(checker.FlagFailed|checker.FlagHeld) != 0
	if payment.Outcome >= checker.OutcomeInvalid || !wasDelayed || payment.Flags&checker.FlagConflict != 0 {
		return false
	}
	neighbors := payments[max(0, index-1):min(len(payments), index+2)]
	return !slices.ContainsFunc(neighbors, func(other checker.Payment) bool {
		return other.Hash == payment.Hash && other.Outcome >= checker.OutcomeInvalid
	})
}
