package shell

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/zamora-pay/zanzibar/internal/network/clusterca"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

// readGauges returns the values of a metric, in the order of its labels.
func readGauges(t *testing.T, registry *prometheus.Registry, name string) (values []float64) {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == name {
				values = append(values, metric.GetGauge().GetValue())
			}
		}
	}
	return values
}

func TestFailedRenewalIsReportedAndKeepsTheCertificate(t *testing.T) {
	topology, err := provision.ReadTopology("../../../deploy/topology.toml")
	require.NoError(t, err)
	directory, gateway := t.TempDir(), wire.Gateway(0)
	_, err = provision.CreateDeployment(t.Context(), directory, topology, nil)
	require.NoError(t, err)
	bundle := provision.GetBundlePath(directory, gateway)
	authority, err := clusterca.Create(filepath.Join(t.TempDir(), "ca"))
	require.NoError(t, err)
	publicDirectory := t.TempDir()
	public, err := authority.Issue(publicDirectory, gateway, time.Hour)
	require.NoError(t, err)
	path := filepath.Join(bundle, provision.ConfigurationName)
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	table := "[rpc_tls]\ncertificate_file = '" + public.Certificate + "'\nkey_file = '" + public.Key + "'\n"
	require.NoError(t, os.WriteFile(path, append(contents, table...), 0o600))
	configuration, err := config.Load(path)
	require.NoError(t, err)

	var log bytes.Buffer
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	p := &Process{
		Node: configuration, Logger: slog.New(slog.NewTextHandler(&log, nil)),
		Registry: prometheus.NewRegistry(), Context: ctx, Tasks: new(errgroup.Group),
	}
	p.watchCertificates(time.Millisecond)
	waitUntilInvalid := func(clusterValue, rpcValue float64) {
		t.Helper()
		require.Eventually(t, func() bool {
			return slices.Equal(readGauges(t, p.Registry, "zanzibar_tls_files_invalid"), []float64{clusterValue, rpcValue})
		}, 10*time.Second, time.Millisecond)
	}
	requireValidity := func(expected time.Duration) {
		t.Helper()
		expiry := readGauges(t, p.Registry, "zanzibar_rpc_certificate_expiry_timestamp_seconds")
		require.InDeltaSlice(t, []float64{float64(time.Now().Add(expected).Unix())}, expiry, 60)
	}

	_, err = authority.Renew(publicDirectory, gateway, -time.Minute)
	require.NoError(t, err)
	waitUntilInvalid(0, 1)
	requireValidity(time.Hour)

	_, err = authority.Renew(publicDirectory, gateway, 5*time.Hour)
	require.NoError(t, err)
	waitUntilInvalid(0, 0)
	requireValidity(5 * time.Hour)

	require.NoError(t, os.WriteFile(public.Certificate, nil, 0o600))
	require.NoError(t, os.WriteFile(configuration.CredentialFiles.Authority, nil, 0o600))
	waitUntilInvalid(1, 1)
	requireValidity(5 * time.Hour)
	cancel()
	require.NoError(t, p.Tasks.Wait())
	require.Regexp(t, "level=ERROR .* table=rpc_tls .* expired at", log.String())
	require.Regexp(t, "level=ERROR .* table=cluster_tls .* holds no PEM certificate", log.String())
}
