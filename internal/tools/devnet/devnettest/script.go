package devnettest

import (
	"os"
	"os/exec"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet"
)

// NewScript returns a command that runs a shell script of the manual, and ends at its first failure. It runs in a new
// directory, in which ./devnet is this devnet, and "zanzibar" on PATH is its program.
func (d *Devnet) NewScript(script string) *exec.Cmd {
	d.t.Helper()
	directory := d.t.TempDir()
	require.NoError(d.t, os.Symlink(d.Directory, filepath.Join(directory, "devnet")))
	require.NoError(d.t, os.Symlink(d.Executable, filepath.Join(directory, "zanzibar")))
	command := exec.CommandContext(d.t.Context(), "bash", "-euc", script)
	command.Dir = directory
	command.Env = append(os.Environ(), "PATH="+directory+string(os.PathListSeparator)+os.Getenv("PATH"))
	command.SysProcAttr = devnet.NewProcessAttributes()
	return command
}
