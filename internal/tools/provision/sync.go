package provision

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/zamora-pay/zanzibar/internal/base/textfile"
	"github.com/zamora-pay/zanzibar/internal/node/config"
	"github.com/zamora-pay/zanzibar/internal/protocol/wire"
)

// No node reads the topology, and an operator may set a field in a node's configuration alone. So an edit of the
// topology is found by a comparison with its last version that the bundles agreed with. It is then copied into the
// bundles, or refused until the operator has carried it out.

// syncedTopologyName is that version, in a cluster directory.
const syncedTopologyName = "topology.synced.toml"

// copiedFieldNames are the fields of the topology that a node's configuration has too.
var copiedFieldNames = []string{"history_url", "trusted_proxies", "read_access", "allowed_origins"}

// topologyEdits holds the two versions of the topology of a cluster directory.
type topologyEdits struct {
	directory       string
	synced, current *Topology
	// isSyncedUnknown is set in a directory of an earlier release.
	isSyncedUnknown bool
}

func readTopologyEdits(directory string) (*topologyEdits, error) {
	current, err := ReadTopology(filepath.Join(directory, TopologyName))
	if err != nil {
		return nil, err
	}
	edits := &topologyEdits{directory: directory, current: current}
	edits.synced, err = ReadTopology(filepath.Join(directory, syncedTopologyName))
	if errors.Is(err, fs.ErrNotExist) {
		// A history_url that a producer lacks is the one edit which shows without the earlier version.
		edits.synced, edits.isSyncedUnknown, err = new(*current), true, nil
		edits.synced.HistoryURL = ""
	}
	return edits, err
}

// listFields returns the values of a configuration by the names of their fields. Those in a table are TABLE.FIELD.
func listFields(file *config.File) (map[string]any, error) {
	encoded, err := toml.Marshal(file)
	if err != nil {
		return nil, err
	}
	var fields map[string]any
	if err := toml.Unmarshal(encoded, &fields); err != nil {
		return nil, err
	}
	// Only the status page uses these, and add-gateway and remove-gateway maintain them.
	delete(fields, "status_endpoints")
	for name, value := range maps.Clone(fields) {
		table, isTable := value.(map[string]any)
		for key, element := range table {
			fields[name+"."+key] = element
		}
		if isTable {
			delete(fields, name)
		}
	}
	return fields, nil
}

func (e *topologyEdits) getConfigurationPath(node wire.NodeID) string {
	return filepath.Join(GetBundlePath(e.directory, node), ConfigurationName)
}

// listPendingFields returns the edited fields that the configuration of node lacks, with their values in the topology.
// The value of a removed field is nil.
func (e *topologyEdits) listPendingFields(node wire.NodeID) (map[string]any, error) {
	contents, err := textfile.Read(e.getConfigurationPath(node))
	if errors.Is(err, fs.ErrNotExist) || !slices.Contains(e.synced.ListNodes(), node) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	synced, syncedErr := listFields(e.synced.BuildConfiguration(node))
	current, currentErr := listFields(e.current.BuildConfiguration(node))
	if err := errors.Join(syncedErr, currentErr); err != nil || reflect.DeepEqual(synced, current) {
		return nil, err
	}
	var file config.File
	if err := config.DecodeTOML(contents, &file); err != nil {
		return nil, fmt.Errorf("%s: %w", e.getConfigurationPath(node), err)
	}
	actual, err := listFields(&file)
	pending := map[string]any{}
	for _, name := range slices.Concat(slices.Collect(maps.Keys(synced)), slices.Collect(maps.Keys(current))) {
		// A value that neither version gives is the operator's own. That of a copied field yields to the later edit.
		isReplaced := reflect.DeepEqual(actual[name], synced[name]) ||
			slices.Contains(copiedFieldNames, name) && !e.isSyncedUnknown
		if isReplaced && !reflect.DeepEqual(current[name], synced[name]) && !reflect.DeepEqual(current[name], actual[name]) {
			pending[name] = current[name]
		}
	}
	return pending, err
}

// copyFields writes the edited ones of copiedFieldNames into the configuration of node, and returns their names. It
// keeps the operator's other fields and comments.
func (e *topologyEdits) copyFields(node wire.NodeID) (names []string, _ error) {
	pending, err := e.listPendingFields(node)
	maps.DeleteFunc(pending, func(name string, _ any) bool { return !slices.Contains(copiedFieldNames, name) })
	if err != nil || len(pending) == 0 {
		return nil, err
	}
	names = slices.Sorted(maps.Keys(pending))
	remainder, _, err := cutFields(e.getConfigurationPath(node), names)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(pending, func(_ string, value any) bool { return value == nil })
	encoded, err := toml.Marshal(pending)
	if err != nil {
		return nil, err
	}
	// No table has begun at the start of the file.
	return names, writeContents(e.getConfigurationPath(node), slices.Concat(encoded, remainder))
}

