package report

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

// Row is one labelled line of figures.
type Row struct {
	Label, Value string
}

// optionalLatency is a field of a Report that is nil if the run has no such traffic.
type optionalLatency struct {
	label   string
	latency **Latency
}

func (r *Report) listOptionalLatencies() []optionalLatency {
	return []optionalLatency{
		{"large payments", &r.LargeLatency}, {"hot sender", &r.HotSenderLatency}, {"reads", &r.ReadLatency},
		{"old reads", &r.OldReadLatency}, {"merchant after payer", &r.MerchantLag}, {"reader after seal", &r.ReaderLag},
		{"wallet fills", &r.FillLatency}, {"proof after confirmation", &r.ProofLatency},
		{"admitted calls", &r.AdmittedLatency}, {"refused calls", &r.RefusalLatency},
	}
}

// ListRows returns the figures, for the text and the HTML form.
func (r *Report) ListRows() []Row {
	var rows []Row
	add := func(label, format string, arguments ...any) {
		rows = append(rows, Row{label, fmt.Sprintf(format, arguments...)})
	}
	for _, description := range r.Description {
		add("workload", "%s", description)
	}
	add("payments", "%d in %.1f s: %s; %d resends", r.PaymentCount, r.DurationSeconds, r.describeOutcomes(), r.ResendCount)
	add("rate", "%.0f/s offered, %.0f/s confirmed", r.OfferedRate, r.Goodput)
	add("latency", "%s", r.Latency)
	add("within 100 ms", "%.3f%% (%d refused or unconfirmed count as misses)", 100*r.Latency.ShareWithinTarget, r.Latency.MissCount)
	add("worst block gap", "%s", r.Blocks.WorstGap)
	add("payments per block", "min %d, median %d, max %d", r.Blocks.MinPayments, r.Blocks.MedianPayments, r.Blocks.MaxPayments)
	if r.VoidedCount > 0 {
		add("voids", "%d preconfirmations, visible after at most %s", r.VoidedCount, r.WorstVoidDelay)
	}
	for _, optional := range r.listOptionalLatencies() {
		if latency := *optional.latency; latency != nil {
			add(optional.label, "%s (%d, %d misses)", latency, latency.Count, latency.MissCount)
		}
	}
	if r.MerchantLag != nil {
		add("merchant reconnects", "%d", r.MerchantReconnectCount)
	}
	if r.ReaderLag != nil {
		add("reader reconnects", "%d, %d expired cursors", r.ReaderReconnectCount, r.ExpiredCursorCount)
	}
	add("scheduling lag", "%s", r.SchedulingLag)
	if floor := r.Floor; floor != nil {
		add("floor", "3-of-5 fsynced write p50 %s, p99 %s; fsync p50 %s; loopback round trip p50 %s",
			floor.QuorumWriteP50, floor.QuorumWriteP99, floor.FsyncP50, floor.RoundTripP50)
		add("p99 over floor", "%.1f times", float64(r.Latency.P99/floor.QuorumWriteP99))
	}
	for _, usage := range r.Usage {
		add(fmt.Sprintf("%s (%d)", usage.Role, usage.ProcessCount), "%.2f cores (busiest %.2f), %d MiB (largest %d MiB)",
			usage.CPUCores, usage.MaxCPUCores, usage.MemoryBytes>>20, usage.MaxMemoryBytes>>20)
	}
	return rows
}

func (r *Report) describeOutcomes() string {
	var parts []string
	for offset := range checker.OutcomeCount {
		if name := (checker.OutcomeCount - 1 - offset).String(); r.OutcomeCounts[name] > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", r.OutcomeCounts[name], name))
		}
	}
	return strings.Join(parts, ", ")
}

// Judgement is a finding or a verdict, ready to print.
type Judgement struct {
	// Grade is PASS or FAIL for what decides the exit status, and "met" or "missed" for a target.
	Grade, Name, Detail string
	Counterexamples     []string
}

// ListJudgements returns the findings and then the verdicts.
func (r *Report) ListJudgements() []Judgement {
	requiredGrades, targetGrades := map[bool]string{true: "PASS", false: "FAIL"}, map[bool]string{true: "met", false: "missed"}
	var judgements []Judgement
	for _, finding := range r.Findings {
		judgement := Judgement{Grade: requiredGrades[finding.IsMet], Name: finding.Name, Detail: finding.Measured}
		if !finding.IsRequired {
			judgement.Grade, judgement.Detail = targetGrades[finding.IsMet], finding.Measured+", target "+finding.Target
		}
		judgements = append(judgements, judgement)
	}
	for _, verdict := range r.Verdicts {
		detail := verdict.Evidence
		if verdict.ViolationCount > 0 {
			detail += fmt.Sprintf("; violations: %d", verdict.ViolationCount)
		}
		judgements = append(judgements, Judgement{requiredGrades[verdict.ViolationCount == 0], verdict.Name, detail, verdict.Counterexamples})
	}
	return judgements
}

// WriteText writes the report for a terminal.
func (r *Report) WriteText(writer io.Writer) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	for _, row := range r.ListRows() {
		fmt.Fprintf(table, "%s\t%s\n", row.Label, row.Value)
	}
	fmt.Fprintln(table)
	for _, judgement := range r.ListJudgements() {
		fmt.Fprintf(table, "%s\t%s (%s)\n", judgement.Grade, judgement.Name, judgement.Detail)
		for _, counterexample := range judgement.Counterexamples {
			fmt.Fprintf(table, "\t- %s\n", counterexample)
		}
	}
	return table.Flush()
}

// WriteJSON writes the report as one JSON object.
func (r *Report) WriteJSON(writer io.Writer) error {
	encoder := json.NewEncoder(writer)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}
