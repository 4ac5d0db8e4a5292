package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/zamora-pay/zanzibar/internal/bench/report"
	"github.com/zamora-pay/zanzibar/internal/checker"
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
		Use:   "check [HISTORY...]",
		Short: "Check a recorded client history against the five promises",
		Long: "Check judges each promise from the history that \"zanzibar bench\" recorded, and prints a\n" +
			"counterexample for each violation. It needs no running node. Several files are merged as the\n" +
			"clients of one run. The default file is " + defaultHistoryPath + ". The exit status is 1 if a check fails.",
		Example: "  zanzibar check\n  zanzibar check client-0.history client-1.history --html report.html",
		RunE: func(command *cobra.Command, paths []string) error {
			if len(paths) == 0 {
				paths = []string{defaultHistoryPath}
			}
			history, err := checker.ReadFile(paths[0])
			if err != nil {
				return err
			}
			for _, path := range paths[1:] {
				other, err := checker.ReadFile(path)
				if err != nil {
					return err
				}
				if err := history.Merge(other); err != nil {
					return fmt.Errorf("merge %s: %w", path, err)
				}
			}
			summary := report.Build(history)
			return errors.Join(outputs.writeReport(command.OutOrStdout(), summary), summary.Judge())
		},
	}
	outputs.registerFlags(command.Flags())
	return command
}
