package main

import (
	"fmt"
	"io"
	"time"
	_ "time/tzdata" // A container image may have no time zone files.

	"github.com/spf13/cobra"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/base/diskio"
	"github.com/zamora-pay/zanzibar/internal/protocol/chain"
	"github.com/zamora-pay/zanzibar/internal/tools/statement"
)

func init() { registerCommand(newStatementCommand) }

// finalViewTimeout covers two of the longest block intervals, after one frozen gateway.
const finalViewTimeout = time.Minute

type statementFlags struct {
	target                         clusterTarget
	from, to, timeZone, outputPath string
	asset                          string
	fromBlock, toBlock             uint64
}

func newStatementCommand() *cobra.Command {
	var flags statementFlags
	command := &cobra.Command{
		Use:   "statement ADDRESS",
		Short: "Write the statement of an address as CSV",
		Long: "Write the opening balance, the final payments, the collected fees and the closing balance of an\n" +
			"address as CSV. Without a range, the statement covers all final blocks.",
		Example: "  zanzibar statement 0x... --from 2027-01-01 --to 2027-01-31 --time-zone Europe/Madrid --output january.csv",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.writeStatement(command, arguments[0])
		},
	}
	flags.target.addFlags(command)
	addAssetFlag(command, &flags.asset)
	command.Flags().StringVar(&flags.from, "from", "", "first `date`, as 2027-01-31, or an RFC 3339 time")
	command.Flags().StringVar(&flags.to, "to", "", "last `date`, which is included, or an RFC 3339 time, which is excluded")
	command.Flags().Uint64Var(&flags.fromBlock, "from-block", 0, "`number` of the first block")
	command.Flags().Uint64Var(&flags.toBlock, "to-block", 0, "`number` of the last block (default the newest final block)")
	command.Flags().StringVar(&flags.timeZone, "time-zone", "UTC", "IANA time `zone` of the dates and of the output")
	command.Flags().StringVar(&flags.outputPath, "output", "", "`file` that appears only when the statement is complete (default standard output)")
	command.MarkFlagsMutuallyExclusive("from", "from-block")
	command.MarkFlagsMutuallyExclusive("to", "to-block")
	return command
}

// parseInstant returns the zero time for an empty value. For a date, it returns the start of the day dayOffset days later.
func parseInstant(flagName, value string, dayOffset int, location *time.Location) (time.Time, error) {
	if date, err := time.Parse(time.DateOnly, value); err == nil {
		date = date.AddDate(0, 0, dayOffset)
		start := time.Date(date.Year(), date.Month(), date.Day(), 0, 0, 0, 0, location)
		// Where daylight saving time skips midnight, the day starts at the transition.
		if start.Day() != date.Day() {
			_, start = start.ZoneBounds()
		}
		return start, nil
	}
	instant, err := time.Parse(time.RFC3339, value)
	if err != nil && value != "" {
		return instant, fmt.Errorf("%s is %q, expected a date like 2027-01-31 or a time like 2027-01-31T18:00:00Z", flagName, value)
	}
	return instant, nil
}

func (f *statementFlags) parsePeriod(hasToBlock bool) (period statement.Period, err error) {
	if period.FirstBlock = f.fromBlock; hasToBlock {
		period.LastBlock = &f.toBlock
	}
	if period.Location, err = time.LoadLocation(f.timeZone); err != nil {
		return period, fmt.Errorf("--time-zone: %w", err)
	}
	if period.Start, err = parseInstant("--from", f.from, 0, period.Location); err == nil {
		period.End, err = parseInstant("--to", f.to, 1, period.Location)
	}
	return period, err
}

func (f *statementFlags) writeStatement(command *cobra.Command, addressText string) error {
	address, err := chain.ParseAddress(addressText)
	if err != nil {
		return err
	}
	parser := new(argumentParser)
	asset := parser.parseAsset(f.asset)
	if parser.err != nil {
		return parser.err
	}
	period, err := f.parsePeriod(command.Flags().Changed("to-block"))
	if err != nil {
		return err
	}
	cluster, err := f.target.newClient(client.Options{})
	if err != nil {
		return err
	}
	defer cluster.Close()
	view, err := waitForFinalView(command.Context(), cluster, finalViewTimeout)
	if err != nil {
		return err
	}
	var summary statement.Summary
	write := func(output io.Writer) (err error) {
		summary, err = statement.Write(command.Context(), view, address, asset, period, output)
		return err
	}
	if f.outputPath == "" {
		err = write(command.OutOrStdout())
	} else if err = diskio.WriteFile(f.outputPath, write); err == nil {
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s: blocks %d to %d, opening balance %s, closing balance %s.\n",
			f.outputPath, summary.FirstBlock, summary.LastBlock, summary.Opening, summary.Closing)
	}
	if err == nil && summary.IsRangeOpen {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: --to %s is not over yet, so the statement ends at block %d.\n", f.to, summary.LastBlock)
	}
	return err
}
