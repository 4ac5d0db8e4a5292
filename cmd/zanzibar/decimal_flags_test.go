package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryIntegerFlagReadsLeadingZerosAsPadding(t *testing.T) {
	flagCount := 0
	for commands := []*cobra.Command{newRootCommand()}; len(commands) > 0; commands = append(commands[1:], commands[0].Commands()...) {
		commands[0].LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if !strings.Contains(flag.Value.Type(), "int") {
				return
			}
			flagCount++
			for text, expected := range map[string]string{"0100": "100", "0089": "89", "00": "0", "0": "0", "100": "100", "0x64": "100"} {
				require.NoError(t, flag.Value.Set(text), "%s --%s", commands[0].CommandPath(), flag.Name)
				assert.Equal(t, expected, flag.Value.String(), "%s --%s", commands[0].CommandPath(), flag.Name)
			}
		})
	}
	require.Greater(t, flagCount, 10)
}
