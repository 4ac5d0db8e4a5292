package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/zamora-pay/zanzibar/internal/tools/bench/report"
	"github.com/zamora-pay/zanzibar/internal/tools/checker"
)

func init() { registerCommand(newCheckCommand) }

// reportOutputs are the flags that bench and check share.
type reportOutputs struct {
	jsonPath, htmlPath string
}

func (o *reportOutputs) registerFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.jsonPath, "json", "", `write the report as JSON to this file, or with "-" in place of the text`)
	flags.StringVar(&o.htmlPath, "html", "", "write the report, with plots, to this HTML file")
}

func (o *reportOutputs) writeReport(stdout io.Writer, summary *report.Report) error {
	writeFile := func(path string, render func(io.Writer) error) error {
		if path == "" {
			return nil
		}
		var contents bytes.Buffer
		if err := render(&contents); err != nil {
			return err
		}
		return os.WriteFile(path, contents.Bytes(), 0o644)
	}
	if o.jsonPath == "-" {
		return errors.Join(summary.WriteJSON(stdout), writeFile(o.htmlPath, summary.WriteHTML))
	}
	return errors.Join(summary.WriteText(stdout), writeFile(o.jsonPath, summary.WriteJSON), writeFile(o.htmlPath, summary.WriteHTML))
}

func newCheckCommand() *cobra.Command {
	var outputs reportOutputs
	command := &cobra.Command{
		Use:   "check [HISTORY... | REPORT.json...]",
		Short: "Check a recorded client history against the five promises",
		Long: "Check judges each promise from the history that \"zanzibar bench\" recorded, and prints a\n" +
			"counterexample for each violation. It needs no running node. Several files are merged as the\n" +
			"clients of one run. The default file is " + defaultHistoryPath + ". The exit status is 1 if a check fails.\n\n" +
			"For a run whose histories do not fit one machine, pass the --json reports of its shards. Each\n" +
			"shard has checked its own answers; check adds up their figures and compares their chains.",
		Example: "  zanzibar check\n  zanzibar check client-0.history client-1.history --html report.html\n  zanzibar check shard-*.json",
		RunE: func(command *cobra.Command, paths []string) error {
			if len(paths) == 0 {
				paths = []string{defaultHistoryPath}
			}
			buildReport := checkHistories
			if strings.HasSuffix(paths[0], ".json") {
				buildReport = report.MergeFiles
			}
			summary, err := buildReport(paths)
			if err != nil {
				return err
			}
			return errors.Join(outputs.writeReport(command.OutOrStdout(), summary), summary.Judge())
		},
	}
	outputs.registerFlags(command.Flags())
	return command
}

func checkHistories(paths []string) (*report.Report, error) {
	history, err := checker.ReadFile(paths[0])
	if err != nil {
		return nil, err
	}
	for _, path := range paths[1:] {
		other, err := checker.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if err := history.Merge(other); err != nil {
			return nil, fmt.Errorf("merge %s: %w", path, err)
		}
	}
	return report.Build(history), nil
}
