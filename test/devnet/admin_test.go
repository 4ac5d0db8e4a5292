package devnet_test

import (
	"crypto/tls"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/node/producernode"
)

// requireAdminPortNeedsKey calls the admin port of a producer as a user who can read no key file.
func requireAdminPortNeedsKey(t *testing.T, producer *config.Node) {
	client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	confirmPath := producernode.ConfirmDiskPath + "?producer=" + producernode.GetProducerIdentity(producer)
	for _, scheme := range []string{"http://", "https://"} {
		for _, path := range []string{"/debug/pprof/heap", producernode.BackupPath + "?force", confirmPath} {
			response, err := client.Post(scheme+producer.AdminListen+path, "", nil)
			if err == nil {
				require.NoError(t, response.Body.Close())
				assert.Equal(t, http.StatusBadRequest, response.StatusCode, scheme+path)
			}
		}
	}
	require.False(t, t.Failed())
}
