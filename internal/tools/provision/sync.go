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
	"github.com/zamora-pay/zanzibar/internal/storage/objectstore"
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
		edits.synced, edits.isSyncedUnknown = current, true
		return edits, nil
	} else if err != nil {
		return nil, err
	}
	edits.adoptNodes(wire.RoleGateway)
	edits.adoptNodes(wire.RoleVerifier)
	return edits, nil
}

// adoptNodes gives synced the nodes that a command of any release has added or removed, as their bundles show.
func (e *topologyEdits) adoptNodes(role wire.Role) {
	synced := e.synced.getMachineList(role)
	for index, machine := range e.current.getMachines(role) {
		hasBundle := e.hasBundle(wire.NodeID{Role: role, Index: uint16(index)})
		if index == len(*synced) && (hasBundle || machine.IsRemoved) {
			*synced = append(*synced, machine)
		} else if index < len(*synced) && machine.IsRemoved && !hasBundle {
			(*synced)[index].IsRemoved = true
		}
	}
}

// readFields returns listFields of the configuration of node, or nil if it has no bundle.
func (e *topologyEdits) readFields(node wire.NodeID) (map[string]any, error) {
	contents, err := textfile.Read(e.getConfigurationPath(node))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var file config.File
	if err := config.DecodeTOML(contents, &file); err != nil {
		return nil, fmt.Errorf("%s: %w", e.getConfigurationPath(node), err)
	}
	return listFields(&file)
}

// checkUnambiguous fails if, without a synced version, nothing shows whether a field of the topology or that of a node
// was edited later.
func (e *topologyEdits) checkUnambiguous() (problems error) {
	if !e.isSyncedUnknown {
		return nil
	}
	// listFields omits an empty list, but one in the topology is a value.
	isEmptied := map[string]bool{
		"trusted_proxies": e.current.TrustedProxies != nil && len(e.current.TrustedProxies) == 0,
		"allowed_origins": e.current.AllowedOrigins != nil && len(e.current.AllowedOrigins) == 0,
	}
	for _, node := range e.current.ListNodes() {
		actual, actualErr := e.readFields(node)
		current, currentErr := listFields(e.current.BuildConfiguration(node))
		problems = errors.Join(problems, actualErr, currentErr)
		for _, name := range copiedFieldNames {
			if values, _ := actual[name].([]any); isEmptied[name] && len(values) > 0 && current != nil {
				current[name] = []any{}
			}
			// A node refuses to start without read_access, and names set-access.
			isComparable := actual != nil && current[name] != nil && (name != "read_access" || actual[name] != nil)
			if isComparable && !reflect.DeepEqual(current[name], actual[name]) {
				problems = errors.Join(problems,
					fmt.Errorf("%s lacks the topology's %s, %v", e.getConfigurationPath(node), name, current[name]))
			}
		}
	}
	return problems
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
	if !slices.Contains(e.synced.ListNodes(), node) {
		return nil, nil
	}
	synced, syncedErr := listFields(e.synced.BuildConfiguration(node))
	current, currentErr := listFields(e.current.BuildConfiguration(node))
	if err := errors.Join(syncedErr, currentErr); err != nil || reflect.DeepEqual(synced, current) {
		return nil, err
	}
	actual, err := e.readFields(node)
	if actual == nil {
		return nil, err
	}
	pending := map[string]any{}
	for _, name := range slices.Concat(slices.Collect(maps.Keys(synced)), slices.Collect(maps.Keys(current))) {
		// A value that neither version gives is the operator's own. That of a copied field yields to the later edit.
		isReplaced := reflect.DeepEqual(actual[name], synced[name]) || slices.Contains(copiedFieldNames, name)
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
// nothing, and fails, if an edit cannot be copied and the bundles lack it. In a directory of an earlier release it also
// fails if a bundle contradicts the topology, unless keepsBundles is set.
func SyncTopology(directory string, keepsBundles bool) (descriptions []string, _ error) {
	edits, err := readTopologyEdits(directory)
	if err != nil {
		return nil, err
	}
	if err := edits.checkApplied(true); err != nil {
		return nil, fmt.Errorf("%s has edits without an effect:\n%w", filepath.Join(directory, TopologyName), err)
	}
	if err := edits.checkUnambiguous(); err != nil && !keepsBundles {
		return nil, fmt.Errorf("%w\nmake them agree, or keep the bundles' values with: zanzibar init sync --keep-bundles", err)
	}
	descriptions, err = edits.copyToAllBundles()
	if err != nil {
		return descriptions, err
	}
	return descriptions, writeTOML(filepath.Join(directory, syncedTopologyName), edits.current)
}

func (e *topologyEdits) copyToAllBundles() (descriptions []string, _ error) {
	for _, node := range e.current.ListNodes() {
		names, err := e.copyFields(node)
		if err != nil {
			return descriptions, err
		}
		for _, name := range names {
			description := fmt.Sprintf("%s now has the %s of the topology", node, name)
			if name == "history_url" && objectstore.GetDirectory(e.current.HistoryURL) != "" {
				description += "; list its directory in ReadWritePaths of the node's unit"
			}
			descriptions = append(descriptions, description)
		}
	}
	return descriptions, nil
}

// copyPendingFields precedes the addition of a node, whose bundle gets the copied fields as they are now. Unless the
// others get them too, the undoing of such an edit would not reach it.
func (d *Deployment) copyPendingFields() error {
	edits, err := readTopologyEdits(d.Directory)
	if err != nil || edits.isSyncedUnknown {
		return err
	}
	if _, err := edits.copyToAllBundles(); err != nil {
		return err
	}
	return edits.saveIfApplied()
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
	if edits.isSyncedUnknown {
		return nil, edits.checkRetentionHasStorage(node)
	}
	names, err = edits.copyFields(node)
	if err != nil || len(names) == 0 {
		return nil, err
	}
	return names, edits.saveIfApplied()
}

// checkRetentionHasStorage fails if node would delete blocks that the topology says are in an object storage.
func (e *topologyEdits) checkRetentionHasStorage(node wire.NodeID) error {
	actual, err := e.readFields(node)
	if err != nil || e.current.HistoryURL == "" || actual["retention_blocks"] == nil || actual["history_url"] != nil {
		return err
	}
	return fmt.Errorf("%s has retention_blocks, and lacks the topology's history_url; make them agree, or keep the "+
		"bundle's value with: zanzibar init sync --keep-bundles", e.getConfigurationPath(node))
}

// saveIfApplied makes the current version the synced one. While an edit is pending, it does so only for each copied
// field that all bundles have.
func (e *topologyEdits) saveIfApplied() error {
	isApplied := e.checkApplied(false) == nil && e.checkUnambiguous() == nil
	if isApplied {
		return writeTOML(filepath.Join(e.directory, syncedTopologyName), e.current)
	} else if e.isSyncedUnknown {
		return nil
	}
	saved := *e.synced
	setters := map[string]func(){
		"history_url":     func() { saved.HistoryURL = e.current.HistoryURL },
		"trusted_proxies": func() { saved.TrustedProxies = e.current.TrustedProxies },
		"read_access":     func() { saved.ReadAccess = e.current.ReadAccess },
		"allowed_origins": func() { saved.AllowedOrigins = e.current.AllowedOrigins },
	}
	for _, node := range e.current.ListNodes() {
		pending, err := e.listPendingFields(node)
		if err != nil {
			return err
		}
		for name := range pending {
			delete(setters, name)
		}
	}
	for _, setField := range setters {
		setField()
	}
	return writeTOML(filepath.Join(e.directory, syncedTopologyName), &saved)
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
