package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/zamora-pay/zanzibar/client"
	"github.com/zamora-pay/zanzibar/internal/storage/changefile"
	"github.com/zamora-pay/zanzibar/internal/tools/provision"
)

// getGenesisPath returns path, or the genesis file of the target's directory if path is empty.
func (t *clusterTarget) getGenesisPath(path string) string {
	return cmp.Or(path, filepath.Join(t.directory, provision.GenesisName))
}

// getPublishedChangesPath returns the file of configuration changes that belongs to a genesis file.
func getPublishedChangesPath(genesisPath string) string {
	return filepath.Join(filepath.Dir(genesisPath), changefile.PublishedName)
}

// loadVerifier returns a verifier with all changes in reach, and names their sources. cluster is nil offline.
func (f *verifyFlags) loadVerifier(
	ctx context.Context, cluster *client.Client, blockNumber uint64, warnings io.Writer,
) (verifier *client.Verifier, sources []string, err error) {
	genesisPath := f.target.getGenesisPath(f.genesisPath)
	if verifier, err = client.LoadVerifier(genesisPath); err != nil {
		return nil, nil, err
	}
	publishedPath, publishedChanges := getPublishedChangesPath(genesisPath), verifier.GetConfigChanges()
	if _, err := os.Stat(publishedPath); err == nil {
		sources = append(sources, publishedPath)
	}
	if f.changesPath != "" {
		changes, err := changefile.Read(f.changesPath)
		if err != nil {
			return nil, nil, err
		}
		if err := verifier.LearnConfigChanges(changes); err != nil {
			return nil, nil, err
		}
		sources = append(sources, f.changesPath)
	}
	if cluster == nil {
		return verifier, sources, nil
	}
	err = cluster.RefreshConfigChangesForBlock(ctx, verifier, blockNumber)
	if errors.Is(err, client.ErrNoConfigChanges) {
		return nil, nil, fmt.Errorf("%w; try again, or check a proof file offline, with a current %s", err, publishedPath)
	} else if err != nil {
		return nil, nil, err
	}
	if changes := verifier.GetConfigChanges(); !reflect.DeepEqual(changes, publishedChanges) {
		publishChanges(publishedPath, changes, warnings)
	}
	return verifier, append(sources, "the nodes"), nil
}

// publishChanges keeps verified changes for later offline checks. A read-only directory does not fail the command.
func publishChanges(path string, changes []client.ConfigChange, warnings io.Writer) {
	err := changefile.Write(path, changes)
	if err == nil {
		// The list is public, and the proof verifier of another user fails on one that it cannot read.
		err = os.Chmod(path, 0o644) //nolint:gosec // See above.
	}
	if err != nil {
		fmt.Fprintf(warnings, "Warning: offline checks will lack the newest configuration changes: %v\n", err)
	}
}

// printAssumedKeys states what a verdict rests on, because a change that verifier lacks may have retired a key.
func printAssumedKeys(output io.Writer, verifier *client.Verifier, sources []string) {
	origin := "no list of changes was found, so a key that was replaced since still passes"
	if len(sources) > 0 {
		origin = "the list of changes is from " + strings.Join(sources, " and ")
	}
	fmt.Fprintf(output, "keys: those of the genesis, with %d configuration changes; %s\n",
		len(verifier.GetConfigChanges()), origin)
}
