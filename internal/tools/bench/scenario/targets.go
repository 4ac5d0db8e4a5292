package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/zamora-pay/zanzibar/internal/tools/bench/report"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// LongestPauseName is the name of the finding for Targets.LongestPause.
const LongestPauseName = "Longest pause of preconfirmations"

// Targets are figures that a scenario reports beside their bounds. They never fail a run.
type Targets struct {
	WorstGap *Duration `toml:"worst_gap"`
	// LongestPause is the longest time of the load in which no payment was preconfirmed.
	LongestPause *Duration `toml:"longest_pause"`
	// P99 leaves out bursts. P99OtherGateways also leaves out the payments planned for a faulty node.
	P99              *Duration `toml:"p99"`
	P99OtherGateways *Duration `toml:"p99_other_gateways"`
	// PreconfirmationsBack and ReadersCaughtUp count from the start of each measured action.
	PreconfirmationsBack *Duration `toml:"preconfirmations_back"`
	ReadersCaughtUp      *Duration `toml:"readers_caught_up"`
	VoidVisible          *Duration `toml:"void_visible"`
	VoidCount            *int      `toml:"voids"`
	// WorstSecondP99 is the worst p99 of a second from each measured action to the end of the load.
	WorstSecondP99 *Duration `toml:"worst_second_p99"`
	// MeasuredP99 is that of the payments between the first and the last measured step.
	MeasuredP99 *Duration `toml:"measured_p99"`
	// MeasuredP99OtherGateways leaves out those that are planned for a faulty node.
	MeasuredP99OtherGateways *Duration `toml:"measured_p99_other_gateways"`
	// MeasuredPreconfirmed is the share of them whose answer is a preconfirmation.
	MeasuredPreconfirmed *float64 `toml:"measured_preconfirmed"`
	// WorstFaultSecondP99 is the worst p99 of the second that starts with an action.
	WorstFaultSecondP99 *Duration `toml:"worst_fault_second_p99"`
	MissCount           *int      `toml:"misses"`
	// HotSenderRecovery counts from the first preconfirmation after each measured action.
	HotSenderRecovery *Duration `toml:"hot_sender_recovery"`
	UnfundedRefusal   *Duration `toml:"unfunded_refusal"`
	// ReadP99 is the worse of the recent and the old reads, and FailedReadCount their sum.
	ReadP99                *Duration `toml:"read_p99"`
	FailedReadCount        *int      `toml:"failed_reads"`
	MerchantP99            *Duration `toml:"merchant_p99"`
	MerchantReconnectCount *int      `toml:"merchant_reconnects"`
	// AdmittedP99 and RefusalP99 time single calls. NormalAfterOverload counts from the send that empties the clients' backlog.
	AdmittedP99         *Duration `toml:"admitted_p99"`
	RefusalP99          *Duration `toml:"refusal_p99"`
	NormalAfterOverload *Duration `toml:"normal_after_overload"`
	// OverloadGoodput is the rate of confirmations during an overload, as a multiple of the rate of the run's first second.
	OverloadGoodput *float64 `toml:"overload_goodput"`
	// BlockFullness is the least number of payments in a block, as a share of the median.
	BlockFullness *float64 `toml:"block_fullness"`
}

