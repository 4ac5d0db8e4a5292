package provision_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/api/access"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

func getConfigurationPath(directory string, node wire.NodeID) string {
	return filepath.Join(provision.GetBundlePath(directory, node), provision.ConfigurationName)
}

func TestDeploymentIsPrivateByDefault(t *testing.T) {
	directory := t.TempDir()
	_, err := provision.CreateDeployment(t.Context(), directory, parseValidTopology(t), openingBalances)
	require.NoError(t, err)
	for _, node := range []wire.NodeID{wire.Gateway(0), wire.Producer(2)} {
		loaded, err := config.Load(getConfigurationPath(directory, node))
		require.NoError(t, err)
		assert.NotNil(t, loaded.TokenVerifier, node)
		assert.Empty(t, loaded.AllowedOrigins, node)
	}
}

func TestDeploymentOfAnEarlierReleaseMustChoose(t *testing.T) {
	directory := t.TempDir()
	_, err := provision.CreateDeployment(t.Context(), directory, parseValidTopology(t), openingBalances)
	require.NoError(t, err)
	path := getConfigurationPath(directory, wire.Gateway(0))
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	contents = regexp.MustCompile(`(?m)^(read_access|token_keys_file) .*\n`).ReplaceAll(contents, nil)
	const edits = "# The operator's comment\nallowed_origins = [\n  'http://[::1]:3000',\n] # and another\n"
	require.NoError(t, os.WriteFile(path, append([]byte(edits), contents...), 0o600))
	require.NoError(t, os.Remove(filepath.Join(directory, provision.TokenKeyName)))
	require.NoError(t, os.Remove(filepath.Join(directory, provision.TokenKeysName)))
	_, err = config.Load(path)
	require.ErrorContains(t, err, `field read_access is missing: choose "private"`)

	setAccess := func(mode access.Mode, origins ...string) *config.Node {
		deployment, err := provision.OpenDeployment(directory)
		require.NoError(t, err)
		deployment.Topology.ReadAccess, deployment.Topology.AllowedOrigins = mode, origins
		_, err = deployment.SetAccess(true)
		require.NoError(t, err)
		loaded, err := config.Load(path)
		require.NoError(t, err)
		assert.Equal(t, access.Origins(origins), loaded.AllowedOrigins)
		return loaded
	}
	assert.Nil(t, setAccess(access.ModePublic, "http://[::1]:3000", "*").TokenVerifier)
	issuer, err := provision.OpenTokenIssuer(directory)
	require.NoError(t, err)
	token, err := issuer.IssueToken(access.Scope{IsOperator: true}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	_, err = setAccess(access.ModePrivate).TokenVerifier.Verify(token, time.Now())
	assert.NoError(t, err)
	contents, err = os.ReadFile(path)
	require.NoError(t, err)
	assert.Contains(t, string(contents), "# The operator's comment\n")
}

// editGateway returns a private deployment, after edit has changed the configuration of its gateway-0.
func editGateway(t *testing.T, edit func(contents string) string) (deployment *provision.Deployment, path string) {
	deployment, err := provision.CreateDeployment(t.Context(), t.TempDir(), parseValidTopology(t), openingBalances)
	require.NoError(t, err)
	path = getConfigurationPath(deployment.Directory, wire.Gateway(0))
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(edit(string(contents))), 0o600))
	return deployment, path
}

func TestSetAccessEditsAnyValidTOML(t *testing.T) {
	const origins = "allowed_origins = [ # web [production]\r\n  'https://a.example', # [old]\n] # shop\n"
	deployment, path := editGateway(t, func(contents string) string {
		return origins + strings.Replace(contents, "read_access", `"read_access"`, 1)
	})
	deployment.Topology.ReadAccess = access.ModePublic
	_, err := deployment.SetAccess(true)
	require.NoError(t, err)
	loaded, err := config.Load(path)
	require.NoError(t, err)
	assert.Nil(t, loaded.TokenVerifier)
	assert.Empty(t, loaded.AllowedOrigins)
}

func TestFailedSetAccessChangesNoBundle(t *testing.T) {
	deployment, _ := editGateway(t, func(contents string) string { return "misspelled = 1\n" + contents })
	deployment.Topology.ReadAccess = access.ModePublic
	_, err := deployment.SetAccess(true)
	require.ErrorContains(t, err, "line 1: unknown field misspelled")
	loaded, err := config.Load(getConfigurationPath(deployment.Directory, wire.Producer(0)))
	require.NoError(t, err)
	assert.NotNil(t, loaded.TokenVerifier)
}

func TestKeyRotationKeepsTheFieldsOfABundle(t *testing.T) {
	deployment, path := editGateway(t, func(contents string) string {
		return "allowed_origins = ['https://a.example']\n" +
			strings.Replace(contents, provision.TokenKeysName, "/etc/login.pem", 1)
	})
	keptFields, err := deployment.SetAccess(false)
	require.NoError(t, err)
	assert.Equal(t, []string{
		`gateway-0 keeps its token_keys_file "/etc/login.pem"`,
		`gateway-0 keeps its allowed_origins ["https://a.example"]`,
	}, keptFields)
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	var file config.File
	require.NoError(t, config.DecodeTOML(contents, &file))
	assert.Equal(t, "/etc/login.pem", file.TokenKeysFile)
	assert.Equal(t, access.Origins{"https://a.example"}, file.AllowedOrigins)
}
