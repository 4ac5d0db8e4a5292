package main

import (
	"errors"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// nonEmptyFlagNames are the flags whose default differs in money or trust from any value. An unset shell variable must
// not select it.
var nonEmptyFlagNames = []string{"asset", "key-file", "sponsor-key-file", "genesis", "changes"}

type nonEmptyValue struct{ pflag.Value }

func (v nonEmptyValue) Set(text string) error {
	if text == "" {
		return errors.New("the value is empty; omit the flag to get its default")
	}
	return v.Value.Set(text)
}

// applyNonEmptyFlags changes the flags of nonEmptyFlagNames in command and in its subcommands.
func applyNonEmptyFlags(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if flag.Value.Type() == "string" && slices.Contains(nonEmptyFlagNames, flag.Name) {
			flag.Value = nonEmptyValue{flag.Value}
		}
	})
	for _, child := range command.Commands() {
		applyNonEmptyFlags(child)
	}
}
