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

func TestProducersThatFullDisksKeepFromVotingAreRestartedTogether(t *testing.T) {
	// No producer is ready before two have restarted.
	const stubs = `
curl() { [[ ${*: -1} == http://[bc]:7601/status/node ]] && echo "{\"impairment\":\"$IMPAIRMENT\"}"; }
wait_until_ready() { (($(wc -l <restarted) >= 2)); }
restart_nodes $(list_nodes producer)`
	for impairment, expected := range map[string]string{
		"its disk is full or does not respond":                              "producer-1 producer-2 producer-0",
		"it takes no entries until its archive has stored the final blocks": "producer-1 producer-2 producer-0",
		"it reaches no majority of the producers":                           "",
	} {
		restarted, err := runRestartScript(t, 1, "IMPAIRMENT='"+impairment+"'"+stubs)
		require.Equal(t, expected, restarted, impairment)
		require.Equal(t, expected == "", err != nil, impairment)
	}
}

func TestReserveIsReleasedOnlyForARetentionOnAFullDisk(t *testing.T) {
	if !devnettest.IsInNamespaces() {
		devnettest.RerunInNamespaces(t, syscall.CLONE_NEWNS)
		return
	}
	directory := t.TempDir()
	bundle := filepath.Join(directory, "machine", "producer-0")
	mountSmallDisk(t, bundle, "32m")
	writeFiles(t, directory, map[string]string{"nodes.txt": "producer-0 host\n", "machine/producer-0/node.toml": "\n"})
	install := func(configuration string) (hasReserve bool) {
		writeFiles(t, directory, map[string]string{"cluster/nodes/producer-0/node.toml": configuration})
		output, err := runDeployScript(t, directory, `
ssh() { (cd machine && eval "${2//\/var\/lib\/zanzibar/.}"); }
sudo() { shift 2; "$@"; }
install_configuration producer-0`)
		require.NoError(t, err, output)
		reserve, err := os.Stat(filepath.Join(bundle, "reserve"))
		return err == nil && reserve.Size() == 8<<20
	}
	require.True(t, install("retention_blocks = 10\n"))
	fillDisk(t, filepath.Join(bundle, "filler"))
	require.True(t, install("# retention_blocks = 10\nretention_blocks = 0 # 10\n"))
	require.False(t, install("retention_blocks = 10\n"))
	require.NoError(t, os.Remove(filepath.Join(bundle, "filler")))
	require.True(t, install("retention_blocks = 10\n"))
}