// evaluate compares the run with the targets. measured holds the actions of the measured steps.
func (t *Targets) evaluate(history *checker.History, summary *report.Report, measured []checker.Fault) []checker.Finding {
	var findings []checker.Finding
	addTime := func(name string, target *Duration, measure func() report.Milliseconds) {
		if target != nil {
			value := measure()
			findings = append(findings, checker.Finding{
				Name: name, Measured: value.String(), Target: target.String(), IsMet: value <= report.ToMilliseconds(target.Duration),
			})
		}
	}
	measureWorst := func(measure func(*checker.History, checker.Fault) report.Milliseconds) func() report.Milliseconds {
		return func() (worst report.Milliseconds) {
			for _, fault := range measured {
				worst = max(worst, measure(history, fault))
			}
			return worst
		}
	}
	addTime("Worst block gap", t.WorstGap, func() report.Milliseconds { return summary.Blocks.WorstGap })
	addTime(LongestPauseName, t.LongestPause, func() report.Milliseconds { return report.MeasureLongestPause(history) })
	addTime("p99 of small payments", t.P99, func() report.Milliseconds { return summary.Latency.P99 })
	addTime("p99 on the other gateways", t.P99OtherGateways, func() report.Milliseconds { return measureUnaffectedP99(history) })
	addTime("Preconfirmations back", t.PreconfirmationsBack, measureWorst(measurePreconfirmationPause))
	addTime("All readers caught up", t.ReadersCaughtUp, measureWorst(measureCatchUp))
	addTime("p99 of the worst second", t.WorstSecondP99, measureWorst(measureWorstSecond))
	addTime("p99 between the measured steps", t.MeasuredP99, func() report.Milliseconds { return measureP99Between(history, measured) })
	addTime("p99 on the other gateways between the measured steps", t.MeasuredP99OtherGateways,
		func() report.Milliseconds { return measureUnaffectedP99Between(history, measured) })
	addTime("p99 of the worst second after an action", t.WorstFaultSecondP99,
		func() report.Milliseconds { return measureWorstFaultSecond(history) })
	addTime("All failed payments of the hot sender confirmed", t.HotSenderRecovery, measureWorst(measureHotSenderRecovery))
	addTime("Slowest refusal of a payment that lacks funds", t.UnfundedRefusal, func() report.Milliseconds { return measureUnfundedRefusal(history) })
	addTime("Voids visible", t.VoidVisible, func() report.Milliseconds { return summary.WorstVoidDelay })
	addCount := func(name string, target *int, count int) {
		if target != nil {
			findings = append(findings, checker.Finding{Name: name, Measured: fmt.Sprint(count), Target: fmt.Sprint(*target), IsMet: count <= *target})
		}
	}
	addCount("Voided preconfirmations", t.VoidCount, summary.VoidedCount)
	addCount("Misses", t.MissCount, int(summary.Latency.MissCount))
	unmeasured := &report.Latency{P99: report.Miss}
	recentReads, oldReads := cmp.Or(summary.ReadLatency, unmeasured), cmp.Or(summary.OldReadLatency, new(report.Latency))
	addTime("p99 of reads", t.ReadP99, func() report.Milliseconds { return max(recentReads.P99, oldReads.P99) })
	addCount("Refused or unanswered reads", t.FailedReadCount, int(recentReads.MissCount+oldReads.MissCount))
	addTime("p99 of a merchant's event after the payer's answer", t.MerchantP99, func() report.Milliseconds { return cmp.Or(summary.MerchantLag, unmeasured).P99 })
	addCount("Merchant reconnects", t.MerchantReconnectCount, summary.MerchantReconnectCount)
	addTime("p99 of admitted calls", t.AdmittedP99, func() report.Milliseconds { return cmp.Or(summary.AdmittedLatency, &summary.Latency).P99 })
	addTime("p99 of refused calls", t.RefusalP99, func() report.Milliseconds { return cmp.Or(summary.RefusalLatency, unmeasured).P99 })
	addTime("Normal latency after the overload", t.NormalAfterOverload, func() report.Milliseconds { return measureOverloadRecovery(history.Payments) })
	addRatio := func(name string, target *float64, measure func() float64) {
		if target != nil {
			ratio := measure()
			findings = append(findings, checker.Finding{
				Name: name, IsMet: ratio >= *target,
				Measured: fmt.Sprintf("%.3f", ratio), Target: fmt.Sprintf("%.3f", *target),
			})
		}
	}
	addRatio("Confirmed rate in the overload over the initial rate", t.OverloadGoodput, func() float64 { return measureOverloadGoodput(history.Payments) })
	addRatio("Preconfirmed share between the measured steps", t.MeasuredPreconfirmed,
		func() float64 { return measurePreconfirmedShare(history, measured) })
	addRatio("Emptiest block over the median block", t.BlockFullness, func() float64 {
		return float64(summary.Blocks.MinPayments) / float64(max(summary.Blocks.MedianPayments, 1))
	})
	return findings
}

