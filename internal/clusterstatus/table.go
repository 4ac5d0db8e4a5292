package clusterstatus

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
)

// WriteTable prints one row per node, and a summary.
func WriteTable(output io.Writer, statuses []NodeStatus) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tSTATE\tLEADER\tSEALED\tFINAL\tPRECONFIRMING\tDETAIL")
	for _, status := range statuses {
		columns, detail := "-\t-\t-\t-", status.Detail
		if chain := status.Chain; chain != nil {
			preconfirming := map[bool]string{true: "yes", false: "no"}[chain.Preconfirming]
			columns = fmt.Sprintf("%s\t%d\t%d\t%s", cmp.Or(chain.Leader, "none"), chain.SealedHeight, chain.FinalHeight, preconfirming)
			if detail == "" && len(chain.LogGateways) > 0 {
				detail = "appends through " + strings.Join(chain.LogGateways, ", ")
			}
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", status.Name, status.State, columns, detail)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := fmt.Fprintf(output, "\n%s\n", summarize(statuses))
	return err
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
			newest.Preconfirming = newest.Preconfirming || chain.Preconfirming
		}
	}
	summary := fmt.Sprintf("%d of %d nodes are ready. Block %d is final.", readyCount, len(statuses), newest.FinalHeight)
	if newest.SealedHeight > newest.FinalHeight {
		summary += fmt.Sprintf(" The blocks up to %d are provisional.", newest.SealedHeight)
	}
	if !newest.Preconfirming {
		summary += " Preconfirmations are paused."
	}
	return summary
}
