package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptyVariableSelectsNoDefault(t *testing.T) {
	for _, arguments := range [][]string{
		{"send", "--asset"}, {"send", "--key-file"}, {"send", "--sponsor-key-file"}, {"balance", "1", "--asset"},
		{"statement", "1", "--asset"}, {"account", "move-funds", "1", "2", "--asset"}, {"hold", "authorize", "--asset"},
	} {
		root := newRootCommand()
		root.SetArgs(append(arguments, "", "--dir", t.TempDir()))
		require.ErrorContains(t, root.ExecuteContext(t.Context()), "the value is empty", arguments)
	}
}
