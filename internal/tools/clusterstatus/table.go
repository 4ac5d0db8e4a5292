package clusterstatus

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/zamora-pay/zanzibar/internal/node/statuspage"
)

// WriteTable prints one row per node, and a summary.
func WriteTable(output io.Writer, cluster Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tSTATE\tHEALTH\tLEADER\tSEALED\tFINAL\tPRECONFIRMING\tVERSION\tPROTOCOLS\tDETAIL")
	for _, status := range cluster.Nodes {
		columns, detail := "-\t-\t-\t-", status.Detail
		if chain := status.Chain; chain != nil {
			preconfirming := map[bool]string{true: "yes", false: "no"}[chain.Preconfirming]
			columns = fmt.Sprintf("%s\t%d\t%d\t%s", cmp.Or(chain.Leader, "none"), chain.SealedHeight, chain.FinalHeight, preconfirming)
			if detail == "" && len(chain.LogGateways) > 0 {
				detail = "appends through " + strings.Join(chain.LogGateways, ", ")
			}
		}
		protocols := "-"
		if status.MaxProtocolVersion != 0 {
			protocols = fmt.Sprintf("%d-%d", status.MinProtocolVersion, status.MaxProtocolVersion)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			status.Name, status.State, cmp.Or(status.Health, "-"), columns, cmp.Or(status.Version, "-"), protocols, detail)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	lines := []string{summarize(cluster.Nodes)}
	if cluster.Cluster != nil {
		lines = append(lines, describeCluster(cluster.Cluster)...)
	}
	lines = append(lines, cluster.Placement...)
	_, err := fmt.Fprintf(output, "\n%s\n", strings.Join(lines, "\n"))
	return err
}

// describeCluster returns the figures and the findings of the status page as lines.
func describeCluster(cluster *statuspage.Cluster) []string {
	if !cluster.HasChain {
		return append([]string{cluster.Summary + "."}, cluster.Findings...)
	}
	worstGap := cluster.SealedAge
	for _, gap := range cluster.Gaps {
		worstGap = max(worstGap, gap.Seconds)
	}
	lines := []string{fmt.Sprintf("Worst block gap in the last %.0f s: %.2f s (limit %.2f s).",
		cluster.ObservedSeconds, worstGap, cluster.GapLimit)}
	if cluster.PaymentRate > 0 {
		lines = append(lines, fmt.Sprintf("Payments in recent blocks: %.1f/s.", cluster.PaymentRate))
	}
	if latency := cluster.RecentLatency; latency.Rate > 0 {
		lines = append(lines, fmt.Sprintf("Confirmations: %.1f/s, p50 %.1f ms, p99 %.1f ms.", latency.Rate, 1000*latency.P50, 1000*latency.P99))
	}
	if len(cluster.Voids) > 0 {
		newest, laterBlocks := cluster.Voids[0], ""
		if newest.LastBlock > newest.Block {
			laterBlocks = fmt.Sprintf(", and every block up to %d", newest.LastBlock)
		}
		lines = append(lines, fmt.Sprintf("Newest void mark: block %d, from index %d%s.", newest.Block, newest.FirstIndex, laterBlocks))
	}
	return append(append(lines, cluster.Summary+"."), cluster.Findings...)
}

func summarize(statuses []NodeStatus) string {
	var readyCount int
	var newest ChainStatus
	for _, status := range statuses {
		if status.State == StateReady {
			readyCount++
		}
		if chain := status.Chain; chain != nil {
			newest.SealedHeight, newest.FinalHeight = max(newest.SealedHeight, chain.SealedHeight), max(newest.FinalHeight, chain.FinalHeight)
			newest.ProtocolVersion = max(newest.ProtocolVersion, chain.ProtocolVersion)
			newest.Preconfirming = newest.Preconfirming || chain.Preconfirming
		}
	}
	summary := fmt.Sprintf("%d of %d nodes are ready. Block %d is final.", readyCount, len(statuses), newest.FinalHeight)
	if newest.SealedHeight > newest.FinalHeight {
		summary += fmt.Sprintf(" The blocks up to %d are provisional.", newest.SealedHeight)
	}
	if newest.ProtocolVersion != 0 {
		summary += fmt.Sprintf(" Protocol version %d is active.", newest.ProtocolVersion)
	}
	if !newest.Preconfirming {
		summary += " Preconfirmations are paused."
	}
	return summary
}