// checkApplied describes each edit that has no effect yet. It leaves out copiedFieldNames if skipsCopied is set.
func (e *topologyEdits) checkApplied(skipsCopied bool) (problems error) {
	if !reflect.DeepEqual(e.synced.Genesis, e.current.Genesis) ||
		!slices.Equal(e.synced.listLeaderPriorities(), e.current.listLeaderPriorities()) {
		problems = fmt.Errorf(`the genesis is fixed, so undo the edits of the table genesis and of leader_priority (%s `+
			`has their values); "zanzibar change" changes a running chain`, syncedTopologyName)
	}
	for _, node := range e.synced.ListNodes() {
		if !slices.Contains(e.current.ListNodes(), node) && e.hasBundle(node) {
			problems = errors.Join(problems, fmt.Errorf(`%s still has a bundle; see "zanzibar init --help"`, node))
		}
	}
	for _, node := range e.current.ListNodes() {
		if !slices.Contains(e.synced.ListNodes(), node) && !e.hasBundle(node) {
			problems = errors.Join(problems, fmt.Errorf(`%s has no bundle; see "zanzibar init --help"`, node))
		}
		pending, err := e.listPendingFields(node)
		problems = errors.Join(problems, err, e.checkUnit(node))
		for _, name := range slices.Sorted(maps.Keys(pending)) {
			if pending[name] == nil {
				pending[name] = "nothing"
			}
			if !skipsCopied || !slices.Contains(copiedFieldNames, name) {
				problems = errors.Join(problems,
					fmt.Errorf("set %s to %v in %s", name, pending[name], e.getConfigurationPath(node)))
			}
		}
	}
	return problems
}

func (e *topologyEdits) hasBundle(node wire.NodeID) bool {
	_, err := os.Stat(e.getConfigurationPath(node))
	return err == nil
}

// checkUnit fails if the table service was edited, and the unit of node was not.
func (e *topologyEdits) checkUnit(node wire.NodeID) error {
	if e.synced.Service == e.current.Service || !slices.Contains(e.synced.ListNodes(), node) {
		return nil
	}
	var synced bytes.Buffer
	if err := e.synced.writeUnit(&synced, node); err != nil {
		return err
	}
	path := getUnitPath(e.directory, node)
	if actual, _ := os.ReadFile(path); bytes.Equal(actual, synced.Bytes()) {
		return fmt.Errorf("make the edit of the table service in %s too, and install that unit", path)
	}
	return nil
}

// SyncTopology copies the edits of the topology in directory into the bundles, and describes each copy. It changes
// nothing, and fails, if an edit cannot be copied and the bundles lack it.
func SyncTopology(directory string) (descriptions []string, _ error) {
	edits, err := readTopologyEdits(directory)
	if err != nil {
		return nil, err
	}
	if err := edits.checkApplied(true); err != nil {
		return nil, fmt.Errorf("%s has edits without an effect:\n%w", filepath.Join(directory, TopologyName), err)
	}
	for _, node := range edits.current.ListNodes() {
		names, err := edits.copyFields(node)
		if err != nil {
			return descriptions, err
		}
		for _, name := range names {
			descriptions = append(descriptions, fmt.Sprintf("%s now has the %s of the topology", node, name))
		}
	}
	return descriptions, writeTOML(filepath.Join(directory, syncedTopologyName), edits.current)
}

// SyncBundle is the copy of SyncTopology for a node that runs inside its cluster directory, and returns the names of
// the copied fields. It does nothing for a configuration anywhere else.
func SyncBundle(configurationPath string) (names []string, _ error) {
	path, err := filepath.Abs(configurationPath)
	if err != nil {
		return nil, err
	}
	node, _ := wire.ParseNodeID(filepath.Base(filepath.Dir(path)))
	directory := filepath.Dir(filepath.Dir(filepath.Dir(path)))
	if path != filepath.Join(GetBundlePath(directory, node), ConfigurationName) {
		return nil, nil
	}
	edits, err := readTopologyEdits(directory)
	isElsewhere := errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission)
	if isElsewhere || err == nil && !slices.Contains(edits.current.ListNodes(), node) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	names, err = edits.copyFields(node)
	if err != nil || len(names) == 0 {
		return nil, err
	}
	return names, edits.saveIfApplied()
}

// saveIfApplied makes the current version the synced one, unless an edit is pending.
func (e *topologyEdits) saveIfApplied() error {
	isApplied := e.checkApplied(false) == nil
	if !isApplied {
		return nil
	}
	return writeTOML(filepath.Join(e.directory, syncedTopologyName), e.current)
}

// saveTopology follows a change of the topology and of the bundles. An edit that is still pending stays so.
func (d *Deployment) saveTopology() error {
	if err := writeTOML(filepath.Join(d.Directory, TopologyName), d.Topology); err != nil {
		return err
	}
	edits, err := readTopologyEdits(d.Directory)
	if err != nil {
		return err
	}
	return edits.saveIfApplied()
}
