package operations

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/tools/devnet/devnettest"
)

// mountSmallDisk needs devnettest.RerunInNamespaces.
func mountSmallDisk(t *testing.T, directory, size string) {
	require.NoError(t, os.MkdirAll(directory, 0o700))
	require.NoError(t, syscall.Mount("tmpfs", directory, "tmpfs", 0, "mode=700,size="+size))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
}

// fillDisk writes the file at path until its file system is full.
func fillDisk(t *testing.T, path string) {
	file, err := os.Create(path)
	require.NoError(t, err)
	defer file.Close()
	for zeros := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(zeros)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
}

func TestRestartInstallsAConfigurationOnAFullDisk(t *testing.T) {
	if !devnettest.IsInNamespaces() {
		devnettest.RerunInNamespaces(t, syscall.CLONE_NEWNS)
		return
	}
	const program = "#!/bin/sh\necho zanzibar check-configuration\n"
	const changed = "retention_blocks = 1000\nread_access = 'public'\n"
	directory := t.TempDir()
	mountSmallDisk(t, filepath.Join(directory, "machine"), "1m")
	writeFiles(t, directory, map[string]string{
		"nodes.txt": "producer-0 host\n", "zanzibar": program, "machine/zanzibar": program,
		"cluster/nodes/producer-0/node.toml": changed, "machine/producer-0/node.toml": "read_access = 'public'\n",
		"cluster/nodes/producer-0/token-keys.pem": "new", "machine/producer-0/token-keys.pem": "longer",
	})
	fillDisk(t, filepath.Join(directory, "machine", "filler"))
	output, err := runDeployScript(t, directory, `chmod +x machine/zanzibar
ssh() { (cd machine && command=${2//\/usr\/local\/bin/$PWD} && eval "${command//\/var\/lib\/zanzibar/$PWD}"); }
sudo() { if [[ $1 == -u ]]; then shift 2; fi; "$@"; }
systemctl() { cat producer-0/node.toml producer-0/token-keys.pem >../started; }
check_other_nodes() { :; }
wait_until_ready() { :; }
restart_nodes producer-0`)
	require.NoError(t, err, output)
	started, err := os.ReadFile(filepath.Join(directory, "started"))
	require.NoError(t, err)
	require.Equal(t, changed+"new", string(started))
}

func TestNoStatusIsHealthyWhileFullDisksRefuseEveryPayment(t *testing.T) {
	if !devnettest.IsInNamespaces() {
		devnettest.RerunInNamespaces(t, syscall.CLONE_NEWNS)
		return
	}
	c := createCluster(t, recoveryInterval)
	for _, name := range producers {
		firstData := c.getDataPath(name) + ".first"
		require.NoError(t, os.Rename(c.getDataPath(name), firstData))
		mountSmallDisk(t, c.getDataPath(name), "200m")
		require.NoError(t, os.CopyFS(c.getDataPath(name), os.DirFS(firstData)))
	}
	c.startAllNodes()
	waitForStatus := func(summaryPattern, readinessPattern string) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			output, _ := c.newCommand("status", "--dir", "cluster").CombinedOutput()
			assert.Regexp(t, summaryPattern, string(output))
			for _, name := range []string{"gateway-0", "producer-0"} {
				response, err := httpClient.Get(c.getMonitoringURL(name) + "/readyz/preconfirming")
				require.NoError(t, err)
				answer, err := io.ReadAll(response.Body)
				assert.NoError(t, err)
				assert.NoError(t, response.Body.Close())
				assert.Regexp(t, readinessPattern, string(answer), name)
			}
		}, 2*waitTimeout, 10*pollPeriod)
	}
	waitForStatus("all nodes are healthy", "^ok")
	for _, name := range producers {
		fillDisk(t, filepath.Join(c.getDataPath(name), "filler"))
	}
	waitForStatus(`Payments are refused by the leader.*\nRefusing: producer-0, producer-1, producer-2`,
		`refuses all payments: .* disk may be full`)
	for _, name := range producers {
		require.NoError(t, os.Remove(filepath.Join(c.getDataPath(name), "filler")))
	}
	waitForStatus("all nodes are healthy", "^ok")
}
