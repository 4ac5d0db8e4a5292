package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// MergeFiles returns the sum of the JSON reports that the shards of one run wrote.
func MergeFiles(paths []string) (*Report, error) {
	var merged *Report
	seenHistograms := map[string]bool{}
	for _, path := range paths {
		shard, err := readFile(path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		fingerprint := shard.Latency.Histogram + shard.SchedulingLag.Histogram
		if seenHistograms[fingerprint] {
			return nil, fmt.Errorf("%s: the same report is given twice", path)
		}
		if seenHistograms[fingerprint] = true; merged == nil {
			merged = shard
		} else if err := merged.merge(shard); err != nil {
			return nil, fmt.Errorf("merge %s: %w", path, err)
		}
	}
	return merged, nil
}

func readFile(path string) (*Report, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	report := &Report{OutcomeCounts: map[string]int{}, Blocks: BlockSummary{FinalHashes: map[uint64]common.Hash{}}}
	if err := json.Unmarshal(encoded, report); err != nil {
		return nil, fmt.Errorf("not a report: %w", err)
	}
	if report.FormatVersion < minMergeableVersion || report.FormatVersion > FormatVersion {
		return nil, fmt.Errorf("report format version is %d, expected %d to %d: earlier ones have no histograms",
			report.FormatVersion, minMergeableVersion, FormatVersion)
	}
	report.FormatVersion = FormatVersion
	if report.OutcomeCounts == nil || report.Blocks.FinalHashes == nil {
		return nil, errors.New("not a report: outcomeCounts or finalHashes is null")
	}
	return report, nil
}

// merge adds the report of another shard. All shards watch the same blocks and nodes, so it keeps the
// block gaps of the shard that saw the worst one, and the first usage of each role.
func (r *Report) merge(other *Report) error {
	if !r.StartedAt.Equal(other.StartedAt) {
		return fmt.Errorf("the reports start at %s and %s: give every process the same --start-at", r.StartedAt, other.StartedAt)
	}
	r.Description, r.Faults, r.Findings = append(r.Description, other.Description...), append(r.Faults, other.Faults...), append(r.Findings, other.Findings...)
	duration := max(r.DurationSeconds, other.DurationSeconds)
	if duration > 0 {
		r.OfferedRate = float64(r.PaymentCount+other.PaymentCount) / duration
		r.Goodput = (r.Goodput*r.DurationSeconds + other.Goodput*other.DurationSeconds) / duration
	}
	r.DurationSeconds, r.WorstVoidDelay, r.Floor = duration, max(r.WorstVoidDelay, other.WorstVoidDelay), cmp.Or(r.Floor, other.Floor)
	r.PaymentCount += other.PaymentCount
	r.ResendCount += other.ResendCount
	r.StrandedCount += other.StrandedCount
	r.VoidedCount += other.VoidedCount
	r.ReaderReconnectCount += other.ReaderReconnectCount
	r.MerchantReconnectCount += other.MerchantReconnectCount
	r.ExpiredCursorCount += other.ExpiredCursorCount
	for outcome, count := range other.OutcomeCounts {
		r.OutcomeCounts[outcome] += count
	}
	for _, usage := range other.Usage {
		if !slices.ContainsFunc(r.Usage, func(known RoleUsage) bool { return known.Role == usage.Role }) {
			r.Usage = append(r.Usage, usage)
		}
	}
	for _, verdict := range other.Verdicts {
		r.addVerdict(verdict)
	}
	r.mergeBlocks(&other.Blocks)
	return r.mergeDistributions(other)
}

func (r *Report) addVerdict(verdict checker.Verdict) {
	if index := slices.IndexFunc(r.Verdicts, func(known checker.Verdict) bool { return known.Name == verdict.Name }); index >= 0 {
		r.Verdicts[index].Merge(verdict)
	} else {
		r.Verdicts = append(r.Verdicts, verdict)
	}
}

func (r *Report) mergeBlocks(other *BlockSummary) {
	for number, hash := range other.FinalHashes {
		if known, isKnown := r.Blocks.FinalHashes[number]; isKnown && known != hash {
			r.addVerdict(checker.Verdict{
				Name: checker.ChainVerdictName, ViolationCount: 1,
				Counterexamples: []string{fmt.Sprintf("block %d is %s for one shard and %s for another", number, known, hash)},
			})
		}
		r.Blocks.FinalHashes[number] = hash
	}
	if other.WorstGap > r.Blocks.WorstGap {
		r.Blocks.WorstGap, r.Blocks.Gaps = other.WorstGap, other.Gaps
	}
}

func (r *Report) mergeDistributions(other *Report) error {
	var firstErr error
	add := func(sum *Latency, part Latency) {
		merged, err := mergeLatencies(*sum, part)
		*sum, firstErr = merged, cmp.Or(firstErr, err)
	}
	add(&r.Latency, other.Latency)
	add(&r.SchedulingLag, other.SchedulingLag)
	otherOptional := other.listOptionalLatencies()
	for index, optional := range r.listOptionalLatencies() {
		if part := *otherOptional[index].latency; part != nil {
			*optional.latency = cmp.Or(*optional.latency, new(Latency))
			add(*optional.latency, *part)
		}
	}
	for index, second := range other.Seconds {
		if index == len(r.Seconds) {
			r.Seconds = append(r.Seconds, Second{})
		}
		r.Seconds[index].PreconfirmedCount += second.PreconfirmedCount
		r.Seconds[index].FinalCount += second.FinalCount
		if second.Latency.Count > 0 {
			add(&r.Seconds[index].Latency, second.Latency)
		}
	}
	return firstErr
}
