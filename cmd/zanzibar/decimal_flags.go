package main

import (
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	integerTypePattern = regexp.MustCompile(`^u?int[0-9]*$`)
	paddingPattern     = regexp.MustCompile(`^([+-]?)0[0_]*([0-9])`)
)

// decimalValue is an integer flag that reads a leading zero as padding, not as the prefix of an octal number. It still takes 0x.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	return v.Value.Set(paddingPattern.ReplaceAllString(text, "$1$2"))
}

// applyDecimalFlags changes every integer flag of command and of its subcommands.
func applyDecimalFlags(command *cobra.Command) {
	for _, flags := range []*pflag.FlagSet{command.Flags(), command.PersistentFlags()} {
		flags.VisitAll(func(flag *pflag.Flag) {
			if integerTypePattern.MatchString(flag.Value.Type()) {
				flag.Value = decimalValue{flag.Value}
			}
		})
	}
	for _, child := range command.Commands() {
		applyDecimalFlags(child)
	}
}