// listFaultyNodes returns, for each node, whether the first list of an action names it.
func listFaultyNodes(history *checker.History) []bool {
	isFaulty := make([]bool, len(history.Nodes))
	for index, node := range history.Nodes {
		namesNode := func(fault checker.Fault) bool { return slices.Contains(fault.From, node.Name) }
		isFaulty[index] = slices.ContainsFunc(history.Faults, namesNode)
	}
	return isFaulty
}

func measureUnaffectedP99(history *checker.History) report.Milliseconds {
	isFaulty := listFaultyNodes(history)
	return report.MeasureLatency(history.Payments, func(payment *checker.Payment) bool {
		return !isFaulty[payment.PlannedNode] && payment.Flags&checker.FlagLarge == 0
	}).P99
}

// measurePreconfirmationPause returns the time to the first preconfirmation of a payment sent after fault.
func measurePreconfirmationPause(history *checker.History, fault checker.Fault) report.Milliseconds {
	pause := report.Miss
	for index := range history.Payments {
		if payment := &history.Payments[index]; payment.Outcome == checker.OutcomePreconfirmed && payment.ScheduledAt >= fault.InForceAt {
			pause = min(pause, report.ToMilliseconds(payment.AnsweredAt()-fault.BeganAt))
		}
	}
	return pause
}

func measureWorstSecond(history *checker.History, fault checker.Fault) (worst report.Milliseconds) {
	for start := fault.BeganAt; start < history.Duration; start += time.Second {
		worst = max(worst, report.MeasureLatency(history.Payments, func(payment *checker.Payment) bool {
			return payment.ScheduledAt >= start && payment.ScheduledAt < start+time.Second
		}).P99)
	}
	return worst
}

// measureHotSenderRecovery returns the time from the first preconfirmation after fault until the last confirmation
// of a payment of the hot sender that had a failed attempt.
func measureHotSenderRecovery(history *checker.History, fault checker.Fault) (worst report.Milliseconds) {
	const flags = checker.FlagHotSender | checker.FlagFailed
	pause := measurePreconfirmationPause(history, fault)
	for index := range history.Payments {
		if payment := &history.Payments[index]; payment.Flags&flags == flags {
			if !payment.Outcome.IsConfirmed() || pause == report.Miss {
				return report.Miss
			}
			worst = max(worst, report.ToMilliseconds(payment.AnsweredAt()-fault.BeganAt)-pause)
		}
	}
	return worst
}

// measureUnfundedRefusal returns report.Miss if no payment lacked funds, or if one of them got no validation error.
func measureUnfundedRefusal(history *checker.History) (worst report.Milliseconds) {
	for index := range history.Payments {
		if payment := &history.Payments[index]; payment.Flags&checker.FlagUnfunded != 0 {
			if payment.Outcome != checker.OutcomeInvalid {
				return report.Miss
			}
			worst = max(worst, report.ToMilliseconds(payment.Latency.Duration()))
		}
	}
	return cmp.Or(worst, report.Miss)
}

// measureCatchUp returns the time until every reader that does not stall has received the seal of
// a block before the next block was seen anywhere.
func measureCatchUp(history *checker.History, fault checker.Fault) report.Milliseconds {
	seenAt := map[uint64]time.Duration{}
	for _, head := range slices.Backward(history.Heads) {
		seenAt[head.Number] = head.SeenAt
	}
	var worst report.Milliseconds
	for _, reader := range history.Readers {
		index := slices.IndexFunc(reader.Seals, func(seal checker.ReaderSeal) bool {
			nextSeenAt, hasNext := seenAt[seal.Number+1]
			return seal.ReceivedAt >= fault.BeganAt && (!hasNext || seal.ReceivedAt < nextSeenAt)
		})
		if reader.IsStalling {
			continue
		} else if index < 0 {
			return report.Miss
		}
		worst = max(worst, report.ToMilliseconds(reader.Seals[index].ReceivedAt-fault.BeganAt))
	}
	return worst
}
